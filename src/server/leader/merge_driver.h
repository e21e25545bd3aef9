#pragma once

#include <deque>
#include <functional>
#include <map>

#include "server/leader/proposer.h"
#include "server/leader/scouting.h"

namespace larch::server {

// Logs the steps that copy large merges, and keeps a scout ahead of them. Unless they are hurried, it logs
// one at a time, with pauses for the sake of other sessions. It also logs those of large
// transactions, one at a time.
class MergeDriver {
 public:
  using Scout = std::function<void(Scouting::OfSteps)>;

  MergeDriver(Proposer& proposer, const Options& options, Scout scout)
      : proposer_(proposer), options_(options), scout_(std::move(scout)) {}

  void on_applied(Instant now, const state::Outcome& outcome);
  void on_scouted(Scouting::OfSteps&& scouted, Duration took);
  Instant poll(Instant now, bool may_step);

 private:
  // As much of a source as all the steps in flight can copy.
  struct Stretch {
    std::string end;
    bool is_rough = false;  // It took long to read, and will take long to copy.
  };
  struct Way {
    Span unread;
    std::deque<Stretch> scouted;  // From the one that the steps are in.
    bool scout_is_out = false;
    // The request that began it was scouted a stretch ahead. Else a stream of new merges could stop all
    // steps.
    bool is_new = true;

    const std::string& frontier() const { return scouted.empty() ? unread.begin : scouted.back().end; }
    bool has(size_t stretches) const { return scouted.size() >= stretches || frontier() == unread.end; }
  };

  size_t most_in_flight() const;
  void send_scout(const std::string& name, Way& way);

  Proposer& proposer_;
  const Options& options_;
  const Scout scout_;
  std::map<std::string, Way> ways_;  // By Front::name.
  bool hurried_ = false;
  bool needs_commit_steps_ = false;
  InputNumber last_commit_step_;
  std::deque<InputNumber> unapplied_;
  InputNumber last_step_;
  Duration pause_{};
  Instant next_step_;
};

}  // namespace larch::server
