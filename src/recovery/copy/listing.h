#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "storage/checkpoint/checkpoint.h"

namespace larch::recovery {

// The files of a checkpoint, as a server offers them and as a backup records them.
struct Listing {
  Index index;  // The last log entry that they hold.
  std::vector<storage::CheckpointFile> files;

  uint64_t bytes() const;
};

void to_json(nlohmann::json& json, const Listing& listing);
// Throws if a name or checksum could lead outside a folder.
void from_json(const nlohmann::json& json, Listing& listing);

}  // namespace larch::recovery
