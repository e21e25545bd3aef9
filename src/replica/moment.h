#pragma once

#include <optional>
#include <string>
#include <variant>

#include "replica/archive.h"
#include "state/notes.h"

namespace larch::replica {

// A backup, and how much of the archived log to replay on it.
struct Point {
  Backup backup;
  Index last;
  std::optional<state::WallTime> time;  // Of that entry. None if the backup is taken as it is.

  static Point of(const Backup& backup) { return {backup, backup.listing.index}; }
};

struct Latest {};
using Moment = std::variant<Latest, state::WallTime, Index>;

// Finds the last entry up to the moment, and the newest of `backups` that is no later. They are one
// cluster's, oldest first. Throws std::runtime_error unless the archive has the log between the two, whole.
Point find_point(const Archive& archive, const std::vector<Backup>& backups, const Moment& moment);

// The oldest backup that the archived log carries on from.
Backup oldest_followed(const Archive& archive, const std::vector<Backup>& backups);
// The newest such backup whose last entry is older than that time.
std::optional<Backup> newest_before(const Archive& archive, const std::vector<Backup>& backups,
                                    state::WallTime time);

}  // namespace larch::replica
