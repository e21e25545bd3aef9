#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "bench/target.h"

namespace larch::bench {

using TargetMaker = std::function<std::unique_ptr<Target>()>;

// Adds a subcommand for each workload, and `merge`. `add_target_options` adds to one of them the options that
// say where the system under test is.
void add_commands(CLI::App& parent, const std::function<TargetMaker(CLI::App&)>& add_target_options);

}  // namespace larch::bench
