#include "base/control_groups.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace larch {
namespace fs = std::filesystem;

std::vector<fs::path> control_groups(std::string_view controller, const fs::path& root) {
  const std::string wanted = "," + std::string(controller) + ",";
  std::vector<fs::path> folders;
  std::ifstream groups(root / "proc/self/cgroup");
  std::string number;
  std::string controllers;  // None in version 2.
  std::string group;
  while (std::getline(groups, number, ':') && std::getline(groups, controllers, ':') &&
         std::getline(groups, group)) {
    if (!controllers.empty() && ("," + controllers + ",").find(wanted) == std::string::npos) continue;
    // A container may be told the host's name for its group, yet have that group mounted at the top.
    for (fs::path below = fs::path(group).relative_path();; below = below.parent_path()) {
      folders.push_back(root / "sys/fs/cgroup" / controllers / below);
      if (below.empty()) break;
    }
  }
  return folders;
}

uint64_t usable_memory(const fs::path& root) {
  auto least = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  for (const fs::path& folder : control_groups("memory", root)) {
    for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      if (uint64_t limit = 0; std::ifstream(folder / name) >> limit) least = std::min(least, limit);
    }
  }
  return least;
}

}  // namespace larch
