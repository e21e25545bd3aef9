#include "server/steal_watch.h"

#include <algorithm>

namespace larch::server {
namespace {

constexpr size_t kSamples = 9;
// From about here the slowest calls wait longer than they do in a handover.
constexpr uint64_t kMostPercent = 75;
// A follower does less, and so has less stolen.
constexpr uint64_t kTimesCalmer = 4;
constexpr uint64_t kMostEntriesBehind = 10'000;
constexpr Duration kShortestTerm = 5s;
// If the trouble comes with the lead, the lead must not go round and round.
constexpr Duration kRest = 60s;

}  // namespace

void StealWatch::on_sample(Instant now, Duration stolen) {
  samples_.emplace_back(now, stolen);
  if (samples_.size() < kSamples) return;
  // The largest step is left out: one pause of the whole machine is over by the time that it is seen.
  Duration largest{};
  for (size_t i = 1; i < kSamples; ++i)
    largest = std::max(largest, samples_[i].second - samples_[i - 1].second);
  const Duration rest = std::max(samples_.back().second - samples_.front().second - largest, Duration{});
  percent_ = 100 * rest / std::max(now - samples_.front().first - kSamplePeriod, kSamplePeriod);
  samples_.pop_front();
}

void StealWatch::on_new_term(Instant now) { rests_until_ = std::max(rests_until_, now + kShortestTerm); }

ServerId StealWatch::poll(Instant now, const consensus::Raft& raft, Survey& survey) {
  if (now < rests_until_ || percent_ < kMostPercent) return {};
  ServerId calmest;
  uint64_t least = percent_ / kTimesCalmer;
  for (const auto& [id, answer] : survey.ask(now)) {
    if (answer.stolen_percent.value_or(least) >= least || !raft.membership().is_voter(id) ||
        answer.applied + kMostEntriesBehind < raft.commit_index())
      continue;
    calmest = id;
    least = *answer.stolen_percent;
  }
  if (calmest) rests_until_ = now + kRest;
  return calmest;
}

}  // namespace larch::server
