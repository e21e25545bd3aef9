#pragma once

#include <map>
#include <optional>

#include "server/admin/pace_meter.h"

namespace larch::server {

// The one test of a leader: it hands over if another voter would serve most agents far better. It asks for no
// cause, so a slow disk, a lagging store, a starved host and a bad cable are all alike to it. The leader is
// judged by its present, and an heir by its worst of late. See journal/one-test-of-a-leader.md.
class LeadWatch {
 public:
  struct Verdict {
    ServerId heir;
    Duration own_cost;  // Both of a save, roughly.
    Duration heirs_cost;
    bool is_for_disk = false;

    std::string advice() const;
  };

  LeadWatch(const consensus::Raft& raft, const PaceMeter& meter) : raft_(raft), meter_(meter) {}

  void on_timings(Instant now, wire::Timings&& timings);
  // After each round of the meter. `strain` is the Transport's.
  std::optional<Verdict> judge(Instant now, double strain, size_t agents);
  // On the leader: a voter that would do far better, whether or not it can take over.
  const std::optional<Verdict>& outdone() const { return outdone_; }
  // For this server's Echo.
  Duration as_leader(Instant now) const { return now < rests_until_ ? cost_as_leader_ : Duration{}; }
  // That server has lately given up the lead, and would still do far worse than this one.
  bool outdoes(Instant now, ServerId other) const;

 private:
  struct Juror {
    Instant heard;
    std::vector<wire::Timings::Of> servers;
  };
  struct Side {
    ServerId id;
    const wire::Echo& echo;
  };

  std::optional<Verdict> compare(Side slow, Side quick, Duration least_cost_of_quick) const;
  void begin_rest(Instant now, Duration cost);

  const consensus::Raft& raft_;
  const PaceMeter& meter_;
  std::map<uint64_t, Juror> jurors_;
  std::map<ServerId, int> doubts_;  // By whom this leader would have been outdone in recent rounds.
  size_t agents_ = 0;
  Term term_;
  std::optional<Verdict> outdone_;
  Instant next_try_;
  Instant rests_until_ = Instant::min();
  Duration rest_{};
  Duration cost_as_leader_{};
};

}  // namespace larch::server
