#pragma once

#include <cstdint>
#include <string_view>

// One number, the cluster's format, says what its logs, stores, backups and archives may hold, and by what
// rules and limits an entry applies. docs/contributing.md says how to add one.
namespace larch {

// Older data is moved to this unasked. Any later format waits for `larch upgrade --confirm`.
inline constexpr uint32_t kBaseFormat = 6;
inline constexpr uint32_t kNewestFormat = 9;

std::string_view this_release();  // Such as 0.8.0.

}  // namespace larch
