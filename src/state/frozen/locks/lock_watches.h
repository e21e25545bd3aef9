#pragma once

#include <map>
#include <memory>
#include <string_view>

#include "state/frozen/locks/lock_index.h"

namespace larch::state::old {

// A hold in a wait's way, or an earlier wait that it yields to. Just one is set.
struct Obstacle {
  Hold* hold = nullptr;
  Wait* ahead = nullptr;
};

// Each wait either watches one obstacle, or is woken and must be looked at again. Waits that are held up in
// the same way form a herd, which goes on to its next obstacle in one move, however large it is.
//
// Who watches what differs after a restart, so no answer may depend on it.
class Watches {
 public:
  explicit Watches(const LockIndex& index) : index_(index) {}

  // For a new wait, or the first woken one, which takes its herd along if they are all held up too.
  void watch(Wait& wait, Obstacle obstacle);
  void wake(Wait& wait);
  void wake_all(Watchers& watchers);
  void forget(Wait& wait);
  Wait* first_woken() const;

 private:
  std::unique_ptr<Herd> take_woken(const Herd& herd);
  void put_woken(std::unique_ptr<Herd> herd);
  void wake_those_that_pass(Herd& herd, Obstacle obstacle);
  void join(std::unique_ptr<Herd> herd, Obstacle obstacle);

  const LockIndex& index_;
  std::map<Ticket, std::unique_ptr<Herd>> woken_;  // By the first ticket of each.
};

}  // namespace larch::state::old
