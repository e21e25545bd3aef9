#pragma once

#include <deque>

#include "agent/core.h"
#include "sim/history.h"

namespace larch::sim {

// Demands that every range which an agent holds without a lease equals the tree as of that agent's position.
class CopyWatch {
 public:
  CopyWatch(Timeline& timeline, const History& history) : timeline_(timeline), history_(history) {}

  void after_event(const std::string& name, agent::Core& core);

 private:
  struct Claim {
    LogPoint position;
    std::vector<std::shared_ptr<const cache::Range>> ranges;
  };

  void judge(const std::string& name, const Claim& claim) const;

  Timeline& timeline_;
  const History& history_;
  uint64_t changes_ = 0;
  std::deque<Claim> unproven_;  // A leader's position may be ahead of what has committed.
};

}  // namespace larch::sim
