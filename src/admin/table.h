#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace larch::admin {

using Row = std::vector<std::string>;

// Aligned columns. Cells hold text that clients chose, so control characters become `?`, and a byte that is
// not UTF-8 its number. Give M text in Dialect::utf8_listing, which stays as it is.
std::string format_table(std::vector<Row> rows);

// Such as 0.3s, 42s, 5m07s or 3h05m.
std::string format_age(uint64_t milliseconds);

}  // namespace larch::admin
