#pragma once

#include <algorithm>
#include <vector>

#include "base/id.h"
#include "base/time.h"

namespace larch::server {

// Turns a lag in entries into one in time. Old samples are thinned, so the error is a small share of the lag.
class CommitTimes {
 public:
  void note(Instant now, Index committed) {
    if (!samples_.empty() && (now < samples_.back().when + kPeriod || committed <= samples_.back().committed))
      return;
    if (samples_.size() >= kMostSamples) thin(now);
    samples_.push_back({committed, now});
  }

  // How long ago the entry after `held` was seen to be committed. It reaches back only to this server's
  // start.
  Duration lag_of(Instant now, Index held) const {
    const auto missed = std::ranges::upper_bound(samples_, held, {}, &Sample::committed);
    return missed == samples_.end() ? Duration{} : now - missed->when;
  }

 private:
  static constexpr Duration kPeriod = 20ms;
  static constexpr size_t kMostSamples = 1024;
  static constexpr int kSamplesPerAge = 16;

  struct Sample {
    Index committed;
    Instant when;
  };

  void thin(Instant now) {
    std::vector<Sample> kept;
    for (const Sample& sample : samples_) {
      if (kept.empty() || sample.when - kept.back().when >= (now - sample.when) / kSamplesPerAge)
        kept.push_back(sample);
    }
    samples_ = std::move(kept);
  }

  std::vector<Sample> samples_;
};

}  // namespace larch::server
