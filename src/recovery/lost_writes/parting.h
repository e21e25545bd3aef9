#pragma once

#include "consensus/members/epoch.h"
#include "recovery/backups/archive.h"

namespace larch::recovery {

// The last entry of a backup, or of the archived log.
struct Holding {
  std::string name;
  Index index;
  std::optional<Fingerprint> fingerprint;
  bool was_current = false;  // It had every write that the cluster then had.
  bool is_log = false;
};

// Of that cluster: its backups as they were taken, and then its log. Any that can't be read is left out.
std::vector<Holding> holdings_of(const Archive& archive, const std::string& cluster);
Holding holding_of(const Backup& backup);

// The name of one that may have writes which the cluster has lost. `in_cluster` gives none for an entry that
// is no longer kept, and `is_disowned` is asked then.
std::optional<std::string> find_parted(const std::vector<Holding>& holdings, const consensus::Epochs& epochs,
                                       const std::function<std::optional<Fingerprint>(Index)>& in_cluster,
                                       const std::function<bool(const Holding&)>& is_disowned = {});

}  // namespace larch::recovery
