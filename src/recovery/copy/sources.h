#pragma once

#include "admin/status.h"

// Whom a server that is behind takes its data from. Its own site comes first. There, and then elsewhere, come
// those that no commit waits for, then the other followers, and then the leader, which has the most to do.
namespace larch::recovery {

// Also those that don't answer now.
std::vector<ServerId> sources_of_log(const admin::ClusterStatus& cluster, ServerId self);

// Each server has files of its own, so a copy that began from `previous` keeps to it. None if that is away
// and `may_wait`, or if no sound store is near `at_least`. Those that have `failed` come last, in that order.
ServerId source_of_store(const admin::ClusterStatus& cluster, ServerId self, Index at_least,
                         ServerId previous, bool may_wait, const std::vector<ServerId>& failed = {});

// Nothing can commit until this server has caught up.
bool commits_wait_for(const admin::ClusterStatus& cluster, ServerId self);

// A small store that is written over and over has a day of log that is far larger than itself. `log_bytes`
// have brought `entries_done`.
bool is_copy_quicker(uint64_t store_bytes, uint64_t log_bytes, uint64_t entries_done, uint64_t entries_left);

}  // namespace larch::recovery
