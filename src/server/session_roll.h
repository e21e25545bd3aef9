#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/reply_budget.h"
#include "state/machine.h"

namespace larch::server {

// The open sessions as of the last applied entry, copied so that reads can be checked without the applier.
class SessionRoll {
 public:
  void reset(const std::vector<wire::Credentials>& open) {
    *this = {};
    add(open);
  }
  void update(const state::Outcome& outcome) {
    add(outcome.opened);
    replies_.update(outcome);
    for (const SessionId session : outcome.ended) secrets_.erase(session);
  }
  bool admits(const wire::Credentials& session) const {
    const auto found = secrets_.find(session.id);
    return found != secrets_.end() && found->second == session.secret;
  }
  bool contains(SessionId session) const { return secrets_.contains(session); }
  // False for one that an unapplied entry may open, and after a reset for those newer than every open one.
  bool has_ended(SessionId session) const { return session <= newest_ && !contains(session); }
  const ReplyBudget& replies() const { return replies_; }

 private:
  void add(const std::vector<wire::Credentials>& opened) {
    for (const wire::Credentials& session : opened) {
      secrets_[session.id] = session.secret;
      newest_ = std::max(newest_, session.id);
    }
  }

  absl::flat_hash_map<SessionId, uint64_t> secrets_;
  SessionId newest_;
  ReplyBudget replies_;
};

}  // namespace larch::server
