#pragma once

#include "admin/client.h"
#include "admin/status.h"
#include "recovery/copy/fingerprint.h"
#include "storage/files/file.h"

// What can still show whether the cluster has an entry in its history, once no server has it in its log.
// Terms and epochs can't, since a start from old disks makes no epoch, and its terms soon pass the old ones.
namespace larch::recovery {

enum class Fate { unknown, kept, lost };

// The servers' changes often outlast their log, and each has the mark of its entry.
Fate fate_by_changes(admin::Client& client, const admin::ClusterStatus& cluster, const Fingerprint& entry);

// The cluster keeps each archive's last report for good, and the archive notes in its folder the last that
// was acknowledged. A cluster that has gone back has an older one.
enum class Report {
  unknown,  // None was noted, or the leader is of a release that doesn't tell.
  kept,
  older,
  missing  // As after `--unfollow`, or on disks from before the first.
};
void note_acknowledged(const storage::Path& log, const state::Archived& report);
std::optional<state::Archived> read_acknowledged(const storage::Path& log);  // Throws storage::Damaged.
Report last_report(admin::Client& client, const storage::Path& log);         // Throws admin::Unreachable.

}  // namespace larch::recovery
