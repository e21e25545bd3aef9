#pragma once

#include <sys/stat.h>

#include <functional>
#include <string>

#include "gtm/setup/shared_folder.h"

namespace larch::gtm {

// The same at every path, but not in a copy, nor in a later folder. It is fit for a variable's name.
std::string folder_id(const std::filesystem::path& folder, const SharedFolder& shared);
// `token` stands in for a time of birth that the file system doesn't keep.
std::string folder_id(const struct statx& status, const std::function<std::string()>& token);

}  // namespace larch::gtm
