#pragma once

#include <map>
#include <utility>

#include "wire/turn_messages.h"

namespace larch::agent {

// The spans about which this agent has asked the leader for tips. No two overlap.
class Watches {
 public:
  void add(const Span& span);                        // It joins and renews those that it overlaps.
  void on_written(std::span<const Update> updates);  // By one request.
  bool covers(const std::string& key) { return around(key) != watches_.end(); }
  // True if a guess about that key is as good as a lease, which the next writer would have to recall.
  bool on_guess(const Key& key);
  wire::Watch take_unsent() { return std::exchange(unsent_, {}); }

 private:
  struct Watch {
    std::string end;
    int requests_left = wire::Watch::kRequests;
    int guesses = 0;  // Since it was last written.
    uint64_t last_request = 0;
  };
  using Map = std::map<std::string, Watch>;

  Map::iterator around(const std::string& key);
  Map::iterator first_ending_after(const std::string& key);

  Map watches_;
  wire::Watch unsent_;
  uint64_t requests_ = 0;
};

}  // namespace larch::agent
