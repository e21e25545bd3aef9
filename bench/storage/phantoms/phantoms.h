#pragma once

#include <array>
#include <string>
#include <string_view>

// A phantom is a sparse file that reads as a full table. There is one real table, a mould, for each of four
// levels, and its keys hold a marker. A phantom reads as its mould, with its own number for the marker.
// It is known by its size, and its number is its time of modification.
namespace larch::phantoms {

// Counted from the last level. Each has a tenth as many tables as the one below, which span ten times as
// much.
inline constexpr size_t kHeights = 4;

// In place of the leading digits of a shelf's name. It must also be fit for a table's session id.
inline std::string_view marker_at(size_t height) {
  return std::string_view("Q7X3K9J5W").substr(0, 9 - height);
}

inline std::string mould_path(const std::string& folder, size_t height) {
  return folder + "/mould-" + std::to_string(height);
}

}  // namespace larch::phantoms
