#include "replica/moment.h"

#include <fmt/core.h>

#include "admin/times.h"
#include "replica/log_archive.h"

namespace larch::replica {
namespace {

bool is_after(const Moment& moment, Index index, state::WallTime time) {
  if (const auto* entry = std::get_if<Index>(&moment)) return index > *entry;
  const auto* limit = std::get_if<state::WallTime>(&moment);
  return limit != nullptr && time > *limit;
}

// None if the backup is later than the moment.
std::optional<Point> search_from(const Archive& archive, const Backup& backup, const Moment& moment) {
  if (is_after(moment, backup.listing.index, admin::parse_time(backup.began))) return std::nullopt;
  const auto* wanted = std::get_if<Index>(&moment);
  if (wanted != nullptr && *wanted == backup.listing.index) return Point::of(backup);

  const storage::Path folder = archive.log_folder(backup.cluster);
  LogReader log(folder, backup.listing.index);
  std::optional<Point> point;
  while (const std::optional<DatedEntry> dated = log.next()) {
    if (is_after(moment, dated->entry.index, dated->time)) return point;
    if (!point) point = Point::of(backup);
    point->last = dated->entry.index;
    point->time = dated->time;
    if (wanted != nullptr && *wanted == point->last) return point;
  }
  if (std::holds_alternative<Latest>(moment)) return point.value_or(Point::of(backup));
  if (!point) return std::nullopt;  // The log has yet to reach this backup, but may reach the moment.
  throw std::runtime_error(fmt::format(
      "the archived log ends before that, at {} with entry {}; `--at latest` takes all that there is",
      admin::format_time(*point->time), point->last.value));
}

}  // namespace

Point find_point(const Archive& archive, const std::vector<Backup>& backups, const Moment& moment) {
  for (auto backup = backups.rbegin(); backup != backups.rend(); ++backup) {
    if (std::optional<Point> point = search_from(archive, *backup, moment)) return std::move(*point);
  }
  throw std::runtime_error(fmt::format(
      "no backup that the archived log carries on from is that old; the oldest began at {}, and has entry {}",
      backups.at(0).began, backups.at(0).listing.index.value));
}

Backup oldest_followed(const Archive& archive, const std::vector<Backup>& backups) {
  const Index began = read_log_head(archive.log_folder(backups.at(0).cluster)).began;
  for (const Backup& backup : backups) {
    if (began && backup.listing.index >= began) return backup;
  }
  throw std::runtime_error("every backup is older than the archived log; take another");
}

std::optional<Backup> newest_before(const Archive& archive, const std::vector<Backup>& backups,
                                    state::WallTime time) {
  const storage::Path folder = archive.log_folder(backups.at(0).cluster);
  const Index began = read_log_head(folder).began;
  for (auto backup = backups.rbegin(); backup != backups.rend() && backup->listing.index >= began; ++backup) {
    if (admin::parse_time(backup->began) >= time) continue;
    const std::optional<DatedEntry> last = LogReader(folder, backup->listing.index).next();
    if (last && last->time < time) return *backup;
  }
  return std::nullopt;
}

}  // namespace larch::replica
