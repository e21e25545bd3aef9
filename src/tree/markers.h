#pragma once

#include <string_view>
#include <vector>

#include "tree/key.h"
#include "tree/status.h"

// An M job of 0.8.0 kept the descendants of a *root*, such as ^TMP($JOB), in its own memory. Larch has only a
// *marker* in their place, which stays if the job was killed.
namespace larch::markers {

// The key's ancestors, and the key itself, that could be roots, from the top. Any global may have them, since
// each site chose its own, and any depth, since a merge may have copied one.
std::vector<std::string_view> roots_of(std::string_view key);
Key marker_of(std::string_view root);
std::string_view root_marked_by(std::string_view key);  // Empty unless it is a marker.
Error out_of_reach(std::string_view root);

}  // namespace larch::markers
