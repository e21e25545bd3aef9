#pragma once

#include <functional>

#include "journals/generation.h"

// Each generation of a region's journal names the one before. These throw std::runtime_error.
namespace larch::journals {

using IsSought = std::function<bool(const Header&)>;

Generation open_newest(const std::string& path);
std::string path_of_previous(const Header& header, const std::string& newest);  // Empty if it has none.
// `sought` is for the error.
Generation search_back(const std::string& newest, const std::string& sought, const IsSought& is_sought);
// The first that may have updates from that time on.
Generation first_since(const std::string& newest, Time since);
// Whether a recovery since that time went back to before it.
bool was_recovered_since(const std::string& newest, Time since);
// Whether the first generation's file is newer than it says, and the one that could say why is missing.
// None if its file system doesn't say.
std::optional<bool> may_hide_recovery(const std::string& newest, Time since);

}  // namespace larch::journals
