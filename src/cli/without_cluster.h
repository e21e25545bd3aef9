#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "extract/parser.h"

// The forms of `load` and `extract` that work on a folder of backups.
namespace larch::cli {

// Given the command's other arguments, it does the work if its option was given, and says whether it was.
using WithoutCluster = std::function<bool(const std::vector<std::string>& list, const extract::Hints& hints)>;

WithoutCluster add_load_to(CLI::App& load);
WithoutCluster add_extract_from(CLI::App& extract);

}  // namespace larch::cli
