#pragma once

#include <chrono>
#include <map>
#include <utility>
#include <vector>

#include "wire/commands.h"

namespace larch::client {

// The timeouts that a block's tries have waited out. Its claim holds nobody back during a wait, so a try that
// waited again would lose again. Hence what earlier tries have waited counts towards the same lock's timeout.
class LockWaits {
 public:
  void shorten(Lock& lock);
  void on_answer(const Lock& shortened, Status status);
  void next_try();
  bool has_last_try_waited() const { return has_last_try_waited_; }  // In vain.
  // Whether this try has waited in vain, as too many did before. That takes a lock that differs each time.
  bool is_hopeless() const;

 private:
  struct Wait {
    std::chrono::milliseconds total{};
    std::chrono::milliseconds uncounted{};  // In this try.
  };

  std::map<std::pair<LockMode, std::vector<Key>>, Wait> waits_;
  std::chrono::milliseconds in_all_{};
  bool has_waited_ = false;
  bool has_last_try_waited_ = false;
  size_t tries_that_waited_ = 0;  // Before this one.
};

}  // namespace larch::client
