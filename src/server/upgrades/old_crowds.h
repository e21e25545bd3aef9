#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "server/transactions/claims.h"

namespace larch::server {

// Only for M processes of 0.10.0, which know no berths. Those that hear that a lock is taken ask for the lock
// itself, and each then holds it for trips. So that answer is kept here for as long as the claim's
// `patience` lasts, and the claim is made again once the name may have been freed. Only the table can find a
// deadlock, or hand on a name that is never free, so now and then one *head* gets its answer.
class OldCrowds {
 public:
  using Pass = std::function<void(Claims::Turn&&)>;

  OldCrowds(LockHistory& history, Pass answer, Pass submit)
      : history_(history), answer_(std::move(answer)), submit_(std::move(submit)) {}

  void on_turn(Instant now, InputNumber applied, Claims::Turn&& turn);  // For all that Claims gives.
  void on_ended(SessionId session) { timeouts_.erase(session); }
  Instant poll(Instant now);

 private:
  struct Timeout {
    wire::ReadsId claim;
    Instant end;
  };
  struct Crowd {
    std::deque<std::pair<Instant, Claims::Turn>> waiting;  // Each until then.
    InputNumber taken_as_of;
    Instant next_head;
    Duration between_heads{};  // It doubles, so that they come more slowly than any holders leave.
  };

  void answer(Claims::Turn&& turn);
  void look_at(Instant now, const Key& name, Crowd& crowd);

  LockHistory& history_;
  const Pass answer_;
  const Pass submit_;
  absl::flat_hash_map<SessionId, Timeout> timeouts_;
  std::map<Key, Crowd> crowds_;
  Instant next_look_;
};

}  // namespace larch::server
