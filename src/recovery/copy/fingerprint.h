#pragma once

#include <functional>
#include <optional>

#include "consensus/log/disk.h"
#include "feed/position.h"
#include "state/notes.h"

namespace larch::recovery {

// Tells one history from another, as of some entry. An index and a term can't: a cluster that has lost
// writes, or was restored, uses them again. But no two leaders make the same entry at the same microsecond,
// so the readings of the clocks in a leader's entry name the whole log up to it.
struct Fingerprint {
  Term term;    // Of the entry itself.
  Index timed;  // The last entry so far that has readings. Raft's own entries have none.
  state::WallTime time{};
  std::chrono::microseconds elapsed{};
  LARCH_FIELDS(term, timed, time, elapsed)
  bool operator==(const Fingerprint&) const = default;

  feed::Position position(uint64_t epoch = 0) const {
    return {epoch, {timed}, feed::mark_of_entry(time, elapsed)};
  }
};

using EntryAt = std::function<std::optional<consensus::Entry>(Index)>;
// Reads back from `index` as far as it must. None if the log doesn't have those entries. Masking their
// secrets makes no difference.
std::optional<Fingerprint> fingerprint_at(Index index, const EntryAt& entry_at);

}  // namespace larch::recovery
