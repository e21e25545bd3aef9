#include "admin/last_resort.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "admin/table.h"
#include "consensus/log/disk.h"

namespace larch::admin {
namespace {

using Servers = std::vector<const ServerStatus*>;

bool is_ahead(const ServerStatus* one, const ServerStatus* other) { return one->rank() > other->rank(); }

std::string disk_of(const ServerStatus& server) {
  if (!server.reachable) return "no answer";
  if (server.verified) return "current";
  return server.lost_data ? "has lost data" : "unproven";
}

std::string table_of(const Servers& members) {
  std::vector<Row> rows = {{"SERVER", "ADDRESS", "DISK", "LAST TERM", "LAST ENTRY"}};
  for (const ServerStatus* server : members) {
    const auto known = [&](uint64_t number) { return server->reachable ? std::to_string(number) : "-"; };
    rows.push_back({std::to_string(server->id.value), server->address, disk_of(*server),
                    known(server->last_term.value), known(server->last_index.value)});
  }
  return format_table(rows);
}

template <class Wanted>
std::vector<uint64_t> ids_of(const Servers& servers, Wanted wanted) {
  std::vector<uint64_t> ids;
  for (const ServerStatus* server : servers) {
    if (wanted(*server)) ids.push_back(server->id.value);
  }
  return ids;
}

bool includes(const std::vector<ServerId>& ids, ServerId id) { return std::ranges::count(ids, id) > 0; }

// A replica has no vote, unless it is just losing one.
bool takes_part(const ServerStatus& server, const ClusterStatus& cluster) {
  return !server.place || has_vote(server.place->role) ||
         includes(std::ranges::max_element(cluster.servers, {}, &ServerStatus::rank)->known_voters,
                  server.id);
}

// `gone` are the members whose data takes no part. Past the last commit, the log may be a deposed leader's,
// and the lost history may have other writes at those numbers.
std::string risk(const ServerStatus& best, const ClusterStatus& cluster, const std::vector<uint64_t>& gone,
                 bool were_enough) {
  Index sure = std::max(best.applied_index, best.commit_index);
  for (const ServerStatus& server : cluster.servers) {
    if (server.last_term == best.last_term)
      sure = std::max(sure, std::min(server.commit_index, best.last_index));
  }
  if (!best.knows_commit) sure = best.last_index;
  if (were_enough) {
    return fmt::format(
        "Any write acknowledged after entry {} is LOST: servers {} were enough to acknowledge it, and their "
        "data is not here. Only what the servers here know to be committed is kept, and each lists the "
        "rest.\n",
        sure.value, fmt::join(gone, ", "));
  }
  return fmt::format(
      "Nothing acknowledged is lost if the unproven disks were only restarted. If one was put back from a "
      "snapshot or a copy, or forgot what it had synced, writes after entry {} may be.\n",
      sure.value);
}

// They take no part, and would stop at the first entry that the new leader contradicts.
std::string replicas_ahead_of(const ServerStatus& best, const ClusterStatus& cluster) {
  std::string text;
  for (const ServerStatus& server : cluster.servers) {
    if (takes_part(server, cluster) || server.is_arbiter() || !is_ahead(&server, &best)) continue;
    text += fmt::format(
        "Replica {0} has a newer log, through entry {1}. To keep it, promote its site, or take `larch backup "
        "--allow-stale` and restore that. To lose it instead, first stop that server.\n",
        server.id.value, server.last_index.value);
  }
  return text;
}

// An arbiter has no store to copy, so it could never pass on the lead.
bool is_beyond_every_store(const ServerStatus& best, const ClusterStatus& cluster) {
  return best.has_role(consensus::Role::arbiter) &&
         std::ranges::none_of(cluster.servers, [&](const ServerStatus& server) {
           return server.reachable && !server.has_role(consensus::Role::arbiter) &&
                  takes_part(server, cluster) && server.last_index + 1 >= best.first_index;
         });
}

}  // namespace

std::optional<Later> known_beyond(const ServerStatus& best, const ClusterStatus& cluster) {
  const ServerStatus& newest = *std::ranges::max_element(cluster.servers, {}, &ServerStatus::rank);
  const consensus::Missed missed =
      is_ahead(&newest, &best) ? missed_by(best.membership, newest.membership) : consensus::Missed::nothing;
  if (missed == consensus::Missed::nothing) return std::nullopt;
  const bool is_epoch = missed == consensus::Missed::epoch;
  return Later{
      newest.id,
      fmt::format(
          "server {} has seen the cluster go on to entry {}, through a {} that server {} missed. Every "
          "write since would be LOST{}",
          newest.id.value, newest.last_index.value,
          is_epoch ? name_of(newest.membership.epochs.current().cause) : "change of members", best.id.value,
          is_epoch ? ", and some that were listed as lost may be back" : "")};
}

LastResort plan_last_resort(const ClusterStatus& cluster, const std::vector<wire::ServerAddress>& listed) {
  if (cluster.leader) return {"The cluster has a leader, from which every server will catch up safely.\n"};
  Servers members;
  for (const ServerStatus& server : cluster.servers) {
    if (takes_part(server, cluster)) members.push_back(&server);
  }
  std::ranges::stable_sort(members, is_ahead);
  // One that knows of its own removal can't lead, and would vote for no shorter log.
  const auto first = std::ranges::find_if(
      members, [](const auto* server) { return includes(server->known_members, server->id); });
  if (first == members.end()) {
    const bool has_replicas = members.size() < cluster.servers.size();
    return {fmt::format("No {} with any data answers. Start one, or restore a backup.\n",
                        has_replicas ? "voter" : "server")};
  }
  const ServerStatus& best = **first;
  if (best.is_fenced() || best.promotion < cluster.latest_promotion())
    return {"A promotion has begun, and only `larch promote` can finish it.\n"};
  std::erase_if(members, [&](const auto* server) { return !includes(best.known_members, server->id); });
  const auto is_present = [&](const ServerStatus& server) {
    return server.reachable && !is_ahead(&server, &best) && misplacement_of(server, best).empty();
  };
  const auto is_voter = [&](const ServerStatus& server) { return includes(best.known_voters, server.id); };

  LastResort plan{table_of(members)};
  for (const ServerStatus* server : members) {
    if (const std::string advice = misplacement_of(*server, best); !advice.empty())
      plan.account += advice + '\n';
  }
  const size_t quorum = std::max<size_t>(2, best.known_voters.size() / 2 + 1);
  const auto absent = ids_of(members, [&](const auto& server) { return !is_present(server); });
  if (ids_of(members, [&](const auto& server) { return is_voter(server) && is_present(server); }).size() <
      quorum) {
    plan.account += fmt::format(
        "An election needs {} servers running. Start more of these at their old addresses, on an empty "
        "folder if the disk is lost: "
        "{}.\n",
        quorum, fmt::join(absent, ", "));
    return plan;
  }
  if (ids_of(members, [&](const auto& server) {
        return is_voter(server) && server.verified && !server.suspended;
      }).size() >= quorum) {
    plan.account +=
        "Enough disks are current for an election. If none follows, check the network between them.\n";
    return plan;
  }
  if (is_beyond_every_store(best, cluster)) {
    plan.account += fmt::format(
        "Arbiter {} has the newest log, but it begins at entry {}, and no voter here has the data before "
        "that. Start one that has, or restore a backup. Or start the arbiter on an empty folder and run this "
        "again: whatever the voters here lack is then LOST.\n",
        best.id.value, best.first_index.value);
    return plan;
  }
  if (const std::string ahead = replicas_ahead_of(best, cluster); !ahead.empty()) {
    plan.account += ahead;
    return plan;
  }
  if (const std::optional<Later> later = known_beyond(best, cluster);
      later && cluster.find(later->witness)->has_role(consensus::Role::tiebreaker)) {
    plan.account += fmt::format(
        "These disks are behind: {}. Start the servers that have those writes, or restore a backup. To lose "
        "them instead, stop server {} until the election is over.\n",
        later->words, later->witness.value);
    return plan;
  }
  // If the disks that knew of a removal are gone, only the operator's file still shows it.
  const auto unlisted = ids_of(members, [&](const auto& server) {
    return is_present(server) && std::ranges::count(listed, server.id, &wire::ServerAddress::id) == 0;
  });
  if (!unlisted.empty()) {
    plan.account += fmt::format(
        "These servers answer but are not in your larch.toml, and the disks here may have missed their "
        "removal: {}. "
        "Stop each that was removed, and add any other to the file.\n",
        fmt::join(unlisted, ", "));
    return plan;
  }
  // Even one with a short log may be the only keeper of some write.
  for (const ServerStatus* server : members) {
    if (is_present(*server)) plan.forced.push_back(server->id);
  }
  if (!absent.empty()) {
    plan.account +=
        fmt::format("It is safer to start every server, on an empty folder if the disk is lost: {}.\n",
                    fmt::join(absent, ", "));
  }
  // With an even number of voters, a learner may since have become one, or one have been removed.
  const auto gone = ids_of(members, [&](const auto& server) {
    return (!is_present(server) || server.lost_data) &&
           (is_voter(server) || best.known_voters.size() % 2 == 0);
  });
  std::set<std::string> sites_of_voters;
  std::set<std::string> sites_gone;
  for (const ServerStatus* server : members) {
    const std::string site = server->place.value_or(consensus::Place{}).site;
    if (is_voter(*server) && server->has_role(consensus::Role::voter)) sites_of_voters.insert(site);
    if (std::ranges::count(gone, server->id.value) > 0) sites_gone.insert(site);
  }
  const bool were_a_quorum = gone.size() >= consensus::least_quorum(best.known_voters.size());
  const bool were_enough = were_a_quorum && (sites_of_voters.size() < 2 || sites_gone.size() > 1);
  if (were_a_quorum && !were_enough) {
    plan.account += fmt::format(
        "Site {} could acknowledge nothing alone, unless an operator made the other voters replicas, or "
        "the leader did for a full arbiter. If so, all writes since are LOST.\n",
        *sites_gone.begin());
  }
  plan.account +=
      fmt::format("The cluster would go on from the log of server {}. {}Every open session would end.\n",
                  best.id.value, risk(best, cluster, gone, were_enough));
  return plan;
}

// The clock outruns elections and leaps alike, so this is beyond any earlier forcing, also one that nobody
// here saw.
Term term_beyond_reach(const ClusterStatus& cluster, std::chrono::system_clock::time_point now) {
  const Term by_clock{static_cast<uint64_t>(
      std::clamp<int64_t>((now - consensus::kForcedTermsBegin) / 1us, 0, int64_t{1} << 52))};
  Term least;
  for (const ServerStatus& server : cluster.servers)
    least = std::max(least, std::max(server.term, server.promotion) + consensus::kForcedLeap);
  // A clock that is behind can't put forcings in order, but still keeps them apart.
  return by_clock >= least
             ? by_clock
             : least + static_cast<uint64_t>(now.time_since_epoch() / 1us) % consensus::kForcedLeap;
}

}  // namespace larch::admin
