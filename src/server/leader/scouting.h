#pragma once

#include <variant>

#include "state/machine.h"

namespace larch::server {

// A store steps over deleted keys one by one, and each replica has different ones, so the state machine can't
// limit that work. Instead the leader logs nothing that steps through a range until another thread has gone
// that way, and shown its store where to jump. That also tells how heavy a short request is.
struct Scouting {
  struct OfRequest {
    SessionId session;
    state::Errand errand;  // It borrows the request's command.
    state::Report report;
    Duration effort{};  // What of the time taken was the request's own fault.
  };
  struct OfSteps {
    state::Front front;
    std::string reached;
  };
  // Only the touches, of the request that LargeWrites has given this number.
  struct OfKeys {
    uint64_t serial = 0;
  };
  using What = std::variant<OfRequest, OfSteps, OfKeys>;

  // The most hurried steps of merges that are unapplied at once: one applies while the next commits. Each
  // more would lengthen every other session's wait by a step.
  static constexpr size_t kSteps = 3;

  Term term;
  What what;
  std::vector<state::Touch>
      touches;      // See Warming. They come first, and a host with threads shares them out.
  Duration took{};  // Of run(), as the host timed it.

  void run(const state::Machine& machine) {
    if (auto* steps = std::get_if<OfSteps>(&what)) {
      steps->reached = machine.scout(steps->front.unread, kSteps);
    } else if (auto* request = std::get_if<OfRequest>(&what)) {
      request->report = machine.scout(request->errand, kSteps);
    }
  }
};

}  // namespace larch::server
