#pragma once

#include <deque>
#include <optional>
#include <string>

namespace larch::client {

// Gets a session's label to the cluster at no round trip of its own. Each request applies under the label
// that the session had when the call was made: the first after a change brings it. An idle session's pings
// do. Calls are named by their serials.
class Labels {
 public:
  const std::string& current() const { return current_; }
  // For the calls after `last`. None before `first_queued` is left to send.
  void set(std::string label, uint64_t last, uint64_t first_queued);
  bool has_changed_since(uint64_t call) const { return !unsent_.empty() && unsent_.back().after >= call; }

  // Once for each request, in order.
  std::optional<std::string> take_for_request(uint64_t call);
  // Once for each ping while no call is queued.
  std::optional<std::string> take_for_ping();

 private:
  struct Change {
    uint64_t after = 0;
    std::string label;
  };

  std::string current_;
  std::deque<Change> unsent_;
  std::optional<uint64_t> pings_;  // Since the last change, if there was one.
};

}  // namespace larch::client
