#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "gtm/setup/settings.h"

namespace larch::gtm {

struct DirectoryOptions {
  Settings settings;               // But for the layout. The agent is asked for an empty cluster.
  std::filesystem::path gtm_dist;  // Empty to look for Debian's package.
};

// Shell commands to print before anything can fail. Unless others follow, `eval` fails, and M finds no
// database at all, rather than the one that the shell had named before. The `!` keeps `set -e` from stopping
// there. YottaDB would heed its own names for three of the variables first.
inline constexpr std::string_view kShellGuard =
    "unset ydb_gbldir ydb_cm_0 ydb_xc_larch; export gtmgbldir=/dev/null/larch-gtm-env-failed.gld; ! true\n";

// Has GT.M write a global directory that sends every global to Larch. Returns the shell commands that set a
// program's environment.
// Throws std::runtime_error, and then leaves any earlier directory as it was.
std::string write_global_directory(DirectoryOptions options);

}  // namespace larch::gtm
