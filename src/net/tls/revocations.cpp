#include "net/tls/revocations.h"

#include <fmt/core.h>

#include "base/file.h"
#include "base/log.h"
#include "net/tls/authority.h"

namespace larch::net {

Revocations::Revocations(const std::filesystem::path& authority)
    : folder_(authority.parent_path()), cluster_(cluster_id_of(authority)) {}

std::filesystem::path Revocations::mark_of(const std::string& certificate) const {
  return folder_ / fmt::format("{}.revoked-in-{}", certificate, cluster_);
}

void Revocations::add(ServerId server) {
  const std::string name = fmt::format("server-{}", server.value);
  const MutexLock lock(mutex_);
  try {
    if (told_.insert(name).second && !exists(mark_of(name))) replace_file(mark_of(name), "");
  } catch (const std::system_error& error) {
    log::warning("{} is revoked, but the next start won't know until a member says so: {}", name,
                 error.what());
  }
}

bool Revocations::covers(const wire::Peer& peer) const {
  const MutexLock lock(mutex_);
  std::error_code unreadable;
  return peer.role == wire::Role::server &&
         (told_.contains(peer.name) || exists(mark_of(peer.name), unreadable));
}

}  // namespace larch::net
