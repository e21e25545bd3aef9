#include "server/relay/agent_router.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "server/admin/pace_meter.h"

namespace larch::server {
namespace {

constexpr Duration kPeriod = 200ms;
constexpr Duration kFollowerSilence = 60ms;  // One with a slow disk still answers within a heartbeat.
constexpr Duration kProbePeriod = 8ms;
constexpr double kStrainToBeLate = 0.7;
constexpr Duration kLongestMove = 1s;
// Each agent that moves has to check its cache again, so only one in so many moves in a period.
constexpr size_t kStepsToMoveAll = 10;

}  // namespace

bool AgentRouter::is_short_of_packets() const {
  return parts_.outbox.budget() != 0 &&
         2 * parts_.attachments.relayed_count() >= std::max<size_t>(parts_.attachments.size(), 1);
}

bool AgentRouter::appoints(ServerId server) const { return periods_to_dismiss_ > 0 && is_fit(server); }

// Every write waits for every steward, so none is at another site.
bool AgentRouter::is_fit(ServerId server) const {
  const consensus::Member* own = parts_.raft.membership().find(parts_.raft.self());
  const consensus::Member* other = parts_.raft.membership().find(server);
  return own != nullptr && other != nullptr && other != own && other->has_store() &&
         other->site == own->site && !resting_.contains(server);
}

Instant AgentRouter::poll(Instant now) {
  ++turns_;
  // What the outbox held when this server paused has only now left, however long ago Raft sent it.
  if (now >= std::exchange(polled_at_, now) + kFollowerSilence) judges_from_ = now + kFollowerSilence;
  if (!sent_away_.empty() && now >= judges_from_) {
    for (const ServerId follower : parts_.raft.silent_followers(kFollowerSilence)) {
      // Under strain it may only be late, and to move its agents would make all later still.
      if (std::max(standing_of(follower).strain, parts_.outbox.strain()) < kStrainToBeLate)
        call_back_from(now, follower);
    }
  }
  if (now >= period_start_ + kPeriod) end_period(now);
  return watch_stewards(now);
}

// A steward's connection can fail alone, while Raft's goes on.
Instant AgentRouter::watch_stewards(Instant now) {
  Instant wake = kNever;
  parts_.stewards.for_each([&](const Stewards::Standing& steward) {
    if (steward.wards == 0) return;
    const Instant due = steward.owes_since == kNever
                            ? kNever
                            : std::max(steward.owes_since + parts_.options.steward_silence, judges_from_);
    const bool is_late = now >= due || steward.lags;
    if (!is_late && appoints(steward.server)) {
      wake = std::min({wake, due, probe(now, steward.owes_since)});
      return;
    }
    if (is_late) dismiss(now, steward.server);
    call_back_from(now, steward.server);
    dismissed_.push_back(steward.connection);
    wake = now;
  });
  return wake;
}

void AgentRouter::dismiss(Instant now, ServerId steward) {
  log::warning("server {} keeps writes waiting: calling its agents back", steward.value);
  resting_[steward] = now + parts_.options.steward_rest;
  ++parts_.counters.stewards_dismissed;
}

// Raft shows who is silent only while it has something to send, and a silent steward stops every write.
Instant AgentRouter::probe(Instant now, Instant owed_since) {
  if (owed_since == kNever) return kNever;
  const Instant due = std::max(owed_since + kProbePeriod, next_probe_);
  if (now < due) return due;
  next_probe_ = now + kProbePeriod;
  parts_.proposer.want_entry();
  return now;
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

  const Counters before = std::exchange(counted_, parts_.counters);
  const auto rate = [&](uint64_t Counters::*counter) {
    return static_cast<double>(counted_.*counter - before.*counter) / seconds;
  };
  strain_gauge_.add({outbox.strain(), rate(&Counters::requests),
                     rate(&Counters::reads) + rate(&Counters::reads_by_stewards),
                     rate(&Counters::recalls) + rate(&Counters::recalls_by_stewards)});
}

void AgentRouter::end_period(Instant now) {
  measure(now);
  std::erase_if(resting_, [&](const auto& server) { return server.second <= now; });
  // Each try at a follower that can't reach us stalls the agents that make it.
  std::erase_if(awaited_, [&](const auto& server) {
    if (standing_of(server.first).wards > 0) return true;
    if (now < server.second + kLongestMove) return false;
    resting_[server.first] = now + parts_.options.steward_rest;
    return true;
  });

  std::vector<ServerId> followers = followers_that_keep_up(now);
  const size_t agents = parts_.attachments.size();
  const size_t direct = agents - parts_.attachments.relayed_count();
  const size_t step = agents / kStepsToMoveAll + 1;
  // Under an even share, since it also carries the log. But the followers' links are no wider.
  size_t fewest = std::max<size_t>(agents / (1 + followers.size() * followers.size()), 1);
  if (const uint32_t forced = parts_.options.forced_wards_percent; forced > 0) {
    fewest = agents - agents * std::min(forced, 100U) / 100;
  } else if (strain_gauge_.is_busy()) {
    fewest = 0;
    // Stewards add to the sum of the work, so one on this machine would only take cores from us.
    std::erase_if(followers, [&](ServerId each) {
      return standing_of(each).strain >= parts_.outbox.strain() || shares_host(parts_.raft, each);
    });
  } else if (!packet_gauge_.is_busy()) {
    if (!strain_gauge_.is_calm() || periods_to_dismiss_ == 0) return;
    const size_t room = parts_.outbox.budget() == 0 ? step : packet_gauge_.room_for(direct, step);
    // Those that are left by then can't reach us. They are only relayed, so that no write waits for them.
    if (room == step) --periods_to_dismiss_;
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
  if (std::exchange(periods_to_dismiss_, 2 * kStepsToMoveAll) == 0)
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

Stewards::Standing AgentRouter::standing_of(ServerId server) const {
  Stewards::Standing found;
  parts_.stewards.for_each([&](const Stewards::Standing& steward) {
    if (steward.server == server && steward.wards > 0) found = steward;
  });
  return found;
}

std::vector<AttachmentId> AgentRouter::choose(bool relayed, size_t count) {
  std::vector<AttachmentId> agents = parts_.attachments.all();
  std::erase_if(agents, [&](AttachmentId agent) { return parts_.attachments.relayed(agent) != relayed; });
  std::vector<AttachmentId> chosen(std::min(count, agents.size()));
  for (AttachmentId& agent : chosen) agent = agents[++moves_ % agents.size()];
  return chosen;
}

}  // namespace larch::server
