#include "admin/table.h"

#include <fmt/core.h>

#include <algorithm>

#include "tree/utf8.h"

namespace larch::admin {
namespace {

std::string printable(std::string_view text) {
  std::string shown;
  while (!text.empty()) {
    const std::optional<utf8::Character> first = utf8::first_character(text);
    const size_t size = first ? first->size : 1;
    shown += first && utf8::is_shown(first->code) ? text.substr(0, size) : "?";
    text.remove_prefix(size);
  }
  return shown;
}

}  // namespace

std::string format_table(std::vector<Row> rows) {
  std::vector<size_t> widths;
  for (Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      row[column] = printable(row[column]);
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      text += row[column];
      text.append(widths[column] - row[column].size() + 2, ' ');
    }
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

std::string format_age(uint64_t milliseconds) {
  const uint64_t seconds = milliseconds / 1000;
  if (seconds < 10) return fmt::format("{}.{}s", seconds, milliseconds % 1000 / 100);
  if (seconds < 60) return fmt::format("{}s", seconds);
  if (seconds < 3600) return fmt::format("{}m{:02}s", seconds / 60, seconds % 60);
  return fmt::format("{}h{:02}m", seconds / 3600, seconds % 3600 / 60);
}

}  // namespace larch::admin
