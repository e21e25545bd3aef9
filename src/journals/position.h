#pragma once

#include <map>
#include <set>

#include "journals/region.h"
#include "tree/move_position.h"

namespace larch::journals {

using Globals = std::set<std::string, std::less<>>;  // Names, without carets.

// Each batch of updates also stores this, so that following resumes exactly.
struct Position {
  enum class Stage : uint8_t { unknown, following, ended };  // Before 0.9.0, nothing was kept but places.

  Time since{};
  std::map<std::string, Place> places;  // By database file.
  Stage stage = Stage::unknown;
  bool began_empty = false;  // So nothing was loaded.
  Globals left_out;          // By any run so far.
  std::string end;           // The feed's position at the end, or a later one if nobody else had written.

  std::string text() const;
  static Position parse(const std::string& text);  // Throws std::runtime_error.
  static Stage stage_of(std::string_view text);
};

}  // namespace larch::journals
