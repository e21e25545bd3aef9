#pragma once

#include <algorithm>
#include <vector>

#include "base/id.h"

namespace larch::consensus {

// Who decides which site serves. A leader needs a lease from the tiebreaker, or from half of every site. A
// promotion fences the tiebreaker and most of one site, so no earlier leader gets either.
struct Grantors {
  // None: a leader needs no such lease, and so a promotion must fence the voters themselves.
  ServerId tiebreaker;
  std::vector<std::vector<ServerId>> sites;  // The stores of each site that could be promoted.
  LARCH_FIELDS(tiebreaker, sites)
  bool operator==(const Grantors&) const = default;

  // The highest value that half of every site has reached, or `top` if there is none.
  template <class T, class ValueOf>
  T reached_by_sites(T top, ValueOf value_of) const {
    for (const std::vector<ServerId>& site : sites) {
      std::vector<T> values;
      values.reserve(site.size());
      for (const ServerId id : site) values.push_back(value_of(id));
      std::ranges::sort(values);
      top = std::min(top, values.at(site.size() / 2));
    }
    return top;
  }
};

}  // namespace larch::consensus
