#include "launch/certificates.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "admin/certificates.h"
#include "base/file.h"
#include "net/tls/authority.h"
#include "rights/rights.h"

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

// It outlasts the certificate's own file, which may be moved to its holder.
fs::path record_of_rights(const config::Config& config, const std::string& name) {
  return config.certificates / (name + ".rights");
}

void check_kind_of_rights(const CertificateOrder& order) {
  if (!order.rights) return;
  if (const RightsPtr rights = Rights::parse(*order.rights);
      rights && !(rights->duty() == Duty::none ? order.operators : order.machines).empty())
    throw std::runtime_error("reading and writing are for --agent, and watching and backups for --operator");
  if (order.machines.empty() && order.operators.empty())
    throw std::runtime_error("name whom the rights are for, with --agent or --operator");
}

bool is_named(const CertificateOrder& order, const std::string& name, wire::Role role) {
  const size_t dash = name.find('-');
  const std::vector<std::string>& names = role == wire::Role::agent ? order.machines : order.operators;
  return dash != std::string::npos && std::ranges::count(names, name.substr(dash + 1)) > 0;
}

// An earlier certificate would go on working, so a name's rights can't be changed here.
std::string rights_for(const config::Config& config, const CertificateOrder& order, const std::string& name,
                       wire::Role role) {
  const fs::path file = admin::certificate_file(config, name);
  const fs::path record = record_of_rights(config, name);
  const bool named = is_named(order, name, role);
  if (!exists(file) && !exists(record)) {
    if (named && order.renew && !order.rights) {
      throw std::runtime_error(fmt::format(
          "there is no {}, so its rights are unknown; give them, with --everything if it has no limit",
          file.string()));
    }
    return named ? order.rights.value_or("") : "";
  }
  std::string earlier = exists(file) ? net::rights_in(file) : read_file(record);
  if (named && order.rights.value_or(earlier) != earlier) {
    throw std::runtime_error(
        fmt::format("{0} exists, with other rights; change them with `larch rights {0}`", name));
  }
  return earlier;
}

struct Planned {
  std::string name;
  wire::Role role;
  Written written;
};

std::vector<Planned> plan(const config::Config& config, const CertificateOrder& order) {
  check_kind_of_rights(order);
  std::vector<Planned> planned;
  for (const auto& [filed_as, role] : certificates_for(config, order)) {
    const fs::path file = admin::certificate_file(config, filed_as);
    const bool is_kept = !order.renew && exists(file);
    Planned each{filed_as, role, {file}};
    if (role != wire::Role::server && (!is_kept || is_named(order, filed_as, role))) {
      each.written.rights = rights_for(config, order, filed_as, role);
      // Under its file's name, one that is installed here would escape `larch rights` and `larch revoke`.
      if (exists(file)) each.name = net::name_in(file);
    }
    if (!is_kept && !exists(admin::revocation_mark(config, each.name))) planned.push_back(std::move(each));
  }
  return planned;
}

}  // namespace

std::vector<Written> make_certificates(const config::Config& config, const CertificateOrder& order) {
  const std::vector<Planned> planned = plan(config, order);
  const net::AuthorityFiles authority{config.admin_tls().authority, admin::authority_key_file(config)};
  if (!exists(authority.key) && (order.renew || exists(authority.certificate))) {
    throw std::runtime_error("certificates can be made only where the authority's key is; there is no " +
                             authority.key.string());
  }
  std::vector<Written> written;
  if (order.renew || !exists(authority.certificate)) {
    create_directories(config.certificates);
    if (!exists(authority.key)) written.push_back({authority.key});
    net::make_authority(authority, std::max(order.life, kAuthorityLife));
    written.push_back({authority.certificate});
  }
  for (const Planned& each : planned) {
    const std::string rights = each.written.rights.value_or("");
    if (!rights.empty()) replace_file(record_of_rights(config, each.name), rights);
    net::issue_certificate(authority, each.role, each.name, order.life, each.written.file, rights);
    written.push_back(each.written);
  }
  return written;
}

}  // namespace larch::launch
