#include "replica/backup.h"

#include <fmt/chrono.h>

#include <xxhash.h>

#include <nlohmann/json.hpp>

#include "admin/status.h"
#include "base/codec.h"
#include "launch/setup.h"
#include "net/authority.h"
#include "net/descriptor.h"
#include "replica/download.h"
#include "replica/log_source.h"
#include "replica/replay.h"
#include "state/ledger.h"
#include "state/restore.h"

namespace larch::replica {
namespace {

// A server that has only just been rebuilt has no log up to its checkpoint, but will have for the next.
constexpr int kTriesForAFingerprint = 3;
constexpr Duration kLeastPatience = 5s;

Index least_entry_of_a_backup(const std::vector<admin::Answer>& answers) {
  if (const std::optional<Index> end = end_of_acknowledged_writes(answers)) return *end;
  throw std::runtime_error(
      "the cluster has no working majority, so a backup could lack recent writes; "
      "--allow-stale takes one all the same");
}

std::optional<Fingerprint> fingerprint_on(admin::Client& client, ServerId server, Index index,
                                          Duration patience) {
  return fingerprint_at(index, [&](Index wanted) -> std::optional<consensus::Entry> {
    try {
      const std::string arguments = nlohmann::json{{"first", wanted.value}}.dump();
      return codec::decode<LogPiece>(client.call(server, "log_read", arguments, patience)).entries.at(0);
    } catch (const Error& refusal) {
      if (refusal.status() != Status::view_lost) throw;
      return std::nullopt;
    }
  });
}

// Each server has files of its own, so only a backup from the same one as before is incremental.
ServerId choose_source(const admin::ClusterStatus& cluster, const Archive& archive, const std::string& id) {
  ServerId previous;
  try {
    previous = archive.backups_of_one(id).back().source;
  } catch (const std::runtime_error&) {
    previous = {};
  }
  const auto merit = [&](const admin::ServerStatus& server) {
    return std::tuple(server.reachable, server.verified, server.voter.value_or(false),
                      server.id != cluster.leader, server.id == previous, server.applied_index);
  };
  return std::ranges::max(cluster.servers, {}, merit).id;
}

// The old cluster, or another restore, may have given out any number of fences since the point, and only time
// bounds that. The new authority's date is a time on which all founders agree. A second is worth four
// elections.
Fence fence_after_every_earlier_cluster(const config::Config& config) {
  constexpr std::chrono::sys_days kEpoch = std::chrono::year(2020) / 1 / 1;
  const int64_t seconds = (net::issue_time_of(config.admin_tls().authority) - kEpoch) / 1s;
  return {static_cast<uint64_t>(std::max<int64_t>(seconds, 0)) * 4 * state::kFencesSkippedEachTerm};
}

}  // namespace

BackupReport take_backup(const config::Config& config, const Archive& archive, const BackupOptions& options) {
  Backup backup{.began = fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr))),
                .cluster = config.cluster_id(),
                .may_be_stale = options.allow_stale};
  storage::make_folder(archive.folder());
  storage::make_folder(archive.files_folder());
  const storage::File lock = storage::lock_folder(archive.folder());

  admin::Client client(config);
  std::vector<admin::Answer> answers = client.survey();
  if (!options.allow_stale && !admin::summarize(answers).leader) {
    client.find_leader();
    answers = client.survey();
  }
  Index at_least = options.allow_stale ? Index{} : least_entry_of_a_backup(answers);
  backup.source =
      options.source ? options.source : choose_source(admin::summarize(answers), archive, backup.cluster);

  const FetchOptions fetch{
      .bytes_per_second = options.bytes_per_second, .patience = options.patience, .stop = options.stop};
  std::optional<Download> download;
  for (int tries = options.allow_stale ? 1 : kTriesForAFingerprint; tries > 0 && !backup.fingerprint;
       --tries) {
    backup.listing = download.emplace(ask_of(client, backup.source), at_least, fetch).listing();
    backup.fingerprint = fingerprint_on(client, backup.source, backup.listing.index,
                                        std::max<Duration>(options.patience, kLeastPatience));
    at_least = backup.listing.index + 1;
  }
  for (const storage::CheckpointFile& file : backup.listing.files)
    download->copy(file, archive.place_of(file));
  archive.add(backup);
  if (options.keep) archive.keep_newest(backup.cluster, *options.keep);
  return {backup, download->bytes_received()};
}

void restore_server(const Archive& archive, const Point& point, const config::Config& config, ServerId id) {
  if (config.cluster_id() == point.backup.cluster) {
    throw std::runtime_error(
        "these are the certificates of the cluster that was backed up, whose servers could then join the new "
        "one; make new certificates in an empty folder with `larch init`");
  }
  net::raise_descriptor_limit();  // A store keeps every table open.
  const consensus::Membership founders = launch::founders_of(config);
  storage::DataFolder::form_from(
      config.server(id).data, {config.cluster_id(), id}, [&](const storage::Path& into) {
        archive.check(point.backup, into);
        storage::RocksStore store(into, {.memory_bytes = config.memory_bytes});
        Replay(store).run_to(archive, point);
        consensus::SnapshotPosition position = storage::position_of(store.bookmark());
        position.membership = founders;
        const Fence fence = fence_after_every_earlier_cluster(config);
        // Cluster time is the sum of every entry's microseconds, so two histories differ in it.
        const auto clock = state::Rows(store).only<state::ClusterTime>(state::Table::clock);
        const std::string origin =
            fmt::format("{} {} {} {} {} {}", point.backup.cluster, position.index.value,
                        point.inputs.value_or(0), position.term.value, clock.count(), fence.value);
        state::begin_anew(store, {position.index, codec::encode(position)},
                          {.origin = XXH3_64bits(origin.data(), origin.size()), .least_fence = fence});
      });
}

}  // namespace larch::replica
