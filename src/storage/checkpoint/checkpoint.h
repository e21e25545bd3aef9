#pragma once

#include <string>
#include <vector>

#include "consensus/log/disk.h"
#include "state/store.h"
#include "storage/files/file.h"

namespace larch::storage {

struct CheckpointFile {
  std::string name;
  uint64_t size = 0;
  std::string checksum;  // See Checksum. A table's dates from when it was written.
  bool operator==(const CheckpointFile&) const = default;
};

// What a closed store consists of.
struct Checkpoint {
  state::Bookmark bookmark;
  std::vector<CheckpointFile> files;
};

enum class OnDiskError : uint8_t { stop, fail };  // The latter throws std::system_error.

// Changes nothing and reads few tables. Throws Damaged.
Checkpoint describe_checkpoint(const Path& folder, OnDiskError on_error = OnDiskError::stop);

// The position that a bookmark holds. All zero for an empty store.
consensus::SnapshotPosition position_of(const state::Bookmark& bookmark);

}  // namespace larch::storage
