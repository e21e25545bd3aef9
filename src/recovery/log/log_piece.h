#pragma once

#include <vector>

#include "consensus/log/disk.h"

namespace larch::recovery {

inline constexpr uint64_t kMaxLogPieceBytes = 4 << 20;  // Unless its first two entries are larger.

// The answer to `log_read`.
struct LogPiece {
  std::vector<consensus::Entry> entries;
  bool has_more = false;  // The server has committed entries after these.
  LARCH_FIELDS(entries, has_more)
  LARCH_ADDED_FIELDS()
};

}  // namespace larch::recovery
