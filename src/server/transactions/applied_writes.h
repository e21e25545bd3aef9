#pragma once

#include <map>

#include "server/transactions/write_window.h"
#include "state/data/writes.h"

namespace larch::server {

// The latest writes that have applied. Followers keep them too, so that a new leader can judge what was read
// under the last one.
//
// They are ordered by *dates*, which go on from term to term as input numbers do within one.
class AppliedWrites {
 public:
  // `resumed` and `through` are as Applied::place.
  AppliedWrites(size_t most_writes, LogPoint resumed) : window_(most_writes), whole_after_(resumed) {
    reach(resumed.term);
  }

  void add(const state::Writes& writes, LogPoint through);

  // Whether every write after that place has been added.
  bool has_all_after(LogPoint place) const;
  // The writes with later dates are those after that place. Without a term, none is.
  InputNumber date_of(LogPoint place) const;
  WriteWindow& window() { return window_; }

 private:
  void reach(Term term);

  WriteWindow window_;
  std::map<Term, InputNumber> starts_;  // The dates of the terms' first entries.
  InputNumber last_date_;
  LogPoint whole_after_;  // None, until a term begins.
};

}  // namespace larch::server
