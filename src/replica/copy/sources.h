#pragma once

#include "admin/status.h"

// Whom a server that is behind takes its data from. The leader comes last, since it has the most to do.
// Before that come those at the server's own site, and then those that no commit waits for.
namespace larch::replica {

// Also those that don't answer now.
std::vector<ServerId> sources_of_log(const admin::ClusterStatus& cluster, ServerId self);

// Each server has files of its own, so a copy that began from `previous` keeps to it. None if that is away
// and `may_wait`, or if no sound store is near `at_least`.
ServerId source_of_store(const admin::ClusterStatus& cluster, ServerId self, Index at_least,
                         ServerId previous, bool may_wait);

}  // namespace larch::replica
