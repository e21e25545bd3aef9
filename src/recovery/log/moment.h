#pragma once

#include <optional>
#include <string>
#include <variant>

#include "recovery/backups/archive.h"
#include "recovery/log/log_archive.h"

namespace larch::recovery {

// A backup, and how much of the archived log to replay on it.
struct Point {
  Backup backup;
  Index last;
  std::optional<state::WallTime> time;  // Of that entry. None if the backup is taken as it is.
  // How many inputs of the last entry count, if the moment lies among the requests that it recovered from
  // escrow.
  std::optional<size_t> inputs;
  std::vector<Setback> setbacks;  // Of the servers' clocks, anywhere in the log after the backup.

  static Point of(const Backup& backup) { return {backup, backup.listing.index}; }
  feed::Place end() const { return {last, inputs.value_or(feed::Place::kAllInputs)}; }
  // As much of an entry as is up to this point.
  consensus::Entry cut(consensus::Entry entry) const;
};

// The archived log, from the backup's own entry on. Throws std::runtime_error if that entry is of another
// history, by the backup's fingerprint or by `term`, which is its store's.
LogReader log_from(const Archive& archive, const Backup& backup, std::optional<Term> term = {});

struct Latest {};
using Moment = std::variant<Latest, state::WallTime, Index>;

// A skim reads only the file of the log that the moment lies in, so damage before that is found only by a
// replay.
enum class Search { whole, skim };

// Finds the last entry up to the moment, and the newest of `backups` that is no later. They are one
// cluster's, oldest first. Throws std::runtime_error unless the archive has the log between the two, whole,
// or if the servers' clocks leave it open which writes were made by then.
Point find_point(const Archive& archive, const std::vector<Backup>& backups, const Moment& moment,
                 Search search = Search::whole);

// Tells the operator of each time that the servers' clocks were set back.
void warn_of_setbacks(const Point& point);

// A part of the archived log that has no gap, from the oldest backup of its history on.
struct Stretch {
  Backup backup;
  std::optional<Index> last;  // Before the next gap.
};
// Oldest first. Empty if the log carries on from none of the backups.
std::vector<Stretch> stretches_from(const Archive& archive, const std::vector<Backup>& backups);
// For each stretch, how far to replay it to meet every archived entry up to the moment. Warns of the gaps.
std::vector<Point> points_up_to(const Archive& archive, const std::vector<Stretch>& stretches,
                                const Moment& moment, Search search = Search::whole);

// Throws std::runtime_error if the two are of different histories, or if the log ends before the backup and
// has parted from the cluster's.
void check_that_log_leads_to(const Archive& archive, const Backup& backup);

// The newest backup that the archived log carries on from, and whose entries are all surely older than that
// time. Throws std::runtime_error if a setback has put the time in doubt.
std::optional<Backup> newest_before(const Archive& archive, const std::vector<Backup>& backups,
                                    state::WallTime time);

}  // namespace larch::recovery
