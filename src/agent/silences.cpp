#include "agent/silences.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace larch::agent {
namespace {

constexpr size_t kMostSessions = 1 << 18;  // More than a cluster holds.
// Under one leader, a lease has ended by then.
constexpr Duration kMemory = 2 * kSessionLease;

}  // namespace

void Silences::on_opened(Instant now, const wire::Opened& opened) {
  const auto open = opening_.extract(opened.nonce);
  if (open && opened.status == Status::ok) hear(now, {opened.session, open.mapped()});
}

void Silences::on_ping(Instant now, const wire::Ping& ping) {
  for (const wire::Credentials& session : ping.sessions) hear(now, session);
}

void Silences::hear(Instant now, const wire::Credentials& session) {
  if (heard_.size() < kMostSessions || heard_.contains(session.id))
    heard_[session.id] = {session.secret, now};
}

void Silences::on_attached(Instant now) {
  opening_.clear();
  sweep_at_ = now + kMemory;
}

void Silences::poll(Instant now) {
  if (now < sweep_at_) return;
  sweep_at_ = now + kMemory;
  absl::erase_if(heard_, [now](const auto& each) { return now - each.second.at >= kMemory; });
}

std::vector<wire::Credentials> Silences::report(Instant now) {
  std::vector<std::pair<Instant, SessionId>> silent;
  for (const auto& [session, heard] : heard_) {
    if (now - heard.at >= kSessionLease) silent.emplace_back(heard.at, session);
  }
  std::ranges::sort(silent, std::greater<>());
  std::vector<wire::Credentials> sessions;
  for (const auto& [at, session] : silent) {
    if (sessions.size() < wire::kMaxSilentSessions) {
      sessions.push_back({session, heard_.at(session).secret});
    } else {
      heard_.erase(session);
    }
  }
  return sessions;
}

}  // namespace larch::agent
