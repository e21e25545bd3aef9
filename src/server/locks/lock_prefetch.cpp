#include "server/locks/lock_prefetch.h"

#include <algorithm>

namespace larch::server {
namespace {

const std::string* name_to_queue_for(const Command& command) {
  const auto* lock = std::get_if<Lock>(&command);
  if (lock == nullptr || lock->mode != LockMode::exclusive || lock->names.empty()) return nullptr;
  const std::string& name = lock->names.front().bytes;
  return name.size() <= kMaxKeyBytes ? &name : nullptr;
}

bool frees(const Command& command, const std::string& name) {
  const auto* unlock = std::get_if<Unlock>(&command);
  if (unlock == nullptr) return frees_locks(command);
  return std::any_of(unlock->names.begin(), unlock->names.end(),
                     [&](const Key& each) { return each.bytes == name; });
}

}  // namespace

bool LockPrefetch::would_wait(const wire::Request& request) const {
  const std::string* name = name_to_queue_for(request.command);
  if (name == nullptr || std::get<Lock>(request.command).timeout == 0ms) return false;
  const auto line = lines_.find(*name);
  return line != lines_.end() && line->second.front() != request.session.id;
}

bool LockPrefetch::is_first(SessionId session) const {
  const auto member = members_.find(session);
  return member != members_.end() && lines_.at(member->second.name).front() == session;
}

void LockPrefetch::on_request(const wire::Request& request) {
  const SessionId session = request.session.id;
  const auto member = members_.find(session);
  if (const std::string* name = name_to_queue_for(request.command)) {
    if (member != members_.end() && member->second.name == *name) return;
    leave(session);
    std::list<SessionId>& line = lines_[*name];
    members_[session] = {*name, line.insert(line.end(), session), request.number};
  } else if (member != members_.end() && frees(request.command, member->second.name)) {
    // No range is leased while a write to it is unapplied, as one that is pipelined with its unlock may be.
    if (request.confirmed + 1 == request.number) return leave(session);
    member->second.leaves_with = request.number;
  }
}

void LockPrefetch::on_reply(const wire::Reply& reply) {
  const auto found = members_.find(reply.session);
  // After a Receipt, a client moves on before its Reply is due.
  if (found == members_.end() || reply.number < found->second.joined_with) return;
  Member& member = found->second;
  const bool refused = !std::exchange(member.answered, true) && !reply.result.ok();
  if (refused || (member.leaves_with && reply.number >= member.leaves_with)) return leave(reply.session);
  let_go(member);
}

void LockPrefetch::leave(SessionId session) {
  auto left = members_.extract(session);
  if (!left) return;
  let_go(left.mapped());
  const auto line = lines_.find(left.mapped().name);
  line->second.erase(left.mapped().place);
  if (line->second.empty()) {
    lines_.erase(line);
  } else {
    let_go(members_.at(line->second.front()));
  }
}

bool LockPrefetch::keeps(const wire::Reads& reads) const {
  if (!wire::is_for_lock(reads)) return false;
  const auto member = members_.find(reads.session.id);
  return member != members_.end() && !member->second.answered && !member->second.fetch &&
         lines_.at(member->second.name).front() != reads.session.id;
}

void LockPrefetch::keep(Fetch fetch) {
  Member& member = members_.at(fetch.reads.session.id);
  member.fetch = std::move(fetch);
}

void LockPrefetch::let_go(Member& member) {
  if (member.fetch) due_.push_back(std::move(*member.fetch));
  member.fetch.reset();
}

}  // namespace larch::server
