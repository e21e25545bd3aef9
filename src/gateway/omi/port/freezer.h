#pragma once

#include <cstdint>
#include <filesystem>
#include <map>

namespace larch::omi {

// One look at the cgroups' freezers, as `docker pause` and `systemctl freeze` use them. /proc shows a frozen
// process as one that sleeps.
class Freezers {
 public:
  explicit Freezers(std::filesystem::path root = "/") : root_(std::move(root)) {}

  bool hold(uint32_t process);

 private:
  bool says(const std::filesystem::path& file, std::string_view line);

  const std::filesystem::path root_;
  std::map<std::filesystem::path, bool> known_;
};

}  // namespace larch::omi
