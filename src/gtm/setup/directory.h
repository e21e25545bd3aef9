#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "gtm/setup/settings.h"

namespace larch::gtm {

struct DirectoryOptions {
  Settings settings;  // But for the layout. Without an agent, only the folder and the local globals count.
  uint16_t port = 0;  // The agent's for GNP, if it is not reached through its socket.
  std::filesystem::path gtm_dist;  // Empty to look for Debian's package.
};

// Has GT.M write a global directory that sends every global but the local ones to Larch, and make a database
// file for those unless there is one. Returns the shell commands that set a program's environment.
// Throws std::runtime_error, and then leaves any earlier directory as it was.
std::string write_global_directory(DirectoryOptions options);

}  // namespace larch::gtm
