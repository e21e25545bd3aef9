#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace larch::gnp {

struct DirectoryOptions {
  std::filesystem::path folder;
  uint16_t port = 0;
  std::vector<std::string> local_globals;  // Names, each of which may end in `*`.
  std::filesystem::path gtm_dist;          // Empty to look for Debian's package.
};

// Has GT.M write a global directory that sends every global but the local ones to the agent's GNP port, and
// make a database file for those unless there is one. Returns the shell commands that set a program's
// environment. Throws std::runtime_error, and then leaves any earlier directory as it was.
std::string write_global_directory(const DirectoryOptions& options);

}  // namespace larch::gnp
