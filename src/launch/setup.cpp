#include "launch/setup.h"

#include <fmt/core.h>

#include <map>

#include "admin/certificates.h"
#include "consensus/members/layout.h"
#include "net/tls/authority.h"
#include "rights/rights.h"
#include "storage/data_folder.h"

namespace larch::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::days kAuthorityLife{7300};

std::map<std::string, wire::Role> certificates_for(const config::Config& config,
                                                   const CertificateOrder& order) {
  std::map<std::string, wire::Role> wanted{{"agent", wire::Role::agent}, {"admin", wire::Role::admin}};
  for (const config::Server& server : config.servers)
    wanted[config::certificate_name(server.id)] = wire::Role::server;
  const auto add = [&](const std::string& prefix, wire::Role role, const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      if (!admin::is_certificate_name(prefix + name))
        throw std::runtime_error("a certificate's name is 1 to 58 letters, digits, and any of _ . @ -");
      if (exists(admin::revocation_mark(config, prefix + name)))
        throw std::runtime_error(prefix + name + " was revoked, for good; choose another name");
      wanted[prefix + name] = role;
    }
    if (!order.renew || !exists(config.certificates)) return;
    for (const auto& entry : fs::directory_iterator(config.certificates)) {
      const fs::path& file = entry.path();
      if (file.extension() == ".pem" && file.stem().string().starts_with(prefix)) wanted[file.stem()] = role;
    }
  };
  add("agent-", wire::Role::agent, order.machines);
  add("admin-", wire::Role::admin, order.operators);
  return wanted;
}

// Those that the order gives. A certificate that exists would go on working, so it can't be made narrower
// here.
std::map<std::string, std::string> rights_for(const config::Config& config, const CertificateOrder& order) {
  std::map<std::string, std::string> given;
  if (!order.rights) return given;
  if (const RightsPtr rights = Rights::parse(*order.rights);
      rights && !(rights->duty() == Duty::none ? order.operators : order.machines).empty())
    throw std::runtime_error("reading and writing are for --agent, and watching and backups for --operator");
  for (const std::string& name : order.machines) given["agent-" + name] = *order.rights;
  for (const std::string& name : order.operators) given["admin-" + name] = *order.rights;
  if (given.empty()) throw std::runtime_error("name whom the rights are for, with --agent or --operator");
  for (const auto& [name, rights] : given) {
    if (const fs::path file = admin::certificate_file(config, name);
        exists(file) && net::rights_in(file) != rights)
      throw std::runtime_error(
          fmt::format("{0} exists, with other rights; change them with `larch rights {0}`", name));
  }
  return given;
}

}  // namespace

std::vector<fs::path> make_certificates(const config::Config& config, const CertificateOrder& order) {
  const std::map<std::string, wire::Role> wanted = certificates_for(config, order);
  std::map<std::string, std::string> rights = rights_for(config, order);
  const bool renew = order.renew;
  const net::AuthorityFiles authority{config.admin_tls().authority, admin::authority_key_file(config)};
  if (!exists(authority.key) && (renew || exists(authority.certificate))) {
    throw std::runtime_error("certificates can be made only where the authority's key is; there is no " +
                             authority.key.string());
  }
  std::vector<fs::path> written;
  if (renew || !exists(authority.certificate)) {
    create_directories(config.certificates);
    if (!exists(authority.key)) written.push_back(authority.key);
    net::make_authority(authority, std::max(order.life, kAuthorityLife));
    written.push_back(authority.certificate);
  }
  for (const auto& [name, role] : wanted) {
    const fs::path file = admin::certificate_file(config, name);
    if (exists(admin::revocation_mark(config, name)) || (!renew && exists(file))) continue;
    if (role != wire::Role::server && exists(file)) rights[name] = net::rights_in(file);
    net::issue_certificate(authority, role, name, order.life, file, rights[name]);
    written.push_back(file);
  }
  return written;
}

consensus::Membership founders_of(const config::Config& config) {
  consensus::Membership founders{.preferred_site = config.preferred_site, .format = kNewestFormat};
  for (const config::Server& server : config.servers) {
    const auto& [role, site] = server.place;
    founders.members.push_back({.id = server.id,
                                .address = server.address,
                                .voter = role != consensus::Role::replica,
                                .role = role,
                                .site = site});
  }
  if (founders.preferred_site.empty()) prefer_a_site_with_a_voter(founders);
  if (const std::string flaw = flaw_in_founders(founders); !flaw.empty()) throw std::runtime_error(flaw);
  return founders;
}

void check_never_ran(const config::Config& config, ServerId id) {
  const storage::Path witness = storage::witness_path(config.witness, config.cluster_id(), id);
  if (!exists(witness) || !storage::WitnessFile(witness).found()) return;
  throw std::runtime_error(fmt::format(
      "server {} has already run with these certificates, so a cluster formed with them would be taken for "
      "the old one, and could not start. For a new cluster, make new certificates in an empty folder with "
      "`larch init`. To rejoin the old one, just start the server on its empty folder",
      id.value));
}

void form_server(const config::Config& config, ServerId id) {
  consensus::Membership founders = founders_of(config);
  founders.first_format = founders.format - kBaseFormat;
  check_never_ran(config, id);
  storage::DataFolder::form(config.server(id).data, {config.cluster_id(), id}, founders);
}

}  // namespace larch::launch
