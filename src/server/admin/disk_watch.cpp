#include "server/admin/disk_watch.h"

#include <algorithm>
#include <utility>

namespace larch::server {
namespace {

constexpr Duration kLeastLate = 250ms;
constexpr Duration kPerByteAhead = 50ns;  // In a bulk load, a disk that is only a little slower has a queue.
// An entry may just miss a sync, so with equal disks it can take twice as long as its commit.
constexpr int kCommitsWhenLate = 5;
constexpr Duration kPatience = 1s;
// If the slowness comes with the lead, or visits each disk in turn, the lead must not go round and round.
constexpr Duration kRest = 60s;

}  // namespace

bool DiskWatch::poll(Instant now, const Log& log) {
  Timed& timed = run_.timed;
  if (timed.index && !timed.committed && log.committed >= timed.index) {
    timed.committed = true;
    timed.late_at = std::max(timed.late_at, timed.began + kCommitsWhenLate * (now - timed.began));
  }
  const bool late = timed.committed && now >= timed.late_at;
  if (timed.index && log.synced >= timed.index) {
    run_.began = late ? std::min(run_.began, timed.began) : kNever;
    timed = {};
  } else if (late && run_.began <= now - kPatience && now >= rests_until_) {
    rests_until_ = now + kRest;
    return true;
  }
  const bool grew = log.last > std::exchange(run_.last_seen, log.last);
  if (!timed.index && grew && log.last > std::max(log.synced, log.committed))
    timed = {log.last, now, now + kLeastLate + static_cast<int64_t>(log.backlog_bytes) * kPerByteAhead};
  return false;
}

}  // namespace larch::server
