#include "journals/position.h"

#include <iomanip>
#include <sstream>

namespace larch::journals {

std::string Position::text() const {
  std::ostringstream out;
  out << since.count();
  for (const auto& [database, place] : places)
    out << ' ' << std::quoted(database) << ' ' << place.generation.count() << ' ' << place.salt << ' '
        << place.next_number;
  return out.str();
}

Position Position::parse(const std::string& text) {
  std::istringstream in(text);
  int64_t seconds = 0;
  in >> seconds;
  Position position{Time(seconds)};
  std::string database;
  uint32_t salt = 0;
  for (uint64_t number = 0; in >> std::quoted(database) >> seconds >> salt >> number;)
    position.places[database] = {Time(seconds), salt, number};
  if (position.text() != text) throw std::runtime_error("^%larchFollow holds no position");
  return position;
}

}  // namespace larch::journals
