#pragma once

#include "bulk/options.h"
#include "recovery/backups/archive.h"

// Loads extracts without a cluster, by writing a store's tables directly.
namespace larch::bulk {

// Adds a backup that holds what loading the files, in order, into an empty cluster would give. If it throws
// std::runtime_error or is killed, it has added none, and the next call for that folder keeps its work.
recovery::Backup load(const Options& options, const recovery::Archive& archive, Progress& progress);

}  // namespace larch::bulk
