#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "net/tls/tls.h"
#include "storage/data_folder.h"

namespace larch::replica {

using Call = std::pair<SessionId, RequestNumber>;

// What a server is to give up, but the new history has too: in a deposed leader's entries, in those that a
// keeper never got, or among the deposits that began its epoch.
struct Survivors {
  Index kept;            // Both logs are the same up to here.
  std::set<Call> calls;  // In the new history's later entries.
  bool are_all = true;   // False if no server has those entries any more.
};

// As far as the folder still has them.
void for_each_entry(storage::DataFolder& folder, Index after, Index through,
                    const std::function<void(const consensus::Entry&)>& visit);

// Reads the survivors from the cluster's logs, unless the parting is exact. None if no leader answers.
std::optional<Survivors> find_survivors(storage::DataFolder& folder, const consensus::Parting& parting,
                                        std::shared_ptr<net::Tls> tls);

}  // namespace larch::replica
