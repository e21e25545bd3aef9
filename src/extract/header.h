#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>

// What the first lines of a file say about it.
namespace larch::extract {

inline constexpr size_t kMaxHeaderLines = 10;

using Lines = std::deque<std::string>;

enum class Exporter : uint8_t { other, percent_go, mupip };
constexpr Exporter last_value(Exporter /*any*/) { return Exporter::mupip; }

struct Header {
  size_t lines = 0;
  bool names_zwr = false;
  bool names_utf8 = false;
  Exporter exporter = Exporter::other;
  bool is_from_backup = false;
  uint64_t nodes = 0;  // How many follow, if `larch extract` wrote it.
  bool is_dated = false;
  bool is_certain = false;  // An exporter wrote it, so the file is an extract even if no node follows.
};

// These take the file's first kMaxHeaderLines lines, or all if it has fewer, and throw Error (`invalid`).
// A file of another kind is refused with its cause.
void check_kind(const Lines& first);
// Throws if the lines could be either a header or a node.
Header find_header(const Lines& first);

std::string label_of_extract(uint64_t nodes);
inline constexpr std::string_view kMarkOfBackup = "From a Larch backup, ";  // It goes before the date.

bool is_reference_alone(std::string_view line);  // As every other line of a GO file is.
bool is_end_marker(std::string_view line);       // Such as ***DONE***.

// Drops the blanks at the end, and the byte with which DOS ends a file.
std::string_view trim_end(std::string_view line);

}  // namespace larch::extract
