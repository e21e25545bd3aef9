#pragma once

#include <algorithm>
#include <deque>
#include <string>
#include <vector>

#include "tree/zwr.h"

// MUPIP and ^%GO write each global once, in the site's order. This is what a file that seems to do otherwise
// gives away.
namespace larch::extract {

// A set of globals, in a form that can be stored.
struct Names {
  std::vector<std::string> sorted;
  LARCH_FIELDS(sorted)

  bool contains(std::string_view name) const {
    return std::binary_search(sorted.begin(), sorted.end(), name);
  }
  void add(std::string_view name) {
    if (!contains(name)) sorted.emplace(std::lower_bound(sorted.begin(), sorted.end(), name), name);
  }
};

// Of a GO file: whether the references that come next may be lines of this node's value. They are so if the
// first goes back, or if they come between this node and a later one of its global.
bool may_be_in_value(const Key& node, const std::deque<Key>& coming, const Names& globals_begun);

// Whether a valid reference has a subscript like "10". The engine writes that only for a
// global whose numbers sort as text.
bool quotes_a_number(std::string_view reference, Dialect dialect);

void warn_of_disorder(const std::string& path, const Names& globals);

}  // namespace larch::extract
