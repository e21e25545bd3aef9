#include "admin/certificates.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "admin/status.h"
#include "base/file.h"

namespace larch::admin {
namespace {

constexpr Duration kTimeToLearn = 3s;

std::vector<ServerId> members_before(const ClusterStatus& cluster, Index index) {
  std::vector<ServerId> behind;
  for (const ServerStatus& server : cluster.servers) {
    if (server.applied_index < index) behind.push_back(server.id);
  }
  return behind;
}

}  // namespace

std::filesystem::path certificate_file(const config::Config& config, const std::string& name) {
  return config.certificates / (name + ".pem");
}

std::filesystem::path revocation_mark(const config::Config& config, const std::string& name) {
  return config.certificates / (name + ".revoked");
}

std::vector<ServerId> revoke(Client& client, const config::Config& config, const std::string& name) {
  client.call_leader("revoke", nlohmann::json{{"name", name}}.dump());
  if (exists(certificate_file(config, name))) {
    replace_file(revocation_mark(config, name), "");
    remove(certificate_file(config, name));
  }
  const Index revoked{nlohmann::json::parse(client.call_leader("status")).at("commit_index")};
  const Instant deadline = BootClock::now() + kTimeToLearn;
  for (;; std::this_thread::sleep_for(20ms)) {
    std::vector<ServerId> behind = members_before(summarize(client.survey()), revoked);
    if (behind.empty() || BootClock::now() >= deadline) return behind;
  }
}

}  // namespace larch::admin
