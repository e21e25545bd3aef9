#include "journals/position.h"

#include <iomanip>
#include <sstream>

namespace larch::journals {

std::string Position::text() const {
  std::ostringstream out;
  out << since.count();
  for (const auto& [database, place] : places)
    out << ' ' << std::quoted(database) << ' ' << place.generation.count() << ' ' << place.next_number;
  return out.str();
}

Position Position::parse(const std::string& text) {
  std::istringstream in(text);
  int64_t seconds = 0;
  in >> seconds;
  Position position{Time(seconds)};
  std::string database;
  for (uint64_t number = 0; in >> std::quoted(database) >> seconds >> number;)
    position.places[database] = {Time(seconds), number};
  if (position.text() != text) throw std::runtime_error("^%larchFollow holds no position");
  return position;
}

}  // namespace larch::journals
