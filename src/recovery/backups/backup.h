#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <stop_token>

#include "config/config.h"
#include "recovery/log/moment.h"

namespace larch::recovery {

struct BackupOptions {
  ServerId
      source;  // None: the last backup's source if it is a sound follower, else another, else the leader.
  uint64_t bytes_per_second = 100 << 20;
  std::chrono::seconds patience{30};         // With a source that is silent, or behind.
  std::optional<size_t> keep;                // Then delete all but this many of this cluster's.
  bool allow_stale = false;                  // Take what the source has, even if the cluster has no leader.
  std::vector<wire::ServerAddress> members;  // If they are known better than the configuration has them.
  std::stop_token stop;
};

struct BackupReport {
  Backup backup;
  uint64_t bytes_copied = 0;
  // What in the folder may have writes that the cluster has lost. Then `keep` has deleted nothing.
  std::optional<std::string> parted;
};

// Adds a backup that holds every write acknowledged before the call. Throws std::runtime_error; a later call
// keeps the files that arrived.
BackupReport take_backup(const config::Config& config, const Archive& archive, const BackupOptions& options);

}  // namespace larch::recovery
