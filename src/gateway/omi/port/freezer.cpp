#include "gateway/omi/port/freezer.h"

#include <fstream>
#include <string>

namespace larch::omi {

namespace fs = std::filesystem;

// Each line is "number:controllers:path". Both kinds of file also tell of a frozen ancestor.
bool Freezers::hold(uint32_t process) {
  constexpr std::string_view kFirstVersion = ":freezer:/";
  constexpr std::string_view kSecondVersion = "0::/";
  const fs::path mounts = root_ / "sys/fs/cgroup";
  std::ifstream groups(root_ / "proc" / std::to_string(process) / "cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (line.starts_with(kSecondVersion)) {
      const fs::path events = fs::path(line.substr(kSecondVersion.size())) / "cgroup.events";
      if (says(mounts / events, "frozen 1") || says(mounts / "unified" / events, "frozen 1")) return true;
    } else if (const size_t at = line.find(kFirstVersion); at != std::string::npos) {
      if (says(mounts / "freezer" / line.substr(at + kFirstVersion.size()) / "freezer.state", "FROZEN"))
        return true;
    }
  }
  return false;
}

bool Freezers::says(const fs::path& file, std::string_view line) {
  const auto [entry, added] = known_.try_emplace(file, false);
  if (!added) return entry->second;
  std::ifstream lines(file);
  for (std::string each; std::getline(lines, each);) entry->second |= each == line;
  return entry->second;
}

}  // namespace larch::omi
