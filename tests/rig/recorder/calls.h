#pragma once

#include <string>

#include "client/client.h"

// Calls are made up as the record's text and then translated, so the record says just what was sent.
namespace rig {

// A subtree that no call reaches out of, such as ^RunH(17).
struct Cell {
  char kind = 0;
  int64_t number = 0;

  std::string text() const { return kind + std::to_string(number); }
  larch::Key root(const std::string& tag) const { return larch::Key::of(tag + kind, number); }
};

larch::Call call_of(const larch::Key& root, const std::string& text);
// For a call that succeeded.
std::string answer_of(const larch::Key& root, const larch::Call& call, const larch::Result& result);
std::string listing_of(const larch::Key& root, const larch::Nodes& nodes);

}  // namespace rig
