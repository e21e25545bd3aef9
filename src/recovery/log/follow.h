#pragma once

#include "recovery/backups/backup.h"

namespace larch::recovery {

// Adds the cluster's log to the archive until the process ends, which may be at any instant. It takes a
// backup whenever the archive has none that its log carries on from. It outwaits any fault of the cluster's,
// and throws std::runtime_error only if the archive can't be written, or holds another history, or if the
// certificates become another cluster's.
[[noreturn]] void follow_log(const config::Config& config, Archive& archive, const BackupOptions& options);

}  // namespace larch::recovery
