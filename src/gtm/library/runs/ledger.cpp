#include "gtm/library/runs/ledger.h"

#include <algorithm>
#include <ctime>

namespace larch::gtm {
namespace {

constexpr int kFaultsAndCheckpoint = 2;  // The faults that made its pages warm took about as long again.
constexpr int kWritersHeldUp = 4;        // Nothing tells how many there were.
constexpr size_t kMostAwaitedCalls = 16;
constexpr size_t kMostDoublings = 4;
constexpr size_t kMostPatience = 1024;
constexpr size_t kCallsOfSmallCommit = 128;
constexpr Duration kShortestStretch = 1ms;

Duration processor_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

void Ledger::before_checkpoint() { run_ = {.began = processor_time()}; }

void Ledger::begin_try() {
  run_.try_began = processor_time();
  if (!run_.first_try_began) run_.first_try_began = run_.try_began;
  run_.spared = 0;
}

void Ledger::on_commit(Duration took) {
  ++run_.trips;
  trip_ = std::min(took, run_.spared <= kCallsOfSmallCommit ? trip_ + trip_ / 8 + 10us : trip_);
}

void Ledger::on_applied(bool held_up_writers, bool fell_due) {
  const Duration first_try_began = run_.first_try_began.value_or(run_.began);
  const Duration last_try = processor_time() - run_.try_began;
  const Duration gain =
      trip_ * static_cast<int64_t>(run_.spared + run_.guesses) - trip_ * static_cast<int64_t>(run_.trips) -
      kFaultsAndCheckpoint * (first_try_began - run_.began) - (run_.try_began - first_try_began) -
      (held_up_writers ? kWritersHeldUp * last_try : 0s);
  credit_ = std::min(credit_ + gain, kMostCredit);
  if (gain > 0s) {
    unpaid_ = 0;
    if (credit_ == kMostCredit) pauses_ = 0;
  } else {
    if (unpaid_++ == 0) {
      most_calls_ = 1;
      longest_stretch_ = Duration::max();
    }
    most_calls_ = std::max(most_calls_, calls_);
    if (fell_due) longest_stretch_ = std::clamp(last_try / 2, kShortestStretch, longest_stretch_);
  }
  if (fell_due) calls_ = 0;
  if (credit_ < 0s || (unpaid_ >= patience_ && most_calls_ <= kMostAwaitedCalls)) pause();
}

void Ledger::pause() {
  const Duration debt = std::max<Duration>(-credit_, 0s);
  const int times = 1 << std::min(pauses_++, kMostDoublings);
  if (debt > 0s) most_calls_ = 1;
  // The next checkpoint may cost as much again.
  stretches_left_ = times * (kFirstPause + static_cast<size_t>(debt / 250us));
  debt_ = times * debt;
  credit_ += debt;
  unpaid_ = 0;
}

bool Ledger::awaits_call() {
  const Duration work = processor_time();
  if (work - stretch_began_ >= longest_stretch_) calls_ = 0;
  if (calls_ == 0) {
    stretch_began_ = work;
    if (--stretches_left_ == 0) patience_ = std::max(patience_ / 2, kFirstPatience / 2);
  } else if (calls_ >= most_calls_ && (debt_ -= trip_) < 0s) {
    stretches_left_ = 0;
    patience_ = std::min(2 * patience_, kMostPatience);
  }
  return is_paused();
}

}  // namespace larch::gtm
