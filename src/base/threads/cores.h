#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>

#include "base/time.h"

namespace larch {

// By the calling thread's affinity and the process's CPU quota, which is read once. 0 under a quota of less
// than a core.
size_t usable_cores();

// The whole cores in the tightest CPU quota on this process's cgroup or those above it, in version 1 or 2.
// `root` holds proc and sys.
std::optional<size_t> cores_in_quota(const std::filesystem::path& root = "/");

Duration processor_time_of_thread();  // The calling one.

// How long this virtual machine's host has kept its cores waiting, in all.
Duration stolen_time(const std::filesystem::path& root = "/");

}  // namespace larch
