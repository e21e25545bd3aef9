#pragma once

#include <map>
#include <vector>

#include "sim/diary.h"
#include "state/machine.h"

namespace larch::sim {

// Which version of the tree each place in the committed log stands for, and where sessions expired.
class PlaceWatch {
 public:
  // For each entry, in this order. The first tells the entry where it is.
  void on_entry(Term term, state::Entry& entry);
  void on_outcome(const state::Outcome& outcome, const std::vector<SessionId>& ended);
  void on_reply(const wire::Reply& reply, Version latest);

  LogPoint committed() const { return place_; }
  Version version_at(LogPoint place) const { return std::prev(versions_.upper_bound(place))->second; }
  const std::vector<std::pair<LogPoint, SessionId>>& expiries() const { return expiries_; }

 private:
  LogPoint place_;
  std::map<std::pair<SessionId, RequestNumber>, LogPoint> writers_;  // In the last entry.
  std::map<LogPoint, Version> versions_{{{}, 0}};
  std::vector<std::pair<LogPoint, SessionId>> expiries_;
  uint64_t expired_ = 0;
};

}  // namespace larch::sim
