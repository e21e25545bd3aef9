#include "daemon/warmers.h"

#include "base/check.h"

namespace larch::server {
namespace {

// Touches that find their keys in memory cost less than a turn does, so one turn makes many.
constexpr Duration kTurn = 100us;

}  // namespace

Warmers::Warmers()
    : threads_({.name = "warmer", .threads = kThreads, .batch = 1, .niceness = 3},
               [this](auto& jobs) { take_turn(jobs.front()); }) {}

void Warmers::submit(List list) {
  LARCH_CHECK(!list.touches.empty());
  const size_t size = list.touches.size();
  threads_.submit(std::make_shared<Job>(size, std::move(list)));
}

void Warmers::take_turn(const std::shared_ptr<Job>& job) {
  size_t next = job->begun++;
  // Before the touch, which may wait for the disk.
  if (next + 1 < job->size) threads_.submit(job);
  for (const Instant end = BootClock::now() + kTurn; next < job->size; next = job->begun++) {
    job->list.make(job->list.touches[next]);
    if (++job->ended == job->size) return job->list.on_done(std::move(job->list.touches));
    if (BootClock::now() >= end) return;
  }
}

}  // namespace larch::server
