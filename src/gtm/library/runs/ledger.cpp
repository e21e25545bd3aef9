#include "gtm/library/runs/ledger.h"

#include <algorithm>
#include <utility>

#include "gtm/library/host.h"

namespace larch::gtm {
namespace {

constexpr int kFaultsAndCheckpoint = 2;  // The faults that made its pages warm took about as long again.
constexpr int kHeldUp = 4;               // Nothing tells how many there were.
constexpr size_t kMostAwaitedCalls = 16;
constexpr size_t kMostLedgerDoublings = 4;
constexpr size_t kMostPatience = 1024;
constexpr size_t kCallsOfSmallCommit = 128;
constexpr Duration kShortestStretch = 1ms;
constexpr Duration kLongTurn = 10ms;
constexpr Duration kCheapCheckpoint = 32ms;     // That of a whole process of 32 MB.
constexpr Duration kLongestForgoneTrip = 20ms;  // Before its first commit a process knows none.
constexpr int kMostInterest = 16;

}  // namespace

void Ledger::before_checkpoint() {
  run_ = {.began = processor_time()};
  forgone_ = {};
}

void Ledger::begin_try() {
  run_.try_began = processor_time();
  if (!run_.first_try_began) run_.first_try_began = run_.try_began;
  run_.spared = 0;
}

void Ledger::on_commit(Duration took) {
  ++run_.trips;
  trip_ = std::min(took, run_.spared <= kCallsOfSmallCommit ? trip_ + trip_ / 64 + 10us : trip_);
}

void Ledger::on_applied(bool held_up_others, bool fell_due) {
  const Duration first_try_began = run_.first_try_began.value_or(run_.began);
  const Duration last_try = processor_time() - run_.try_began;
  const int64_t trips_saved =
      static_cast<int64_t>(run_.spared + run_.guesses) - static_cast<int64_t>(run_.trips);
  const Duration of_memory = kFaultsAndCheckpoint * (first_try_began - run_.began);
  // A batch job is back for its next turn at once, and each also lasts its trips.
  const Duration turn = last_try + (fell_due && last_try > kShortestStretch ? 2 * trip_ : 0s);
  const Duration of_rivals = run_.try_began - first_try_began + (held_up_others ? kHeldUp * turn : 0s);
  const Duration gain = trip_ * trips_saved - of_memory - of_rivals;

  credit_ = std::min(credit_ + trip_ * std::max<int64_t>(trips_saved, 0) - of_memory, kMostCredit);
  if (credit_ == kMostCredit) interest_ = 1;
  if (credit_ < 0s) {
    interest_ = std::min(2 * interest_, kMostInterest);
    forgone_ = std::exchange(credit_, {}) * interest_;
  }

  if (gain > 0s) {
    unpaid_ = 0;
    if (++paid_ >= kFirstPause) pauses_ = 0;
  } else if (fell_due) {
    // One long turn has held others up as much as many short ones. Slow trips are no sign of a batch job.
    const Duration work = run_.try_began - first_try_began + (held_up_others ? kHeldUp * last_try : 0s);
    unpaid_ += std::min(1 + static_cast<size_t>(work / kLongTurn), kFirstPatience / 2);
    most_calls_ = calls_;
    longest_stretch_ = std::max(last_try / 2, kShortestStretch);
  } else if (calls_ <= kMostAwaitedCalls) {
    if (unpaid_++ == 0) {
      most_calls_ = 1;
      longest_stretch_ = Duration::max();
    }
    most_calls_ = std::max(most_calls_, calls_);
  }
  if (fell_due) calls_ = 0;
  if (unpaid_ < patience_) return;
  stretches_left_ = kFirstPause << std::min(pauses_++, kMostLedgerDoublings);
  unpaid_ = paid_ = 0;
}

bool Ledger::awaits_call(Duration checkpoint) {
  if (is_paused() && pause_goes_on()) return true;
  if (is_too_dear(checkpoint) && calls_ > 0) forgone_ += std::min<Duration>(trip_, kLongestForgoneTrip);
  return is_too_dear(checkpoint);
}

bool Ledger::is_too_dear(Duration checkpoint) const {
  return forgone_ < (checkpoint > kCheapCheckpoint ? checkpoint * interest_ : 0s);
}

bool Ledger::pause_goes_on() {
  const Duration work = processor_time();
  if (work - stretch_began_ >= longest_stretch_) calls_ = 0;
  if (calls_ == 0) {
    stretch_began_ = work;
    if (--stretches_left_ == 0) patience_ = std::max(patience_ / 2, kFirstPatience / 2);
  } else if (calls_ >= most_calls_) {
    stretches_left_ = 0;
    patience_ = std::min(2 * patience_, kMostPatience);
  }
  return is_paused();
}

}  // namespace larch::gtm
