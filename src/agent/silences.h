#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "wire/cluster_messages.h"

namespace larch::agent {

// Which sessions have sent their only agent no ping for a whole lease. A new leader can't tell those from
// sessions whose agent has yet to find it, and would hold time back for them. Its word ends no lease early,
// and a session that it misses only lasts longer.
class Silences {
 public:
  // These two only for a client that has said OnlyAgent.
  void on_open(const wire::Open& open) { opening_[open.nonce] = open.secret; }
  void on_ping(Instant now, const wire::Ping& ping);

  void on_opened(Instant now, const wire::Opened& opened);
  void on_close(SessionId session) { heard_.erase(session); }
  void on_attached(Instant now);
  // Only while attached.
  void poll(Instant now);
  // For an Attach. Of too many, it forgets those that fell silent first.
  std::vector<wire::Credentials> report(Instant now);

 private:
  struct Heard {
    uint64_t secret = 0;
    Instant at;
  };

  void hear(Instant now, const wire::Credentials& session);

  absl::flat_hash_map<uint64_t, uint64_t> opening_;  // The secret of each unanswered Open, by its nonce.
  absl::flat_hash_map<SessionId, Heard> heard_;
  Instant sweep_at_;
};

}  // namespace larch::agent
