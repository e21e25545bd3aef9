#include "server/relay/agent_router.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/log.h"
#include "server/peers.h"

namespace larch::server {
namespace {

constexpr Duration kPeriod = 200ms;
constexpr Duration kFollowerSilence = 60ms;  // One with a slow disk still answers within a heartbeat.
constexpr Duration kRest = 10s;
constexpr double kStrainToBeLate = 0.7;
constexpr Duration kLongestMove = 1s;
// Each agent that moves has to check its cache again, so only one in so many moves in a period.
constexpr size_t kStepsToMoveAll = 10;

}  // namespace

bool AgentRouter::is_short_of_packets() const {
  return parts_.outbox.budget() != 0 &&
         2 * parts_.attachments.relayed_count() >= std::max<size_t>(parts_.attachments.size(), 1);
}

void AgentRouter::on_attached(Path path) {
  forget(path.connection);
  if (const wire::Peer* follower = path.channel ? parts_.outbox.peer(path.connection) : nullptr)
    awaited_.erase(server_named(follower->name));
}

bool AgentRouter::is_fit(ServerId server) const {
  const consensus::Member* own = parts_.raft.membership().find(parts_.raft.self());
  const consensus::Member* other = parts_.raft.membership().find(server);
  return own != nullptr && other != nullptr && other != own && other->has_store() &&
         other->site == own->site && !resting_.contains(server);
}

void AgentRouter::poll(Instant now) {
  ++turns_;
  // What the outbox held when this server paused has only now left, however long ago Raft sent it.
  if (now >= std::exchange(polled_at_, now) + kFollowerSilence) judges_from_ = now + kFollowerSilence;
  // Under strain a follower may only seem late, and to move its agents would make all later still.
  if (!sent_away_.empty() && now >= judges_from_ && parts_.outbox.strain() < kStrainToBeLate) {
    for (const ServerId follower : parts_.raft.silent_followers(kFollowerSilence))
      call_back_from(now, follower);
  }
  if (now >= period_start_ + kPeriod) end_period(now);
}

// Its agents would take a second to notice by themselves.
void AgentRouter::call_back_from(Instant now, ServerId follower) {
  parts_.counters.rescues += std::erase_if(sent_away_, [&](const auto& agent) {
    if (agent.second == follower)
      parts_.outbox.send(now, agent.first, wire::Reroute{parts_.raft.self()}, wire::Patience::spread);
    return agent.second == follower;
  });
}

void AgentRouter::measure(Instant now) {
  const wire::Outbox& outbox = parts_.outbox;
  const double seconds = seconds_in(now - std::exchange(period_start_, now));
  const auto packets = static_cast<double>(outbox.packets() - std::exchange(packets_, outbox.packets()));
  const double turns = std::exchange(turns_, 0);
  if (outbox.budget() != 0) packet_gauge_.add({packets / seconds / outbox.budget(), packets / turns});
}

void AgentRouter::end_period(Instant now) {
  measure(now);
  std::erase_if(resting_, [&](const auto& server) { return server.second <= now; });
  // Each try at a follower that can't reach us stalls the agents that make it.
  std::erase_if(awaited_, [&](const auto& server) {
    if (now < server.second + kLongestMove) return false;
    resting_[server.first] = now + kRest;
    return true;
  });

  for (const auto& [server, is_starved] : is_starved_) {
    if (is_starved) call_back_from(now, server);
  }

  const std::vector<ServerId> followers = followers_that_keep_up(now);
  const size_t agents = parts_.attachments.size();
  LARCH_CHECK(parts_.attachments.relayed_count() <= agents);
  const size_t direct = agents - parts_.attachments.relayed_count();
  const size_t step = agents / kStepsToMoveAll + 1;
  // Under an even share, since it also carries the log. But the followers' links are no wider.
  size_t fewest = std::max<size_t>(agents / (1 + followers.size() * followers.size()), 1);
  if (const uint32_t forced = parts_.options.forced_relay_percent; forced > 0) {
    fewest = agents - agents * std::min(forced, 100U) / 100;
  } else if (!packet_gauge_.is_busy()) {
    if (periods_of_calling_back_ == 0) return;
    const size_t room = packet_gauge_.room_for(direct, step);
    // Those that are left by then can't reach us.
    if (room == step) --periods_of_calling_back_;
    return call_back(room);
  }
  if (direct > fewest && !followers.empty()) send_away(now, std::min(step, direct - fewest), followers);
}

void AgentRouter::call_back(size_t count) {
  for (const AttachmentId agent : choose(/*relayed=*/true, count))
    parts_.attachments.send(agent, wire::Reroute{parts_.raft.self()});
}

// An agent that can't reach that server stays where it is.
void AgentRouter::send_away(Instant now, size_t count, const std::vector<ServerId>& followers) {
  if (std::exchange(periods_of_calling_back_, 2 * kStepsToMoveAll) == 0)
    log::info("this server is near its limit: sending agents to the others");
  for (const AttachmentId agent : choose(/*relayed=*/false, count)) {
    const ServerId server = followers[++turn_ % followers.size()];
    parts_.attachments.send(agent, wire::Reroute{server});
    sent_away_[parts_.attachments.path(agent).connection] = server;
    awaited_.try_emplace(server, now);
  }
}

std::vector<ServerId> AgentRouter::followers_that_keep_up(Instant now) {
  const Index expected = std::exchange(committed_, parts_.raft.commit_index());
  std::vector<ServerId> followers;
  for (const consensus::Report::Peer& peer : parts_.raft.report(now).members) {
    if (is_fit(peer.member.id) && peer.match && peer.match >= expected) followers.push_back(peer.member.id);
  }
  for (const ServerId silent : parts_.raft.silent_followers(kFollowerSilence)) std::erase(followers, silent);
  // It looks sound between its stalls, so its agents would be sent and called back again and again.
  std::erase_if(followers, [&](ServerId each) { return is_starved_[each]; });
  return followers;
}

std::vector<AttachmentId> AgentRouter::choose(bool relayed, size_t count) {
  std::vector<AttachmentId> agents = parts_.attachments.all();
  std::erase_if(agents, [&](AttachmentId agent) { return parts_.attachments.relayed(agent) != relayed; });
  std::vector<AttachmentId> chosen(std::min(count, agents.size()));
  for (AttachmentId& agent : chosen) agent = agents[++moves_ % agents.size()];
  return chosen;
}

}  // namespace larch::server
