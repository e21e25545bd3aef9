#include "recovery/backups/restore.h"

#include <fmt/core.h>

#include <xxhash.h>

#include "base/check.h"
#include "base/codec.h"
#include "config/memory.h"
#include "consensus/members/standby.h"
#include "launch/setup.h"
#include "net/descriptor.h"
#include "net/tls/authority.h"
#include "recovery/log/replay.h"
#include "server/escrow/escrow_keeper.h"
#include "state/ledger.h"
#include "state/restore.h"
#include "storage/borrowing.h"
#include "storage/files/encrypted_disk.h"
#include "tree/zwr.h"

namespace larch::recovery {
namespace {

// The new authority's date is a time on which all founders agree.
std::chrono::sys_seconds founding_time(const config::Config& config) {
  return std::chrono::floor<std::chrono::seconds>(net::issue_time_of(config.admin_tls().authority));
}

// Makes the store of the cluster `source` a founder's. It has that many inputs of its last entry, if not all.
KeptRights found_anew(storage::RocksStore& store, const config::Config& config, const std::string& source,
                      size_t inputs = 0) {
  LARCH_CHECK(config.cluster_id() != source);
  consensus::SnapshotPosition position = storage::position_of(store.bookmark());
  const uint32_t format = position.membership.format;  // A restore confirms no upgrade.
  consensus::Epochs epochs = std::exchange(position.membership, launch::founders_of(config)).epochs;
  position.membership.format = format;
  if (format < consensus::kFormatOfTiebreakers) {
    std::erase_if(position.membership.members,
                  [](const auto& member) { return member.role == consensus::Role::tiebreaker; });
  }
  epochs.begin(consensus::Epoch::Cause::restore, position.index, position.term + 1, founding_time(config));
  position.membership.epochs = std::move(epochs);
  // Cluster time is the sum of every entry's microseconds, so two histories differ in it.
  const auto clock = state::Rows(store).only<state::ClusterTime>(state::Table::clock);
  const std::string origin =
      fmt::format("{} {} {} {} {}", source, position.index.value, inputs, position.term.value, clock.count());
  state::begin_anew(store, {position.index, codec::encode(position)},
                    XXH3_64bits(origin.data(), origin.size()));
  KeptRights kept;
  state::Rows(store).for_each<std::string, std::string>(
      state::Table::rights,
      [&](std::string name, std::string text) { kept[std::move(name)] = std::move(text); });
  return kept;
}

storage::StoreOptions options_for(const config::Config& config, ServerId id) {
  net::raise_descriptor_limit();
  return {.memory_bytes = memory_of(config, id)};
}

KeptRights restore_into(const storage::Path& into, const Archive& archive, const Point& point,
                        const config::Config& config, ServerId id) {
  archive.check(point.backup, into);
  storage::RocksStore store(into, options_for(config, id));
  Replay(store).run_to(archive, point);
  return found_anew(store, config, point.backup.cluster, point.inputs.value_or(0));
}

storage::Path scratch_of(const config::Config& clone) {
  check_outside_encrypted_folders(clone.certificates);
  return clone.certificates.parent_path() / "unfinished";
}

void form_by_links(const storage::Path& store, const config::Config& clone) {
  for (const config::Server& server : clone.servers) {
    if (!has_store(server.place.role)) continue;
    storage::DataFolder::form_from(server.data, {clone.cluster_id(), server.id},
                                   [&](const storage::Path& into) { storage::link_store(store, into); });
  }
  remove_all(scratch_of(clone));
}

}  // namespace

KeptRights restore_server(const Archive& archive, const Point& point, const config::Config& config,
                          ServerId id) {
  if (config.cluster_id() == point.backup.cluster) {
    throw std::runtime_error(
        "these are the certificates of the cluster that was backed up, whose servers could then join the new "
        "one; make new certificates in an empty folder with `larch init`");
  }
  if (!has_store(config.server(id).place.role)) {
    throw std::runtime_error(fmt::format(
        "server {} is an arbiter or a tiebreaker, and needs no data: just start it on an empty folder",
        id.value));
  }
  launch::check_never_ran(config, id);
  if (config.require_encryption) storage::check_kernel_encrypts(config.server(id).data);
  check_outside_encrypted_folders(config.server(id).data);
  launch::founders_of(config);  // It throws before the copy, and not after it.
  KeptRights kept;
  storage::DataFolder::form_from(
      config.server(id).data, {config.cluster_id(), id},
      [&](const storage::Path& into) { kept = restore_into(into, archive, point, config, id); });
  return kept;
}

KeptRights clone_backup(const Archive& archive, const Point& point, const config::Config& config) {
  const storage::Path store = scratch_of(config);
  storage::make_folder(store);
  KeptRights kept = restore_into(store, archive, point, config, config.servers.front().id);
  form_by_links(store, config);
  return kept;
}

ClonedServer clone_server(const storage::Path& folder, const config::Config& config) {
  ClonedServer cloned{storage::DataFolder::identity_in(folder)};
  const storage::StoreOptions options = options_for(config, config.servers.front().id);
  storage::Borrowed borrowed = storage::borrow(folder, scratch_of(config));
  {
    storage::RocksStore store(borrowed.store, options);
    Replay replay(store, Replay::Log::servers);
    const auto replay_through = [&](Index last) {
      for (Index next = replay.position().index + 1; next <= last;) {
        std::vector<consensus::Entry> entries = borrowed.log->read(next, last);
        LARCH_CHECK(!entries.empty() && entries.front().index == next);
        next = entries.back().index + 1;
        for (consensus::Entry& entry : entries) replay.add(std::move(entry));
      }
      replay.finish();
    };
    replay_through(borrowed.committed);
    // The last acknowledged writes are among these, and a chart must not lack them.
    replay.machine().record_changes([&](feed::Batch&& batch) {
      batch.for_each_piece([&](const feed::Piece& piece) {
        feed::for_each<feed::NodeChange>(piece.changes, [&](const feed::NodeChange& change) {
          if (cloned.unconfirmed.size() < ClonedServer::kMostNamed)
            cloned.unconfirmed.insert(format_reference(Key{std::string(change.key)}));
        });
      });
    });
    replay_through(borrowed.last);
    if (!borrowed.deposits.empty()) {
      replay.add({replay.position().index + 1, replay.position().term + 1,
                  server::recovery_of_deposits({}).join(borrowed.deposits)});
      replay.finish();
    }
    cloned.rights = found_anew(store, config, cloned.source.cluster);
  }
  cloned.last = borrowed.last;
  const auto last = fingerprint_at(cloned.last, [&](Index index) -> std::optional<consensus::Entry> {
    std::vector<consensus::Entry> entries = borrowed.log->read(index, index);
    return entries.empty() ? std::nullopt : std::optional(std::move(entries.front()));
  });
  if (last && last->timed) cloned.time = last->time;
  borrowed.log.reset();
  form_by_links(borrowed.store, config);
  return cloned;
}

}  // namespace larch::recovery
