#pragma once

#include <set>
#include <string>
#include <vector>

#include "tree/operations.h"

namespace larch {

// The globals in which a cached read may be answered ahead of the session's deferred writes. That spares a
// program that reads between its writes a round trip for each. None are listed by default, since such a read
// can take effect before an earlier write to another node. List those whose writers lock, or seldom write.
// journal/deferred-writes.md has the measurements.
class PassingReads {
 public:
  // Each may have a caret, and "*" stands for all. Throws `invalid` for one that is no name.
  explicit PassingReads(const std::vector<std::string>& globals);

  bool covers(const Read& read) const;

 private:
  std::set<std::string, std::less<>> globals_;
  bool all_ = false;
};

}  // namespace larch
