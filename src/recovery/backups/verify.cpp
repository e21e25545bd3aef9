#include "recovery/backups/verify.h"

#include <future>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "admin/status.h"
#include "base/random.h"

namespace larch::recovery {
namespace {

constexpr Duration kTimeToCatchUp = 30s;

// Waits until each member that answers has applied all that is committed now.
admin::ClusterStatus await_catching_up(admin::Client& client) {
  admin::ClusterStatus cluster = admin::summarize(client.survey());
  Index committed;
  for (const admin::ServerStatus& server : cluster.servers)
    committed = std::max(committed, server.commit_index);
  const auto behind = [&](const admin::ServerStatus& server) {
    return server.reachable && server.voter.has_value() && !server.is_arbiter() &&
           server.applied_index < committed;
  };
  const Instant deadline = BootClock::now() + kTimeToCatchUp;
  while (std::ranges::any_of(cluster.servers, behind) && BootClock::now() < deadline) {
    std::this_thread::sleep_for(20ms);
    cluster = admin::summarize(client.survey());
  }
  return cluster;
}

Comparison::Replica digest_of(const config::Config& config, const admin::ServerStatus& server,
                              const std::string& mark, Duration timeout) {
  if (!server.reachable) return {.id = server.id, .why_none = server.advice};
  admin::Client client({{server.id, server.address}}, config.admin_tls());
  const admin::Answer answer = client.ask(server.id, "verify_digest", mark, timeout);
  if (answer.status != Status::ok) return {.id = server.id, .why_none = answer.body};
  return {.id = server.id, .digest = nlohmann::json::parse(answer.body).at("digest")};
}

}  // namespace

Comparison::Verdict Comparison::verdict() const {
  std::set<std::string> digests;
  for (const Replica& replica : replicas) digests.insert(replica.digest);
  const bool some_missing = digests.erase("") > 0 || replicas.size() < 2;
  if (digests.size() > 1) return Verdict::different;
  return some_missing ? Verdict::not_made : Verdict::same;
}

Comparison compare_replicas(const config::Config& config, Duration timeout) {
  admin::Client client(config);
  // If two entries had one token, a server that restarted between them would digest another than the rest.
  std::string mark;
  client.call_leader("verify_mark", [&] { return mark = nlohmann::json{{"token", random_number()}}.dump(); });
  const admin::ClusterStatus cluster = await_catching_up(client);

  std::vector<std::future<Comparison::Replica>> digests;
  for (const admin::ServerStatus& server : cluster.servers) {
    const bool known_to_be_no_member = cluster.leader && !server.voter.has_value();
    if (known_to_be_no_member || server.is_arbiter()) continue;
    digests.push_back(std::async(std::launch::async, digest_of, std::cref(config), server, mark, timeout));
  }
  Comparison comparison;
  for (auto& digest : digests) comparison.replicas.push_back(digest.get());
  return comparison;
}

}  // namespace larch::recovery
