#include "journals/position.h"

#include <fmt/format.h>

#include <iomanip>
#include <iterator>
#include <sstream>

namespace larch::journals {

std::string Position::text() const {
  std::ostringstream out;
  if (stage != Stage::unknown) {
    out << (stage == Stage::ended ? "ended " : "following ") << began_empty << ' '
        << std::quoted(fmt::format("{}", fmt::join(left_out, " "))) << ' ' << std::quoted(end) << ' ';
  }
  out << since.count();
  for (const auto& [database, place] : places)
    out << ' ' << std::quoted(database) << ' ' << place.generation.count() << ' ' << place.salt << ' '
        << place.next_number;
  return out.str();
}

Position::Stage Position::stage_of(std::string_view text) {
  if (text.starts_with("ended ")) return Stage::ended;
  return text.starts_with("following ") ? Stage::following : Stage::unknown;
}

Position Position::parse(const std::string& text) {
  std::istringstream in(text);
  Position position{.stage = stage_of(text)};
  if (position.stage != Stage::unknown) {
    std::string word;
    in >> word >> position.began_empty >> std::quoted(word) >> std::quoted(position.end);
    std::istringstream names(word);
    position.left_out.insert(std::istream_iterator<std::string>(names), {});
  }
  int64_t seconds = 0;
  in >> seconds;
  position.since = Time(seconds);
  std::string database;
  uint32_t salt = 0;
  for (uint64_t number = 0; in >> std::quoted(database) >> seconds >> salt >> number;)
    position.places[database] = {Time(seconds), salt, number};
  if (position.text() != text) throw std::runtime_error("^%larchFollow holds no position");
  return position;
}

}  // namespace larch::journals
