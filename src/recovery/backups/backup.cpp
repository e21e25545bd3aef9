#include "recovery/backups/backup.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "admin/status.h"
#include "base/log.h"
#include "consensus/members/standby.h"
#include "recovery/copy/download.h"
#include "recovery/log/log_source.h"
#include "recovery/log/replay.h"
#include "recovery/lost_writes/parting.h"
#include "recovery/lost_writes/witnesses.h"
#include "state/ledger.h"
#include "storage/files/as_owner.h"
#include "storage/files/sealed.h"

namespace larch::recovery {
namespace {

// A server that has only just been rebuilt has no log up to its checkpoint, but will have for the next.
constexpr int kTriesForAFingerprint = 3;
constexpr Duration kLeastPatience = 5s;
constexpr uint64_t kRoomForLog = 32 << 20;

struct Source {
  ServerId id;
  Index at_least;
};

// A server that can't tell whether an operator's rights still hold gives its data only for its own key.
class Callers {
 public:
  Callers(admin::Client& operators, const config::Config& config) : operators_(operators), config_(config) {}

  admin::Client& of(ServerId server) {
    const auto found = with_own_key_.find(server);
    return found == with_own_key_.end() ? operators_ : found->second;
  }
  // False if that key isn't here, or is in use already.
  bool take_key_of(ServerId server) {
    const net::TlsFiles files = config_.server_tls(server);
    return exists(files.identity) && with_own_key_.try_emplace(server, operators_.servers(), files).second;
  }

 private:
  admin::Client& operators_;
  const config::Config& config_;
  std::map<ServerId, admin::Client> with_own_key_;
};

Index least_entry_of_a_backup(const std::vector<admin::Answer>& answers) {
  if (const std::optional<Index> end = end_of_acknowledged_writes(answers)) return *end;
  throw std::runtime_error(
      "the cluster has no working majority, so a backup could lack recent writes; "
      "--allow-stale takes one all the same");
}

// Trouble with earlier backups must not keep this one from being taken, here or in drop_leftovers.
ServerId last_source(const Archive& archive, const std::string& cluster) {
  try {
    return archive.last_source(cluster);
  } catch (const std::runtime_error&) {
    return {};
  }
}

// What interrupted backups left, unless `coming` has a use for it.
void drop_leftovers(const Archive& archive, const Listing& coming) {
  try {
    archive.drop_unneeded_files(coming);
  } catch (const std::runtime_error& error) {
    log::warning("{}", error.what());
  }
}

// A full disk would stop the archive.
void check_room(const Archive& archive, std::span<const storage::CheckpointFile> files) {
  Download::check_room(files, std::bind_front(&Archive::place_of, &archive), kRoomForLog);
}

// The log grows meanwhile, and needs the room more than half a backup does.
void copy_files(Download& download, const Archive& archive) {
  try {
    for (const storage::CheckpointFile& file : download.listing().files) {
      check_room(archive, {&file, 1});
      download.copy(file, archive.place_of(file));
    }
  } catch (const NoRoomForCopy&) {
    drop_leftovers(archive, {});
    throw;
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::no_space_on_device) drop_leftovers(archive, {});
    throw;
  }
}

bool has_sound_store(const admin::ServerStatus& server) {
  const auto health = server.counters.find("store_health");
  return health == server.counters.end() || health->second == 0;
}

// The best first, and at least one. Each server has files of its own, so only a backup from the same one as
// before is incremental, even if that leads by now.
std::vector<Source> sources_among(const std::vector<admin::Answer>& answers, ServerId previous,
                                  const BackupOptions& options) {
  const Index needed = options.allow_stale ? Index{} : least_entry_of_a_backup(answers);
  if (options.source) return {{options.source, needed}};
  admin::ClusterStatus cluster = admin::summarize(answers);
  if (!std::ranges::all_of(cluster.servers, &admin::ServerStatus::is_arbiter))
    std::erase_if(cluster.servers, std::mem_fn(&admin::ServerStatus::is_arbiter));
  Index furthest;
  for (const admin::ServerStatus& server : cluster.servers) {
    if (server.verified) furthest = std::max(furthest, server.applied_index);
  }
  // Without a leader, none will get further than it is, but for a replica that is replaying its log.
  const auto reach = [&](const admin::ServerStatus& server) {
    if (cluster.leader && server.verified) return furthest;
    const bool replays = server.has_role(consensus::Role::replica) && has_sound_store(server);
    return replays ? server.commit_index : server.applied_index;
  };
  std::ranges::stable_sort(cluster.servers, std::greater(), [&](const admin::ServerStatus& server) {
    return std::tuple(server.reachable, cluster.leader && server.verified, reach(server), server.verified,
                      has_sound_store(server), server.id == previous,
                      server.sound && server.has_role(consensus::Role::replica), server.voter.value_or(false),
                      server.id != cluster.leader, server.applied_index);
  });
  std::vector<Source> sources;
  for (const admin::ServerStatus& server : cluster.servers) {
    if (sources.empty() || server.reachable)
      sources.push_back({server.id, options.allow_stale ? reach(server) : needed});
  }
  return sources;
}

std::optional<Fingerprint> fingerprint_on(admin::Client& client, ServerId server, Index index,
                                          const FetchOptions& options) {
  return fingerprint_at(index, [&](Index wanted) -> std::optional<consensus::Entry> {
    try {
      const std::string arguments =
          nlohmann::json{{"first", wanted.value}, {"stale", options.allow_stale}}.dump();
      const Duration patience = std::max(options.patience, kLeastPatience);
      return codec::decode<LogPiece>(client.call(server, "log_read", arguments, patience)).entries.at(0);
    } catch (const Error& refusal) {
      if (refusal.status() != Status::view_lost) throw;
    } catch (const admin::Unreachable&) {
      if (!options.allow_stale) throw;  // After a power cut, a store may be ahead of its log.
    }
    return std::nullopt;
  });
}

// Sets the backup's source, listing and fingerprint.
std::unique_ptr<Download> open_on(admin::Client& client, Source source, const FetchOptions& options,
                                  Backup& backup) {
  std::unique_ptr<Download> download;
  backup.source = source.id;
  for (int tries = options.allow_stale ? 1 : kTriesForAFingerprint; tries > 0 && !backup.fingerprint;
       --tries) {
    download.reset();
    download = std::make_unique<Download>(ask_of(client, source.id), source.at_least, options);
    backup.listing = download->listing();
    backup.fingerprint = fingerprint_on(client, source.id, backup.listing.index, options);
    source.at_least = backup.listing.index + 1;
  }
  return download;
}

std::unique_ptr<Download> open_on(Callers& callers, Source source, const FetchOptions& options,
                                  Backup& backup) {
  const auto has_another_key = [&](Status status) {
    return status == Status::denied && options.allow_stale && callers.take_key_of(source.id);
  };
  try {
    return open_on(callers.of(source.id), source, options, backup);
  } catch (const SourceFailed& failure) {
    if (!has_another_key(failure.status())) throw;
  } catch (const Error& refusal) {
    if (!has_another_key(refusal.status())) throw;
  }
  return open_on(callers.of(source.id), source, options, backup);
}

// A server may look sound, and yet be cut off from the others, or be copying the leader's store. And only the
// last source's files may fit.
std::unique_ptr<Download> open_first(Callers& callers, std::span<const Source> sources,
                                     const FetchOptions& options, const Archive& archive, Backup& backup,
                                     const std::function<void()>& make_room) {
  const auto open_next = [&] {
    backup.fingerprint.reset();
    std::unique_ptr<Download> download = open_on(callers, sources.front(), options, backup);
    drop_leftovers(archive, backup.listing);
    make_room();
    check_room(archive, backup.listing.files);
    return download;
  };
  for (; sources.size() > 1; sources = sources.subspan(1)) {
    try {
      return open_next();
    } catch (const std::runtime_error& error) {
      if (options.stop.stop_requested()) throw;
      log::warning("{}, so server {} is tried", error.what(), sources[1].id.value);
    }
  }
  return open_next();
}

// Returns the bytes received from the source that served. A bad block shows only once it has been copied.
uint64_t copy_first_sound(Callers& callers, std::vector<Source> sources, const FetchOptions& options,
                          const Archive& archive, Backup& backup, const std::function<void()>& make_room) {
  for (;;) {
    const std::unique_ptr<Download> download =
        open_first(callers, sources, options, archive, backup, make_room);
    archive.note_source(backup);
    const auto try_next = [&]<class Failure>(const Failure& failure) {
      sources.erase(sources.begin(), std::next(std::ranges::find(sources, backup.source, &Source::id)));
      if (sources.empty()) throw Failure(failure);
      log::warning("{}, so server {} is tried", failure.what(), sources.front().id.value);
    };
    try {
      copy_files(*download, archive);
      return download->bytes_received();
    } catch (const storage::Damaged& damage) {
      try_next(storage::Damaged(
          fmt::format("cannot copy from server {}: {}", backup.source.value, damage.what())));
    } catch (const SourceFailed& failure) {
      try_next(failure);
    }
  }
}

// `holdings` date from before the backup began, so it has all of them that the cluster has.
std::optional<std::string> holder_of_lost_writes(Callers& callers, const Archive& archive,
                                                 const Backup& backup, std::vector<Holding> holdings,
                                                 const admin::ClusterStatus& cluster) {
  const storage::Path log = archive.log_folder(backup.cluster);
  if (has_parted(log)) return "the archived log";
  if (exists(log) && !first_entries_of_files(log).empty()) {
    try {
      read_log_head(log);
    } catch (const std::runtime_error&) {
      return "the archived log, whose head can't be read,";
    }
  }
  const storage::Path mark = archive.folder() / ("parted-" + backup.cluster);  // The signs don't last.
  if (exists(mark)) return storage::read_sealed(mark);
  std::vector<ServerId> witnesses{backup.source};
  for (const admin::ServerStatus& server : cluster.servers) {
    if (server.sound && server.id != backup.source) witnesses.push_back(server.id);
  }
  const auto in_cluster = [&](Index index) {
    std::optional<Fingerprint> found;
    for (auto server = witnesses.begin();
         !found && server != witnesses.end() && index <= backup.listing.index;) {
      try {
        found = fingerprint_on(callers.of(*server), *server, index,
                               {.patience = 0s, .allow_stale = backup.may_be_stale});
        ++server;
      } catch (const std::runtime_error&) {
        if (backup.may_be_stale && callers.take_key_of(*server)) continue;
        server = witnesses.erase(server);
      }
    }
    return found;
  };
  const auto is_disowned = [&](const Holding& held) {
    admin::Client& client = callers.of(backup.source);
    const Fate fate = fate_by_changes(client, cluster, *held.fingerprint);
    if (fate != Fate::unknown) return fate == Fate::lost;
    return held.is_log && cluster.leader && last_report(client, log) == Report::older;
  };
  holdings.push_back(holding_of(backup));
  std::optional<std::string> holder = find_parted(holdings, cluster.epochs, in_cluster, is_disowned);
  if (holder) storage::write_sealed(mark, *holder);
  return holder;
}

}  // namespace

BackupReport take_backup(const config::Config& config, const Archive& archive, const BackupOptions& options) {
  const auto began = std::chrono::system_clock::now().time_since_epoch();
  Backup backup{.began = fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr))),
                .cluster = config.cluster_id(),
                .may_be_stale = options.allow_stale};
  admin::Client client(options.members.empty() ? config.addresses() : options.members, config.admin_tls());
  archive.create();
  const storage::AsOwner as_owner(archive.owned_folder());
  const storage::File lock = archive.lock();
  remove_abandoned_scratch(archive.folder());

  std::vector<Holding> holdings;
  if (options.keep) holdings = holdings_of(archive, backup.cluster);
  std::vector<admin::Answer> answers = client.survey();
  if (!options.allow_stale && !admin::summarize(answers).leader) {
    client.find_leader();
    answers = client.survey();
  }
  const FetchOptions fetch{.bytes_per_second = options.bytes_per_second,
                           .patience = options.patience,
                           .allow_stale = options.allow_stale,
                           .stop = options.stop};
  Callers callers(client, config);
  std::optional<std::string> parted;
  const auto prune = [&] {
    parted = holder_of_lost_writes(callers, archive, backup, holdings, admin::summarize(answers));
    if (!parted) archive.keep_newest(backup.cluster, *options.keep, backup.listing);
  };
  // Those that would go even if this one failed go first, or a full disk could never be freed.
  const auto make_room = [&] {
    try {
      if (options.keep && archive.backups_of(backup.cluster).size() > *options.keep) prune();
    } catch (const std::runtime_error& error) {
      log::warning("{}", error.what());
    }
  };
  const uint64_t received =
      copy_first_sound(callers, sources_among(answers, last_source(archive, backup.cluster), options), fetch,
                       archive, backup, make_room);
  archive.add(backup);
  if (options.keep) prune();
  try {
    if (!options.allow_stale)
      client.call_leader("backed_up", fmt::format(R"({{"time":{}}})", began / 1us), 3s);
  } catch (const std::runtime_error& error) {
    log::warning("the backup is sound, but the cluster's metrics don't show it: {}", error.what());
  }
  return {backup, received, parted};
}

}  // namespace larch::recovery
