#pragma once

#include <map>

#include "journals/region.h"

namespace larch::journals {

// Each batch of updates also sets this node, so that following resumes exactly.
inline const Key kPositionNode = Key::of("%larchFollow");

struct Position {
  Time since{};
  std::map<std::string, Place> places;  // By database file.

  std::string text() const;
  static Position parse(const std::string& text);  // Throws std::runtime_error.
};

}  // namespace larch::journals
