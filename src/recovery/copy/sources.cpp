#include "recovery/copy/sources.h"

#include <algorithm>

#include "consensus/members/quorums.h"
#include "consensus/messages.h"

namespace larch::recovery {
namespace {

using admin::ServerStatus;
using consensus::StoreHealth;

constexpr uint64_t kMostLag = 10'000;  // Entries.
constexpr uint64_t kLogThatIsAlwaysApplied = 512 << 20;

StoreHealth store_of(const ServerStatus& server) {
  const auto health = server.counters.find("store_health");
  return health == server.counters.end() ? StoreHealth::absent : static_cast<StoreHealth>(health->second);
}

}  // namespace

std::vector<ServerId> sources_of_log(const admin::ClusterStatus& cluster, ServerId self) {
  std::vector<ServerId> sources;
  for (const ServerStatus& server : cluster.servers) {
    if (server.id != self && server.voter.has_value() && !server.is_arbiter()) sources.push_back(server.id);
  }
  const auto site_of = [&](ServerId id) {
    const ServerStatus* server = cluster.find(id);
    return server != nullptr && server->place ? server->place->site : "";
  };
  std::ranges::stable_sort(sources, {}, [&](ServerId id) {
    const ServerStatus& server = *cluster.find(id);
    return std::tuple(!server.verified, site_of(id) != site_of(self), id == cluster.leader, server.voter);
  });
  return sources;
}

ServerId source_of_store(const admin::ClusterStatus& cluster, ServerId self, Index at_least,
                         ServerId previous, bool may_wait, const std::vector<ServerId>& failed) {
  const auto is_ready = [&](ServerId id) {
    const ServerStatus& server = *cluster.find(id);
    return (server.verified || id == cluster.leader) && server.follows == cluster.leader &&
           store_of(server) == StoreHealth::sound && server.applied_index + kMostLag >= at_least;
  };
  std::vector<ServerId> sources = sources_of_log(cluster, self);
  for (const ServerId last : failed)
    std::ranges::stable_sort(sources, {}, [&](ServerId id) { return id == last; });
  if (std::ranges::count(sources, previous) > 0) {
    if (is_ready(previous)) return previous;
    if (may_wait && store_of(*cluster.find(previous)) != StoreHealth::flawed) return {};
  }
  const auto ready = std::ranges::find_if(sources, is_ready);
  return ready == sources.end() ? ServerId{} : *ready;
}

bool commits_wait_for(const admin::ClusterStatus& cluster, ServerId self) {
  const ServerStatus* leader = cluster.find(cluster.leader);
  const auto could_commit = [&](bool with_self) {
    return are_enough(consensus::Enough::to_commit, leader->membership, [&](const consensus::Member& member) {
      const ServerStatus* server = cluster.find(member.id);
      return server != nullptr && (member.id == self ? with_self && server->verified : server->sound);
    });
  };
  return leader != nullptr && could_commit(true) && !could_commit(false);
}

bool is_copy_quicker(uint64_t store_bytes, uint64_t log_bytes, uint64_t entries_done, uint64_t entries_left) {
  const uint64_t cost = std::max(store_bytes, kLogThatIsAlwaysApplied);
  return log_bytes > cost && log_bytes / entries_done * entries_left > 2 * cost;
}

}  // namespace larch::recovery
