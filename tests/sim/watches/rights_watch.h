#pragma once

#include <map>
#include <string>
#include <vector>

#include "rights/rights.h"
#include "sim/diary.h"
#include "state/entry.h"

namespace larch::sim {

// Holds each write against the rights of the agents that its session has used.
class RightsWatch {
 public:
  explicit RightsWatch(Timeline& timeline) : timeline_(timeline) {}

  void on_committed(const state::Input& input);
  void on_yes(const std::string& agent, const std::string& rights);  // To the operator.

  bool limits(const std::string& agent) const;
  // Whether the operator had been told before then that it may not read all of the span.
  bool hides(const std::string& agent, const Span& span, Time time) const;
  void check_denied(const Diary& diary, const Command& command) const;
  void check_applied(const Diary& diary, RequestNumber number, const Command& command) const;

 private:
  struct Given {
    RightsPtr rights;
    Time told = Time::max();
  };

  Timeline& timeline_;
  uint64_t changes_ = 0;
  std::map<std::string, std::vector<Given>> given_;  // To each agent, in the log's order.
};

}  // namespace larch::sim
