#include "daemon/warmers.h"

#include "base/check.h"

namespace larch::server {
namespace {

// Touches that find their keys in memory cost less than a turn does, so one turn makes many.
constexpr Duration kTurn = 100us;

}  // namespace

Warmers::Warmers()
    : threads_({.name = "warmer", .threads = kThreads, .batch = 1, .niceness = 3}, [this](auto& lists) {
        List& list = *lists.front();
        if (list.on_done) return take_turn(lists.front());
        for (size_t next = list.begun++; next < list.size; next = list.begun++) list.make(list.touches[next]);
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
  // Before the touch, which may wait for the disk.
  if (next + 1 < list->size) threads_.submit(list);
  for (const Instant end = BootClock::now() + kTurn; next < list->size; next = list->begun++) {
    list->make(list->touches[next]);
    if (++list->ended == list->size) return list->on_done(std::move(list->touches));
    if (BootClock::now() >= end) return;
  }
}

}  // namespace larch::server
