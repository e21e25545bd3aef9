#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "base/id.h"
#include "base/threads/mutex.h"
#include "wire/transport.h"

namespace larch::net {

// The servers that an agent or tool has been told are revoked. Each leaves an empty file beside the
// authority's certificate, so that the next start knows too. The file names the cluster, as a restore's may
// take its place. Thread-safe.
class Revocations {
 public:
  explicit Revocations(const std::filesystem::path& authority);

  void add(ServerId server);
  bool covers(const wire::Peer& peer) const;
  std::filesystem::path mark_of(const std::string& certificate) const;

 private:
  const std::filesystem::path folder_;
  const std::string cluster_;
  mutable Mutex mutex_;
  std::set<std::string> told_ ABSL_GUARDED_BY(mutex_);  // The folder may be read-only.
};

}  // namespace larch::net
