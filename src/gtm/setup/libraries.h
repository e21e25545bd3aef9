#pragma once

#include "gtm/setup/shared_folder.h"

// An environment fits only the build that printed it, and JOB hands it on for as long as a process lives. So
// the folder keeps each build's files under names of their own, and a new package changes none of them.
namespace larch::gtm {

inline constexpr std::string_view kLibrary = "liblarch-gtm.so";
inline constexpr std::string_view kPreload = "liblarch-preload.so";  // It loads any release's library.

// Beside this program where it was built, and else where it is installed. Throws std::runtime_error.
std::filesystem::path find_library(std::string_view name);

// Such as 0.8.0-1a2b3c4d-larch.xc. In a build tree, it has only the release before the name.
std::string name_for_this_build(std::string_view name);

// Returns the copy. A build tree's library changes too often, and is used where it is.
std::filesystem::path keep_library(const SharedFolder& shared, const std::filesystem::path& folder);

}  // namespace larch::gtm
