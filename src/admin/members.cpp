#include "admin/members.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "admin/status.h"

namespace larch::admin {
namespace {

constexpr Duration kElectionPatience = 10s;
constexpr Duration kStartPatience = 3s;
constexpr size_t kMostHandOvers = 3;

std::string naming(ServerId server) { return nlohmann::json{{"id", server.value}}.dump(); }

ClusterStatus status_with_leader(Client& client) {
  const Instant deadline = BootClock::now() + kElectionPatience;
  for (;;) {
    client.find_leader(deadline - BootClock::now());
    ClusterStatus status = summarize(client.survey());
    if (status.leader) return status;
  }
}

// A new leader needs a moment to learn which servers are sound.
ClusterStatus status_once(Client& client, const std::function<bool(const ClusterStatus&)>& is_ready) {
  const Instant deadline = BootClock::now() + kStartPatience;
  for (;; std::this_thread::sleep_for(100ms)) {
    ClusterStatus status = status_with_leader(client);
    if (is_ready(status) || BootClock::now() >= deadline) return status;
  }
}

// The leader judges the change, and takes a moment to miss a server that has died, or to count one that is
// back.
void await_leaders_view(Client& client) {
  status_once(client, [](const ClusterStatus& status) {
    return std::ranges::all_of(status.servers,
                               [](const ServerStatus& server) { return !server.place || server.sound; });
  });
}

ClusterStatus without(ClusterStatus status, ServerId server) {
  std::erase_if(status.servers, [&](const ServerStatus& each) { return each.id == server; });
  return status;
}

size_t needed_voters(const ClusterStatus& status) { return std::max<size_t>(2, status.voters() / 2 + 1); }

ServerStatus await_start(Client& client, const wire::ServerAddress& server) {
  const Instant deadline = BootClock::now() + kStartPatience;
  for (;; std::this_thread::sleep_for(100ms)) {
    ServerStatus status = summarize({client.ask(server, "status")}).servers.front();
    if (status.reachable) return status;
    if (BootClock::now() < deadline) continue;
    throw std::runtime_error(
        fmt::format("start server {} first; at {}: {}", server.id.value, server.address, status.advice));
  }
}

bool moves_a_voter(Client& client, const wire::ServerAddress& server) {
  const nlohmann::json members = nlohmann::json::parse(client.call_leader("status")).at("members");
  return std::any_of(members.begin(), members.end(), [&](const nlohmann::json& member) {
    return member.at("id") == server.id.value && member.at("voter") && member.at("address") != server.address;
  });
}

// The leader checks this too, but takes a moment to miss a server that has just died.
void check_move(Client& client, ServerId server) {
  const auto can_spare = [&](const ClusterStatus& status) {
    return without(status, server).sound_voters() >= needed_voters(status);
  };
  if (can_spare(status_once(client, can_spare))) return;
  throw std::runtime_error(
      fmt::format("server {} is a voter at another address, and too few of the others are sound to go on "
                  "without it; give the new machine a new id, and use `larch member replace`",
                  server.value));
}

ServerId best_successor(const ClusterStatus& status) {
  const auto rank = [&](const ServerStatus& server) {
    return std::tuple(!server.sound, server.place && server.place->site != status.preferred_site, server.lag);
  };
  const ServerStatus* best = nullptr;
  for (const ServerStatus& server : status.servers) {
    if (server.id == status.leader || !server.verified || !server.voter.value_or(false) || server.suspended ||
        server.is_arbiter())
      continue;
    if (best == nullptr || rank(server) < rank(*best)) best = &server;
  }
  if (best == nullptr) throw std::runtime_error("no other voter is sound");
  return best->id;
}

}  // namespace

consensus::Place add_member(Client& client, const wire::ServerAddress& server, const consensus::Place& place,
                            Duration patience, ServerId replaced) {
  const ServerStatus newcomer = await_start(client, server);
  const consensus::Member* was = newcomer.membership.find(server.id);
  if (place.role == consensus::Role::tiebreaker && was != nullptr && was->role != place.role)
    throw std::runtime_error("a tiebreaker must start on an empty folder, so nothing was changed");
  client.find_leader(kElectionPatience);
  if (moves_a_voter(client, server)) check_move(client, server.id);
  client.call_leader("member_add",
                     nlohmann::json{{"id", server.id.value},
                                    {"address", server.address},
                                    {"role", name_of(place.role)},
                                    {"site", place.site},
                                    {"replaces", replaced.value}}
                         .dump(),
                     patience);
  const ClusterStatus status = status_with_leader(client);
  const ServerStatus* added = status.find(server.id);
  return added != nullptr ? added->place.value_or(place) : place;
}

void set_members(Client& client, const std::vector<uint64_t>& ids, const std::string& role,
                 const std::string& site, Duration patience) {
  nlohmann::json arguments{{"ids", ids}};
  if (!role.empty()) arguments["role"] = role;
  if (!site.empty()) arguments["site"] = site;
  await_leaders_view(client);
  client.call_leader("member_set", arguments.dump(), patience);
}

ServerId prefer_site(Client& client, const std::string& site, Duration patience) {
  await_leaders_view(client);
  client.call_leader("site_prefer", nlohmann::json{{"site", site}}.dump(), patience);
  return client.find_leader();
}

std::string outlook_after_change(Client& client) {
  if (nlohmann::json::parse(client.call_leader("status")).at("outlook").empty()) return "";
  return status_once(client,
                     [](const ClusterStatus& status) { return status.sound_voters() == status.voters(); })
      .outlook_as_text();
}

void remove_member(Client& client, ServerId server, Duration patience) {
  const auto can_spare = [&](const ClusterStatus& status) {
    const ClusterStatus after = without(status, server);
    return after.sound_voters() >= needed_voters(after);
  };
  if (const ClusterStatus status = status_once(client, can_spare); !can_spare(status)) {
    const ClusterStatus after = without(status, server);
    throw std::runtime_error(
        fmt::format("without server {} the cluster would need {} sound voters, and have {}", server.value,
                    needed_voters(after), after.sound_voters()));
  }
  client.call_leader("member_remove", naming(server), patience);
}

std::optional<consensus::Place> check_replaceable(Client& client, ServerId old, ServerId successor,
                                                  const std::string& role) {
  const ClusterStatus status = status_with_leader(client);
  const ServerStatus& leader = *status.find(status.leader);
  const ServerStatus* heir = status.find(successor);
  if (const ServerStatus* member = status.find(old); member != nullptr && member->voter.has_value()) {
    const consensus::Member* known = leader.membership.find(successor);
    if (known == nullptr) return member->place;
    // Adding a member again leaves its role as it is.
    const consensus::Role wanted =
        role.empty() ? leader.membership.find(old)->role : consensus::role_named(role);
    if (known->role == wanted) return std::nullopt;
    throw std::runtime_error(
        fmt::format("server {0} is a member already, in another role, so nothing was changed; first run "
                    "`larch member set {0} --role {1}`, or use `larch member remove {2}`",
                    successor.value, name_of(wanted), old.value));
  }
  if (std::ranges::count(leader.known_voters, successor) > 0 ||
      (heir != nullptr && (heir->role == "replica" || heir->role == "tiebreaker")))
    return std::nullopt;
  throw std::runtime_error(
      fmt::format("server {} is not a member, so nothing was changed; to add server {} all the same, use "
                  "`larch member add`",
                  old.value, successor.value));
}

ServerId transfer_leadership(Client& client, ServerId target, Duration patience) {
  const ClusterStatus status = status_with_leader(client);
  if (!target) target = best_successor(status);
  const ServerStatus* successor = status.find(target);
  if (successor == nullptr || !successor->verified) {
    throw std::runtime_error(fmt::format("server {} is not a sound member", target.value));
  }
  // Each try stops writes, and a target whose vote is slow to sync loses every election.
  std::set<uint64_t> terms;
  const auto next_try = [&] {
    const nlohmann::json leader = nlohmann::json::parse(client.call_leader("status"));
    if (leader.at("id") != target.value) terms.insert(leader.at("term").get<uint64_t>());
    if (terms.size() <= kMostHandOvers) return naming(target);
    throw std::runtime_error(
        fmt::format("the lead changed {} times and did not stay with server {}; check its disk and its links",
                    kMostHandOvers, target.value));
  };
  client.call_leader("transfer", next_try, patience);
  return target;
}

}  // namespace larch::admin
