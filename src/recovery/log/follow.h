#pragma once

#include "recovery/backups/backup.h"

namespace larch::recovery {

// The cluster may have lost writes that the archive holds, so no later start can carry on either.
struct ArchiveParted : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Adds the cluster's log to the archive until the process ends, which may be at any instant. It takes a
// backup whenever the archive has none that its log carries on from. It outwaits any fault of the cluster's,
// and throws std::runtime_error only if the archive can't be written, or holds another history, or if the
// certificates become another cluster's.
[[noreturn]] void follow_log(const config::Config& config, Archive& archive, const BackupOptions& options);

}  // namespace larch::recovery
