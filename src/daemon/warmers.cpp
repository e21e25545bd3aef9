#include "daemon/warmers.h"

#include <utility>

#include "base/check.h"

namespace larch::server {
namespace {

// Touches that find their keys in memory cost less than a turn does, so one turn makes many.
constexpr Duration kTurn = 100us;
constexpr size_t kMostForOneThread = 32;

}  // namespace

Warmers::Warmers()
    : threads_({.name = "warmer", .threads = kThreads, .batch = 1, .niceness = 3}, [this](auto& lists) {
        List& list = *lists.front();
        if (list.on_done) return take_turn(lists.front());
        for (size_t next = list.begun++; next < list.size; next = list.begun++)
          list.make(list.touches[next], next);
      }) {}

void Warmers::warm_in_turns(Touches touches, Make make, std::function<void(Touches&&)> on_done) {
  LARCH_CHECK(!touches.empty() && on_done);
  threads_.submit(std::make_shared<List>(std::move(touches), std::move(make), std::move(on_done)));
}

void Warmers::warm_in_order(Touches touches, Make make) {
  const auto list = std::make_shared<List>(std::move(touches), std::move(make));
  threads_.submit_all(std::vector(std::min(list->size, kThreads), list));
}

void Warmers::take_turn(const std::shared_ptr<List>& list) {
  size_t next = list->begun++;
  // Before the touch, which may wait for the disk. But a wake-up costs more than a few touches in memory.
  const bool has_helper =
      next + 1 < list->size && (next + kMostForOneThread < list->size || list->is_slow || last_was_slow_);
  if (has_helper) threads_.submit(list);
  Instant now = BootClock::now();
  for (const Instant end = now + kTurn; next < list->size; next = list->begun++) {
    list->make(list->touches[next], next);
    const Instant began = std::exchange(now, BootClock::now());
    if (now - began >= kTurn) list->is_slow = true;
    if (++list->ended == list->size) {
      last_was_slow_ = list->is_slow.load();
      return list->on_done(std::move(list->touches));
    }
    if (now >= end) return has_helper ? void() : threads_.submit(list);
  }
}

}  // namespace larch::server
