#pragma once

#include <vector>

#include "consensus/disk.h"

namespace larch::replica {

// The answer to `log_read`.
struct LogPiece {
  std::vector<consensus::Entry> entries;
  bool has_more = false;  // The server has committed entries after these.
  LARCH_FIELDS(entries, has_more)
  LARCH_ADDED_FIELDS()
};

}  // namespace larch::replica
