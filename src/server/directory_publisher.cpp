#include "server/directory_publisher.h"

namespace larch::server {
namespace {

// An election is usually over sooner, and its votes would queue behind a packet to every agent.
constexpr Duration kLeaderlessDelay = 500ms;

}  // namespace

void DirectoryPublisher::add(wire::ConnectionId agent) {
  agents_.insert(agent);
  transport_.send(agent, directory_);
}

bool DirectoryPublisher::update(Instant now) {
  if (directory_.term == raft_.term() && directory_.leader == raft_.serving_leader() &&
      directory_.promoted.term == raft_.promotion() && members_ == raft_.membership())
    return false;
  const bool is_urgent = directory_.leader == raft_.self() || directory_.promoted.term != raft_.promotion();
  members_ = raft_.membership();
  directory_.term = raft_.term();
  directory_.leader = raft_.serving_leader();
  directory_.servers.clear();
  directory_.arbiters.clear();
  directory_.promoted = {raft_.promotion()};
  for (const consensus::Member& member : members_.members) {
    if (member.role == consensus::Role::tiebreaker) continue;
    (member.has_store() ? directory_.servers : directory_.arbiters).push_back({member.id, member.address});
  }
  due_ = std::min(due_, directory_.leader || is_urgent ? now : now + kLeaderlessDelay);
  poll(now);
  return true;
}

Instant DirectoryPublisher::poll(Instant now) {
  if (now < due_) return due_;
  for (const wire::ConnectionId agent : agents_) transport_.send(agent, directory_);
  return due_ = kNever;
}

}  // namespace larch::server
