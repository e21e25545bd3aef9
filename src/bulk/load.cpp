#include "bulk/load.h"

#include <fmt/chrono.h>

#include <xxhash.h>

#include "base/log.h"
#include "bulk/merging.h"
#include "bulk/reading.h"
#include "storage/files/as_owner.h"
#include "storage/rocks/rocks_store.h"

namespace larch::bulk {
namespace fs = std::filesystem;
namespace {

// Every load ends at entry 1, so only this tells two apart. Without it, a restore would take the later for
// the whole of both, and founders with different nodes would join.
std::string cluster_of(std::span<const Input> inputs) {
  std::string versions;
  for (const Input& input : inputs) versions += input.version + '\n';
  return fmt::format("load-{:016x}", XXH3_64bits(versions.data(), versions.size()));
}

void warn_of_others(const recovery::Archive& archive, const std::string& cluster) {
  const std::vector<recovery::Backup> earlier = archive.backups_of({});
  if (earlier.empty() || earlier.back().cluster == cluster) return;
  log::warning(
      "{} already has backup {}, and this load won't add to it, but make another beside it. For one "
      "database, give all its files in one command",
      archive.folder().string(), earlier.back().number);
}

void check_unchanged(std::span<const Input> inputs, const extract::Hints& hints) {
  for (const Input& input : inputs) {
    if (input.bytes && examine(input.path, hints).version != input.version)
      throw std::runtime_error(input.path + " changed while it was being read");
  }
}

void add_records(const storage::Path& folder, const state::ExtremeKeys& extremes) {
  storage::RocksStore store(folder, {});
  const state::Options options;
  const state::Rows rows(store);
  state::Ledger ledger(options, rows);
  state::KeyExtents extents(ledger, rows);
  for (const std::string& key : extremes.keys) extents.note(key);
  // At entry 0, an empty server would think that the log alone could bring it up to date.
  const consensus::SnapshotPosition position{
      .index = {1}, .term = {1}, .membership = {.format = kNewestFormat}};
  state::Changes changes{.bookmark = {position.index, codec::encode(position)}};
  ledger.write_into(changes);
  store.write(changes);
}

// Links the files of a store of these tables into the archive.
recovery::Listing shelve(const Series& series, Workshop& workshop, const recovery::Archive& archive) {
  std::vector<storage::LooseTable> tables;
  for (const Table& table : series) tables.push_back({workshop.path_of(table), table.checksum});
  const storage::Path store = workshop.shape().folder / "store";
  storage::make_store_of(tables, store);
  add_records(store, workshop.stock().extremes);
  storage::Checkpoint checkpoint = storage::describe_checkpoint(store);
  for (const storage::CheckpointFile& file : checkpoint.files) {
    fs::permissions(store / file.name, fs::perms::owner_read | fs::perms::owner_write);
    fs::rename(store / file.name, archive.place_of(file));
  }
  return {checkpoint.bookmark.index, std::move(checkpoint.files)};
}

}  // namespace

recovery::Backup load(const Options& options, const recovery::Archive& archive, Progress& progress) {
  const std::vector<Input> inputs = inputs_of(options);
  recovery::Backup backup{.began = fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr))),
                          .cluster = cluster_of(inputs)};
  net::raise_descriptor_limit();
  archive.create();
  const storage::AsOwner as_owner(archive.owned_folder());
  const storage::File lock = archive.lock();
  warn_of_others(archive, backup.cluster);

  Workshop workshop(archive.folder() / "larch-loading", inputs, options);
  try {
    read_inputs(inputs, options, workshop, progress);
    check_unchanged(inputs, options.hints);
    backup.listing = shelve(merge_all(options, workshop, progress), workshop, archive);
    archive.add(backup);
  } catch (const storage::Damaged&) {
    fs::remove_all(workshop.shape().folder);  // Else every later try would meet the same bad block.
    throw;
  } catch (const std::exception&) {
    workshop.save_if_possible();
    throw;
  }
  fs::remove_all(workshop.shape().folder);
  return backup;
}

}  // namespace larch::bulk
