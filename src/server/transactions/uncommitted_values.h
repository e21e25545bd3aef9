#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "server/coherence/write_history.h"
#include "state/entry.h"

namespace larch::server {

// What the latest logged writes will do, if they apply. The next claimant starts on that at once, by guesses,
// so that a busy node's turn takes one round trip and no commit. It finds those writes through the history,
// so neither its work nor its doubts spread from one file to the others.
class UncommittedValues {
 public:
  UncommittedValues(const Proposer& proposer, const WriteHistory& history)
      : proposer_(proposer), history_(history) {}

  // Each logged write goes to one of these.
  void on_logged(InputNumber number, state::Input&& input);
  void pass_over(InputNumber input) { last_passed_over_ = input; }
  // Each guess that rests on a failed write fails too, so that chain must be broken.
  // Gives what it would have written.
  std::vector<Span> on_failed(const wire::Reply& reply);
  void forget_applied();
  void on_ended(SessionId session) { turns_.erase(session); }

  // The unapplied sets and kills in those spans, in order. None if it doesn't know all that they will hold.
  std::optional<std::vector<Update>> hand_on(SessionId session, std::vector<Span> spans);

 private:
  struct Write {
    const wire::Request& request() const { return *state::request_in(input); }

    InputNumber number;
    state::Input input;
    bool is_likely = false;  // To apply.
  };
  // What a session was last handed.
  struct Turn {
    std::vector<Span> spans;
    InputNumber began;
  };
  struct Failure {
    std::vector<Span> spans;
    InputNumber logged;  // The last input by then.
  };

  bool was_misled(const Turn& turn) const;

  const Proposer& proposer_;
  const WriteHistory& history_;
  std::deque<Write> writes_;
  InputNumber last_passed_over_;
  absl::flat_hash_map<SessionId, Turn> turns_;
  std::deque<Failure> failures_;  // The latest.
  InputNumber last_forgotten_failure_;
};

}  // namespace larch::server
