#pragma once

#include <functional>

#include "recovery/log/log_archive.h"
#include "usage/visit.h"

// Who touched which chart, taken out of the log so that it can be kept for longer. Its folder is laid out as
// an archived log's. Each entry there is a link, which has the SHA-256 of the one before.
namespace larch::recovery {

struct Access {
  state::WallTime from{};  // The touches lie between these.
  state::WallTime to{};
  usage::Visit noted;
  LARCH_OPEN_FIELDS(from, to, noted)
};

struct AccessLink {
  std::string previous;  // Random in the first.
  Index first_entry;     // Of the log. If it is not the one after the last link's, those between are lost.
  Index last_entry;
  state::WallTime time{};           // Of the last.
  Index kept_from{1};               // Earlier links may be deleted.
  state::WallTime longest_delay{};  // So far, from an access until its link.
  std::string accesses;             // Encoded one after another, since a list has a limit.
  LARCH_OPEN_FIELDS(previous, first_entry, last_entry, time, kept_from, longest_delay, accesses)
};

class AccessWriter {
 public:
  // It makes the folder only if `is_wanted`, or once a chart has been touched. Without `keep`, nothing is
  // deleted.
  AccessWriter(storage::Path folder, bool is_wanted, std::optional<std::chrono::days> keep,
               uint64_t segment_bytes = kSegmentBytes);

  // For each entry of the log, in order. Those that it has had already are passed over.
  void take(Index entry, state::WallTime time, const state::Entry& contents);
  // Makes a link of the entries from `first` through `last`, which is durable when it returns.
  void append(Index first, Index last, state::WallTime time);

 private:
  void open();
  void see_to_upkeep();

  const storage::Path folder_;
  const std::optional<std::chrono::days> keep_;
  const uint64_t segment_bytes_;
  std::optional<LogWriter> writer_;
  std::string taken_;
  state::WallTime earliest_taken_ = state::WallTime::max();
  AccessLink next_;  // With the last link's entries and time.
  state::WallTime upkeep_at_{};
  bool must_drop_ = false;
};

struct AccessQuestion {
  std::optional<state::WallTime> since;
  std::optional<state::WallTime> until;
  std::vector<std::string> seals;
  std::function<bool(const Access&)> concerns;  // By default all do. Each that does is remembered.
};

struct AccessSummary {
  state::WallTime begins{};
  state::WallTime ends{};
  std::string seal;  // Of the last link that was read. It stands for all up to there.
  size_t gaps = 0;   // Each has had a warning.
  std::vector<std::string> seals_found;
};

// By an operator, as one that is damaged has to be.
inline bool is_set_aside(const storage::Path& folder) { return folder.has_extension(); }

// Visits each access between those times once, in the order of the log. Throws storage::Damaged if what it
// reads has been changed, or if the record has lost either end. It first visits what lies before the damage.
AccessSummary read_accesses(const storage::Path& folder, const AccessQuestion& question,
                            const std::function<void(const Access&)>& visit);

}  // namespace larch::recovery
