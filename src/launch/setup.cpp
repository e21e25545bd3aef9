#include "launch/setup.h"

#include "net/authority.h"
#include "storage/data_folder.h"

namespace larch::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::days kAuthorityLife{7300};

}  // namespace

std::vector<fs::path> make_certificates(const config::Config& config, bool renew, std::chrono::days life) {
  const net::AuthorityFiles authority{config.admin_tls().authority, config.certificates / "ca.key"};
  if (!exists(authority.key) && (renew || exists(authority.certificate))) {
    throw std::runtime_error("certificates can be made only where the authority's key is; there is no " +
                             authority.key.string());
  }
  std::vector<fs::path> written;
  if (renew || !exists(authority.certificate)) {
    create_directories(config.certificates);
    if (!exists(authority.key)) written.push_back(authority.key);
    net::make_authority(authority, std::max(life, kAuthorityLife));
    written.push_back(authority.certificate);
  }
  const auto issue = [&](wire::Role role, const net::TlsFiles& files) {
    if (!renew && exists(files.identity)) return;
    net::issue_certificate(authority, role, files.identity.stem(), life, files.identity);
    written.push_back(files.identity);
  };
  for (const config::Server& server : config.servers) issue(wire::Role::server, config.server_tls(server.id));
  issue(wire::Role::agent, config.agent_tls());
  issue(wire::Role::admin, config.admin_tls());
  return written;
}

consensus::Membership founders_of(const config::Config& config) {
  if (config.servers.size() != 3 && config.servers.size() != 5) {
    throw std::runtime_error("a cluster is formed of 3 or 5 servers");
  }
  consensus::Membership founders;
  for (const config::Server& server : config.servers) founders.members.push_back({server.id, server.address});
  return founders;
}

void form_server(const config::Config& config, ServerId id) {
  const consensus::Membership founders = founders_of(config);
  storage::DataFolder::form(config.server(id).data, {config.cluster_id(), id}, founders);
}

}  // namespace larch::launch
