#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>
#include <vector>

// In both, `root` holds proc and sys.
namespace larch {

// The folders of this process's cgroup and of those above it, in version 1 or 2. Some may not exist.
std::vector<std::filesystem::path> control_groups(std::string_view controller,
                                                  const std::filesystem::path& root = "/");

// The machine's, or the tightest limit of those groups.
uint64_t usable_memory(const std::filesystem::path& root = "/");

}  // namespace larch
