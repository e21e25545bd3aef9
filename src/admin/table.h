#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace larch::admin {

using Row = std::vector<std::string>;

// Aligned columns. What a terminal can't show becomes `?`, since cells hold text that clients chose. Give M
// text in Dialect::utf8_listing, which stays as it is.
std::string format_table(std::vector<Row> rows);

// Such as 0.3s, 42s, 5m07s or 3h05m.
std::string format_age(uint64_t milliseconds);

}  // namespace larch::admin
