#include "admin/last_resort.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/table.h"

namespace larch::admin {
namespace {

using Servers = std::vector<const ServerStatus*>;

// The order in which Raft ranks logs.
bool is_ahead(const ServerStatus* one, const ServerStatus* other) {
  return std::pair(one->last_term, one->last_index) > std::pair(other->last_term, other->last_index);
}

std::string disk_of(const ServerStatus& server) {
  if (!server.reachable) return "no answer";
  if (server.verified) return "current";
  return server.lost_data ? "has lost data" : "unproven";
}

std::string table_of(const Servers& voters) {
  std::vector<Row> rows = {{"SERVER", "ADDRESS", "DISK", "LAST TERM", "LAST ENTRY"}};
  for (const ServerStatus* server : voters) {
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

std::string risk(const Servers& voters, size_t quorum) {
  const auto gone = ids_of(voters, [](const auto& server) { return !server.reachable || server.lost_data; });
  const uint64_t last = voters.front()->last_index.value;
  if (gone.size() >= quorum) {
    return fmt::format(
        "Any write acknowledged after entry {} is LOST: servers {} were enough to acknowledge it, and their "
        "data "
        "is not here.\n",
        last, fmt::join(gone, ", "));
  }
  return fmt::format(
      "Nothing acknowledged is lost if the unproven disks were only restarted. If one was put back from a "
      "snapshot or a copy, or forgot what it had synced, writes after entry {} may be.\n",
      last);
}

}  // namespace

LastResort plan_last_resort(const ClusterStatus& cluster) {
  if (cluster.leader) return {"The cluster has a leader, from which every server will catch up safely.\n"};
  Servers voters;
  for (const ServerStatus& server : cluster.servers) voters.push_back(&server);
  std::ranges::stable_sort(voters, is_ahead);
  const ServerStatus& best = *voters.at(0);
  if (best.known_voters.empty())
    return {"No server with any data answers. Start one, or restore a backup.\n"};
  std::erase_if(voters,
                [&](const auto* server) { return std::ranges::count(best.known_voters, server->id) == 0; });

  LastResort plan{table_of(voters)};
  const size_t quorum = std::max<size_t>(2, best.known_voters.size() / 2 + 1);
  const auto silent = ids_of(voters, [](const auto& server) { return !server.reachable; });
  if (voters.size() - silent.size() < quorum) {
    plan.account += fmt::format(
        "An election needs {} servers running. Start more of these, on an empty folder if the disk is lost: "
        "{}.\n",
        quorum, fmt::join(silent, ", "));
    return plan;
  }
  size_t trusted = std::ranges::count_if(voters, &ServerStatus::verified);
  if (trusted >= quorum) {
    plan.account +=
        "Enough disks are current for an election. If none follows, check the network between them.\n";
    return plan;
  }
  // The longest log goes first, so that no election can be held without it.
  for (const ServerStatus* server : voters) {
    if (trusted == quorum || !server->reachable || server->verified) continue;
    plan.forced.push_back(server->id);
    ++trusted;
  }
  if (!silent.empty()) {
    plan.account +=
        fmt::format("It is safer to start every server, on an empty folder if the disk is lost: {}.\n",
                    fmt::join(silent, ", "));
  }
  plan.account += fmt::format("The cluster would go on from the log of server {}. {}",
                              voters.front()->id.value, risk(voters, quorum));
  return plan;
}

}  // namespace larch::admin
