#include "recovery/lost_writes/parting.h"

#include <fmt/core.h>

#include "base/log.h"
#include "recovery/log/log_archive.h"

namespace larch::recovery {
namespace {

bool is_left_by(const Holding& held, const consensus::Epoch& epoch) {
  if (!held.fingerprint || held.fingerprint->term >= epoch.term) return false;
  return held.index > epoch.follows || (epoch.follows_term && held.fingerprint->term > epoch.follows_term);
}

bool is_ahead_of(const Holding& held, const Holding& later) {
  return held.index > later.index ||
         (held.fingerprint && later.fingerprint && held.fingerprint->term > later.fingerprint->term);
}

}  // namespace

Holding holding_of(const Backup& backup) {
  return {fmt::format("backup {}", backup.number), backup.listing.index, backup.fingerprint,
          backup.says_if_stale && !backup.may_be_stale};
}

std::vector<Holding> holdings_of(const Archive& archive, const std::string& cluster) {
  std::vector<Holding> holdings;
  try {
    std::vector<Backup> backups = archive.backups_of(cluster);
    std::ranges::sort(backups, {}, &Backup::number);
    std::ranges::transform(backups, std::back_inserter(holdings), holding_of);
    if (!exists(archive.log_folder(cluster))) return holdings;
    const LogHead head = read_log_head(archive.log_folder(cluster));
    holdings.push_back({.name = "the archived log", .index = head.last.index, .is_log = true});
    if (head.fingerprint.timed) holdings.back().fingerprint = head.fingerprint;
  } catch (const std::runtime_error& error) {
    log::warning("{}", error.what());
  }
  return holdings;
}

std::optional<std::string> find_parted(const std::vector<Holding>& holdings, const consensus::Epochs& epochs,
                                       const std::function<std::optional<Fingerprint>(Index)>& in_cluster,
                                       const std::function<bool(const Holding&)>& is_disowned) {
  for (auto held = holdings.begin(); held != holdings.end(); ++held) {
    const auto went_back = [&](const Holding& later) {
      return later.was_current && is_ahead_of(*held, later);
    };
    if (std::any_of(held + 1, holdings.end(), went_back)) return held->name;
    const auto theirs = held->fingerprint ? in_cluster(held->index) : std::nullopt;
    if (theirs ? theirs != held->fingerprint
               : std::ranges::any_of(epochs.all, std::bind_front(is_left_by, std::cref(*held)))) {
      return held->name;
    }
    if (!theirs && held->fingerprint && is_disowned && is_disowned(*held)) return held->name;
  }
  return std::nullopt;
}

}  // namespace larch::recovery
