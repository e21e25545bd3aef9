#include "server/leader/bulk_pace.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"

namespace larch::server {
namespace {

// A person may write about 1,300 nodes at once, and 300 a second. A job stays one until it has nearly
// stopped, or the pacing itself would make it a person again.
constexpr Duration kPersonsTimePerWork = 20us;
constexpr Duration kJobsTimePerWork = 100us;
constexpr Duration kPersonsCredit = 4s;
constexpr Duration kMostOwed = 5s;

constexpr Duration kPeopleStay = 2s;
constexpr Duration kLongestApply = 4ms;
constexpr Duration kBlameLasts = 500ms;  // A store writes behind, so a later entry waits for a job's.
// A request this large, followed by an apply this long, makes its sender a job at once.
constexpr size_t kSuspectWork = 32 << 10;
constexpr Duration kPlainHarm = 20ms;
constexpr Duration kLongestRest = 100ms;
constexpr size_t kLeastWindow = 6 << 10;
constexpr size_t kMostWindow = 4 << 20;
constexpr size_t kGrainsInWindow = 2;  // One applies while the next commits.
constexpr size_t kWorkPerGrowth = 8;
constexpr double kDeepestCut = 0.25;
// A quarter of the least pace of a store (storage/compaction/write_pace.h).
constexpr Duration kTrickleTimePerWork = 1us;

}  // namespace

bool BulkPace::on_request(Instant now, SessionId session, size_t work) {
  Sender& sender = senders_[session];
  if (sender.paid_until <= now) sender = {now};
  const Duration cost = static_cast<int64_t>(work) * (sender.is_job ? kJobsTimePerWork : kPersonsTimePerWork);
  // One request says nothing of its sender, so a person's large note doesn't wait for the jobs.
  sender.is_job |= sender.paid_until > now + kPersonsCredit;
  sender.paid_until = std::min(sender.paid_until + cost, now + kMostOwed);
  if (work < kSuspectWork && !sender.is_job) person_wrote_ = now;
  return sender.is_job;
}

void BulkPace::on_passed(Instant now, SessionId session, size_t work) {
  const auto sender = senders_.find(session);
  const bool is_job = sender != senders_.end() && sender->second.is_job;
  if (is_job || work >= kSuspectWork) suspect_ = {session, work, now};
  if (!is_job) return;
  next_trickle_ = now + static_cast<int64_t>(work) * kTrickleTimePerWork;
  if (window_ == kUnlimited) return;
  window_ += std::min(work, window_) / kWorkPerGrowth;
  if (window_ > kMostWindow) window_ = kUnlimited;
}

void BulkPace::on_applied(Instant now, Duration took) {
  if (took <= kLongestApply || suspect_.passed < now - took - kBlameLasts ||
      person_wrote_ < now - kPeopleStay)
    return;
  if (planted(Bug::let_jobs_rush)) return;
  if (const auto sender = senders_.find(suspect_.session); sender != senders_.end() && took > kPlainHarm)
    sender->second.is_job = true;
  const double cut = seconds_in(kLongestApply) / seconds_in(took);
  const size_t in_use =
      std::min({window_, kMostWindow, kGrainsInWindow * std::max(suspect_.work, kSuspectWork)});
  window_ =
      std::max(static_cast<size_t>(static_cast<double>(in_use) * std::max(cut, kDeepestCut)), kLeastWindow);
  // What can't be cut smaller leaves the store free for as long again.
  rests_until_ = now + std::min(took - kLongestApply, kLongestRest);
  LARCH_CHECK(window_ <= kMostWindow);
}

void BulkPace::poll(Instant now, bool followers_lag) {
  followers_lag_ = followers_lag;
  if (person_wrote_ < now - kPeopleStay) window_ = kUnlimited;
  if (now < next_sweep_) return;
  next_sweep_ = now + kMostOwed;
  absl::erase_if(senders_, [&](const auto& sender) { return sender.second.paid_until <= now; });
}

bool BulkPace::is_open(Instant now, size_t unapplied) const {
  return unapplied < window_ && next_opening(now) == kNever;
}

Instant BulkPace::next_opening(Instant now) const {
  const Instant opens = std::max(rests_until_, followers_lag_ ? next_trickle_ : Instant::min());
  return opens > now ? opens : kNever;
}

wire::Grain BulkPace::grain_for(SessionId session) const {
  if (window_ == kUnlimited) return 0;
  const auto sender = senders_.find(session);
  return sender != senders_.end() && sender->second.is_job ? window_ / kGrainsInWindow : 0;
}

}  // namespace larch::server
