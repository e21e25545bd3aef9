#include "admin/certificates.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <regex>
#include <thread>

#include "admin/status.h"
#include "base/file.h"
#include "base/log.h"
#include "net/tls/authority.h"

namespace larch::admin {
namespace {

constexpr Duration kTimeToLearn = 3s;

std::vector<ServerId> members_before(const ClusterStatus& cluster, Index index) {
  std::vector<ServerId> behind;
  for (const ServerStatus& server : cluster.servers) {
    // An arbiter applies nothing, and hears of revocations from the leader.
    if (server.has_role(consensus::Role::tiebreaker) && server.sound) continue;
    if ((server.is_arbiter() ? server.commit_index : server.applied_index) < index)
      behind.push_back(server.id);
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

std::filesystem::path authority_key_file(const config::Config& config) {
  return config.certificates / "ca.key";
}

bool is_certificate_name(const std::string& name) {
  return std::regex_match(name, std::regex("server-[1-9][0-9]*|(admin|agent)(-[A-Za-z0-9_.@-]{1,58})?"));
}

std::optional<std::string> name_filed_as(const config::Config& config, const std::string& name) {
  try {
    return net::name_in(certificate_file(config, name));
  } catch (const std::runtime_error&) {  // A damaged file must not keep a lost key from being revoked.
    return std::nullopt;
  }
}

void check_named(const config::Config& config, const std::string& name, bool unlisted) {
  const std::string file = certificate_file(config, name);
  if (!is_certificate_name(name) || (name.ends_with(".pem") && !exists(certificate_file(config, name)))) {
    throw std::runtime_error(
        fmt::format("no certificate is named {}; give one such as agent-app1, with no folder or .pem", name));
  }
  // Every cluster has these two, and their files are where any agent's or operator's is installed.
  if (unlisted || name == "admin" || name == "agent") return;
  const std::optional<std::string> filed = name_filed_as(config, name);
  if (filed == name || (!filed && exists(revocation_mark(config, name)))) return;
  throw std::runtime_error(
      (filed ? fmt::format("{} holds {}", file, *filed) : "there is no certificate in " + file) +
      "; if the name is right all the same, add --unlisted");
}

std::vector<ServerId> revoke(Client& client, const config::Config& config, const std::string& name) {
  const bool is_filed = name_filed_as(config, name) == name;
  client.call_leader("revoke", nlohmann::json{{"name", name}}.dump(), kPatienceForRights);
  try {
    // Beside the authority's key, the mark keeps `larch init` from giving the name out again.
    if (is_filed || exists(authority_key_file(config))) replace_file(revocation_mark(config, name), "");
    if (is_filed) remove(certificate_file(config, name));
  } catch (const std::system_error& error) {
    log::warning(
        "the folder of certificates doesn't show the revocation: {}. Repeat this once it can be written",
        error.what());
  }
  return members_yet_to_learn(client);
}

std::vector<ServerId> members_yet_to_learn(Client& client) {
  const Index changed{nlohmann::json::parse(client.call_leader("status")).at("commit_index")};
  const Instant deadline = BootClock::now() + kTimeToLearn;
  for (;; std::this_thread::sleep_for(20ms)) {
    std::vector<ServerId> behind = members_before(summarize(client.survey()), changed);
    if (behind.empty() || BootClock::now() >= deadline) return behind;
  }
}

}  // namespace larch::admin
