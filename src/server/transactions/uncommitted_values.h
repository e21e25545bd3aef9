#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "server/leader/submission.h"

namespace larch::server {

// What the latest logged writes will do, if they apply. The next claimant starts on that at once, by guesses,
// so that a busy node's turn takes one round trip and no commit.
class UncommittedValues {
 public:
  explicit UncommittedValues(const Proposer& proposer) : proposer_(proposer) {}

  // Each logged write goes to one of these.
  void on_logged(InputNumber input, const Submission& submission);
  void pass_over(InputNumber input) { last_passed_over_ = input; }
  // Each guess that rests on a failed write fails too, so that chain must be broken.
  // Says whether it was such a write.
  bool on_failed(const wire::Reply& reply);
  void forget_applied();
  void on_ended(SessionId session) { failures_at_turn_.erase(session); }

  // The unapplied sets and kills in those spans, in order. None if it doesn't know all that they will hold.
  std::optional<std::vector<Update>> hand_on(SessionId session, const std::vector<Span>& spans);

 private:
  struct Write {
    InputNumber input;
    SessionId session;
    RequestNumber number;
    std::vector<Span> unknown;
    std::vector<std::pair<Span, Update>> updates;
  };

  const Proposer& proposer_;
  std::deque<Write> writes_;
  size_t size_ = 0;  // Of their spans and updates.
  InputNumber last_passed_over_;
  uint64_t failures_ = 0;
  absl::flat_hash_map<SessionId, uint64_t> failures_at_turn_;
};

}  // namespace larch::server
