#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/leader/reply_budget.h"
#include "state/machine.h"

namespace larch::server {

// The open sessions as of the last applied entry, copied so that reads can be checked without the applier.
class AppliedSessions {
 public:
  void reset(const std::vector<state::OpenSession>& open) {
    *this = {};
    add(open);
  }
  void update(const state::Outcome& outcome) {
    add(outcome.opened);
    replies_.update(outcome);
    for (const state::Outgoing& outgoing : outcome.outgoing) {
      const auto* reply = std::get_if<wire::Reply>(&outgoing.message);
      if (reply == nullptr || !state::uses_number(*reply)) continue;
      if (const auto found = open_.find(reply->session); found != open_.end())
        found->second.used = reply->number;
    }
    for (const SessionId session : outcome.doomed) open_.erase(session);
    for (const SessionId session : outcome.ended) open_.erase(session);
  }
  bool admits(const wire::Credentials& session) const {
    const auto found = open_.find(session.id);
    return found != open_.end() && found->second.secret.accepts(session.secret);
  }
  bool may_outlast_lease(SessionId session) const {
    const auto found = open_.find(session);
    return found != open_.end() && found->second.wants_reprieves;
  }
  bool contains(SessionId session) const { return open_.contains(session); }
  // False for one that an unapplied entry may open, and after a reset for those newer than every open one.
  bool has_ended(SessionId session) const { return session <= newest_ && !contains(session); }
  RequestNumber used_by(SessionId session) const {
    const auto found = open_.find(session);
    return found == open_.end() ? RequestNumber{} : found->second.used;
  }
  state::ClientHash client_of(SessionId session) const {
    const auto found = open_.find(session);
    return found == open_.end() ? 0 : found->second.client;
  }
  const ReplyBudget& replies() const { return replies_; }

 private:
  void add(const std::vector<state::OpenSession>& opened) {
    for (const state::OpenSession& session : opened) {
      open_[session.id] = session;
      newest_ = std::max(newest_, session.id);
    }
  }

  absl::flat_hash_map<SessionId, state::OpenSession> open_;
  SessionId newest_;
  ReplyBudget replies_;
};

}  // namespace larch::server
