#include "sim/timeline.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>

namespace larch::sim {
namespace {

constexpr uint64_t kMaxTasks = 50'000'000;

}  // namespace

Duration Random::spread(Duration least, Duration most) {
  const auto doublings = std::bit_width(static_cast<uint64_t>(most / least));
  const Duration low = least * (int64_t{1} << below(doublings));
  return between(low, std::min(2 * low, most));
}

void Timeline::at(Time when, Task task) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  slots_[free_slots_.back()] = std::move(task);
  heap_.push_back({std::max(when, now_), ++scheduled_, free_slots_.back()});
  free_slots_.pop_back();
  std::push_heap(heap_.begin(), heap_.end());
}

bool Timeline::run_until(const std::function<bool()>& done, Duration limit) {
  const Time end = now_ + limit;
  while (failure_.empty()) {
    if (done()) return true;
    if (heap_.empty() || heap_.front().when > end) {
      now_ = end;
      break;
    }
    std::pop_heap(heap_.begin(), heap_.end());
    const Due due = heap_.back();
    heap_.pop_back();
    now_ = due.when;
    const Task task = std::move(slots_[due.slot]);
    free_slots_.push_back(due.slot);
    task();
    if (scheduled_ > kMaxTasks) fail("something spins without waiting");
  }
  return false;
}

void Timeline::run_for(Duration span) {
  run_until([] { return false; }, span);
}

void Timeline::tally(std::string_view what, uint64_t count) {
  auto found = tallies_.find(what);
  if (found == tallies_.end()) found = tallies_.emplace(what, 0).first;
  found->second += count;
}

void Timeline::absorb(std::string_view bytes) {
  fingerprint_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), fingerprint_ + now_.count());
}

std::string Timeline::stamped(const std::string& text) const {
  return fmt::format("{:.6f} s: {}", seconds_in(now_), text);
}

}  // namespace larch::sim
