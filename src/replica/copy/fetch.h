#pragma once

#include <functional>
#include <optional>
#include <stop_token>

#include "consensus/disk.h"
#include "net/tls/tls.h"
#include "storage/data_folder.h"
#include "wire/cluster_messages.h"

namespace larch::replica {

struct FetchOptions {
  uint64_t bytes_per_second = 200 << 20;
  // A copy of a whole checkpoint fails before it begins, unless it would leave this much of the disk free.
  std::optional<uint64_t> keep_free;
  Duration patience = 20s;   // For each answer of the source, through retries and broken connections.
  Duration long_pass = 60s;  // A copy that took longer is brought up to date from a newer checkpoint.
  bool allow_stale = false;  // Also from a server that has not caught up since it started.
  std::stop_token stop;      // Ends the fetch, within a few seconds if the source is silent.
  // Whether there is another source by now. If so, one that can't be reached gets no patience.
  std::function<bool()> is_replaced = [] { return false; };
  // Called once, when the passes have become short. The copy then goes on until it reaches the result.
  std::function<Index()> last_needed = [] { return Index{}; };
};

// Rebuilds a replica: copies a checkpoint that stands at `at_least` or later into folder.incoming_folder(),
// checks it, syncs it, and returns its position. The caller then calls folder.install_incoming().
// Blocks for as long as it takes. Throws std::runtime_error if it fails or is stopped; the next call, also
// after a restart, keeps what it can of the files that arrived.
consensus::SnapshotPosition fetch_checkpoint(storage::DataFolder& folder, const wire::ServerAddress& source,
                                             const std::shared_ptr<net::Tls>& tls, Index at_least,
                                             const FetchOptions& options = {});

}  // namespace larch::replica
