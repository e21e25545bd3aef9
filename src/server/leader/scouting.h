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
    state::Errand errand;
    state::Report report;
    Duration effort{};  // What of the time taken was the request's own fault.
  };
  struct OfSteps {
    state::Front front;
    std::string reached;
  };
  // See Warming. A host with threads should share the touches out.
  struct OfKeys {
    SessionId session;
    uint64_t place = 0;
    std::vector<state::Touch> touches;
  };
  using What = std::variant<OfRequest, OfSteps, OfKeys>;

  // The most hurried steps of merges that are unapplied at once: one applies while the next commits. Each
  // more would lengthen every other session's wait by a step.
  static constexpr size_t kSteps = 3;

  Term term;
  What what;
  Duration took{};  // Of run(), as the host timed it.

  void run(const state::Machine& machine) {
    if (auto* steps = std::get_if<OfSteps>(&what)) {
      steps->reached = machine.scout(steps->front.unread, kSteps);
    } else if (const auto* keys = std::get_if<OfKeys>(&what)) {
      for (const state::Touch& touch : keys->touches) machine.warm(touch);
    } else {
      auto& request = std::get<OfRequest>(what);
      request.report = machine.scout(request.errand, kSteps);
    }
  }
};

}  // namespace larch::server
