#include "server/admin/steal_watch.h"

#include <algorithm>
#include <numeric>

namespace larch::server {
namespace {

constexpr size_t kSamples = 12;
constexpr size_t kCalmSamplesAllowed = 2;
// From about here the slowest calls wait longer than they do in a handover.
constexpr uint64_t kMostPercent = 50;
// A follower does less, and so has less stolen. One on this same machine can't seem this much calmer, though
// its answer may be five samples old.
constexpr uint64_t kTimesCalmer = 3;
constexpr uint64_t kMostEntriesBehind = 10'000;
constexpr Duration kShortestTerm = 5s;
// If the trouble comes with the lead, the lead must not go round and round.
constexpr Duration kRest = 60s;

}  // namespace

void StealWatch::on_sample(Instant now, Duration stolen) {
  const auto before = std::exchange(last_, std::pair(now, stolen));
  if (!before || now == before->first) return;
  samples_.push_back(100 * std::max(stolen - before->second, Duration{}) / (now - before->first));
  if (samples_.size() < kSamples) return;
  percent_ = std::reduce(samples_.begin(), samples_.end()) / kSamples;
  std::deque<uint64_t> sorted = samples_;
  std::ranges::sort(sorted);
  lasting_percent_ = sorted[kCalmSamplesAllowed];
  samples_.pop_front();
}

void StealWatch::on_new_term(Instant now) { rests_until_ = std::max(rests_until_, now + kShortestTerm); }

ServerId StealWatch::poll(Instant now, const consensus::Raft& raft, Survey& survey) {
  if (now < rests_until_ || lasting_percent_ < kMostPercent) return {};
  ServerId calmest;
  uint64_t least = lasting_percent_ / kTimesCalmer;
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
