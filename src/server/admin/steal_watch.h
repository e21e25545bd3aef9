#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "server/admin/survey.h"

namespace larch::server {

// A virtual machine's host may keep its cores waiting. Every call then waits too, if that machine leads, yet
// it is seldom silent for long enough to be voted out.
class StealWatch {
 public:
  static constexpr Duration kSamplePeriod = 250ms;

  // All the time that the host has kept this machine's cores waiting.
  void on_sample(Instant now, Duration stolen);
  // Of one core, over the last three seconds. Unknown until it has watched for that long.
  std::optional<uint64_t> percent() const { return percent_; }

  // While leading. A voter whose machine has been far less disturbed, if it is time to hand over to it.
  ServerId poll(Instant now, const consensus::Raft& raft, Survey& survey);
  void on_new_term(Instant now);

 private:
  std::optional<std::pair<Instant, Duration>> last_;
  std::deque<uint64_t> samples_;
  std::optional<uint64_t> percent_;
  // Nearly all samples are at least this, so a short burst counts for nothing.
  uint64_t lasting_percent_ = 0;
  Instant rests_until_;
};

}  // namespace larch::server
