#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "wire/escrow.h"

namespace larch::server {

// The latest calls that a leader has logged, of those that keepers may hold. No read that follows a Receipt
// can miss their writes, until the told request has committed.
class LoggedCalls {
 public:
  void add(InputNumber input, wire::CallMark call) {
    calls_.push_back({input, call});
    if (calls_.size() > 2 * wire::kMaxDepositsAhead) calls_.pop_front();
  }
  void remove(wire::CallMark call) {
    std::erase_if(calls_, [&](const Logged& each) { return each.call == call; });
  }
  // A few stay, since a keeper may be later still.
  void forget_through(InputNumber input) {
    while (calls_.size() > kFewest && calls_.front().input <= input) calls_.pop_front();
  }
  bool contains(wire::CallMark call) const { return std::ranges::count(calls_, call, &Logged::call) > 0; }
  std::vector<wire::CallMark> all() const {
    std::vector<wire::CallMark> calls(calls_.size());
    std::ranges::transform(calls_, calls.begin(), &Logged::call);
    return calls;
  }

 private:
  static constexpr size_t kFewest = 8;
  struct Logged {
    InputNumber input;
    wire::CallMark call = 0;
  };

  std::deque<Logged> calls_;
};

}  // namespace larch::server
