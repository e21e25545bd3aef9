#include "server/relay/agent_router.h"

#include <algorithm>
#include <utility>

#include "base/log.h"

namespace larch::server {
namespace {

constexpr Duration kPeriod = 200ms;
constexpr Duration kFollowerSilence = 60ms;  // One with a slow disk still answers within a heartbeat.
// Each agent that moves has to check its cache again, so only one in so many moves in a period.
constexpr size_t kStepsToMoveAll = 10;

}  // namespace

bool AgentRouter::is_short_of_packets() const {
  return outbox_.budget() != 0 &&
         2 * attachments_.relayed_count() >= std::max<size_t>(attachments_.size(), 1);
}

void AgentRouter::poll(Instant now) {
  ++turns_;
  // What the outbox held when this server paused has only now left, however long ago Raft sent it.
  if (now >= std::exchange(polled_at_, now) + kFollowerSilence) judges_from_ = now + kFollowerSilence;
  if (!sent_away_.empty() && now >= judges_from_) {
    for (const ServerId follower : raft_.silent_followers(kFollowerSilence)) call_back_from(now, follower);
  }
  if (outbox_.budget() != 0 && now >= period_start_ + kPeriod) end_period(now);
}

// Its agents would take a second to notice by themselves.
void AgentRouter::call_back_from(Instant now, ServerId follower) {
  counters_.rescues += std::erase_if(sent_away_, [&](const auto& agent) {
    if (agent.second == follower)
      outbox_.send(now, agent.first, wire::Reroute{raft_.self()}, wire::Patience::spread);
    return agent.second == follower;
  });
}

void AgentRouter::end_period(Instant now) {
  const auto packets = static_cast<double>(outbox_.packets() - std::exchange(packets_, outbox_.packets()));
  const double seconds = seconds_in(now - std::exchange(period_start_, now));
  gauge_.add({packets / seconds / outbox_.budget(), packets / std::exchange(turns_, 0)});
  const std::vector<ServerId> followers = followers_that_keep_up(now);
  const size_t step = attachments_.size() / kStepsToMoveAll + 1;
  const size_t direct = attachments_.size() - attachments_.relayed_count();
  move(/*relayed=*/true, gauge_.room_for(direct, step), {raft_.self()});
  if (!gauge_.is_busy() || followers.empty()) return;

  // Under an even share, since it also carries the log. But the followers' links are no wider.
  const size_t fewest = std::max<size_t>(attachments_.size() / (1 + followers.size() * followers.size()), 1);
  if (direct <= fewest) return;
  if (direct == attachments_.size()) log::info("near the packet budget: sending agents through followers");
  move(/*relayed=*/false, std::min(step, direct - fewest), followers);
}

std::vector<ServerId> AgentRouter::followers_that_keep_up(Instant now) {
  const Index expected = std::exchange(committed_, raft_.commit_index());
  std::vector<ServerId> followers;
  const consensus::Member* own = raft_.membership().find(raft_.self());
  for (const consensus::Report::Peer& peer : raft_.report(now).members) {
    // A detour through another site would cost each call that link twice.
    if (!peer.member.has_store() || (own != nullptr && peer.member.site != own->site)) continue;
    if (peer.member.id != raft_.self() && peer.match && peer.match >= expected)
      followers.push_back(peer.member.id);
  }
  for (const ServerId silent : raft_.silent_followers(kFollowerSilence)) std::erase(followers, silent);
  return followers;
}

// An agent that can't reach that server stays where it is.
void AgentRouter::move(bool relayed, size_t count, const std::vector<ServerId>& through) {
  std::vector<AttachmentId> agents = attachments_.all();
  std::erase_if(agents, [&](AttachmentId agent) { return attachments_.relayed(agent) != relayed; });
  for (count = std::min(count, agents.size()); count > 0; --count) {
    ++moves_;
    const AttachmentId agent = agents[moves_ % agents.size()];
    const ServerId server = through[moves_ % through.size()];
    attachments_.send(agent, wire::Reroute{server});
    if (!relayed) sent_away_[attachments_.path(agent).connection] = server;
  }
}

}  // namespace larch::server
