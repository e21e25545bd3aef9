#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

namespace larch::client {

// Gets a session's label to the cluster at no round trip of its own. Each request applies under the label
// that the session had when the call was made: the first after a change brings it. An idle session's pings
// do. Calls are named by their serials.
class Labels {
 public:
  // For the calls after `last`. None before `first_queued` is left.
  void set(std::string label, uint64_t last, uint64_t first_queued);
  const std::string& of(uint64_t call) const;
  bool has_changed_since(uint64_t call) const { return !changes_.empty() && changes_.back().after >= call; }

  // Once for each request, in order.
  std::optional<std::string> take_for_request(uint64_t call);
  // Once for each ping while no call is queued.
  std::optional<std::string> take_for_ping();

 private:
  struct Change {
    uint64_t after = 0;
    std::string label;
  };

  std::deque<Change> changes_;
  std::optional<std::string> told_ =
      "";               // What the cluster has after the last request, unless a ping may differ.
  uint64_t pings_ = 0;  // Since the last change.
};

}  // namespace larch::client
