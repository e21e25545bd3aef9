#include "server/rights/peer_roles.h"

#include "base/planted.h"

namespace larch::server {

bool has_a_say(std::optional<consensus::Role> role) {
  return role && (role != consensus::Role::tiebreaker || planted(Bug::obey_the_tiebreaker));
}

bool may_send(std::optional<consensus::Role> role, const wire::Message& message) {
  // By these it may turn out to be a member, so each is judged as it is read.
  if (std::holds_alternative<wire::RaftFrame>(message) || std::holds_alternative<wire::PeerHello>(message))
    return true;
  const auto* call = std::get_if<wire::AdminCall>(&message);
  if (call == nullptr) return has_a_say(role);
  if (call->verb == "log_read" || call->verb.starts_with("files_")) return role && has_store(*role);
  return role && (call->verb == "status" || call->verb == "record");
}

bool may_send(consensus::Role role, const consensus::Message& message) {
  return has_a_say(role) || std::holds_alternative<consensus::AppendReply>(message.body) ||
         std::holds_alternative<consensus::VoteReply>(message.body);
}

}  // namespace larch::server
