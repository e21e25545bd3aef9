#include "storage/data_folder.h"

#include <fcntl.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/codec.h"
#include "base/log.h"
#include "storage/checkpoint/checkpoint.h"
#include "storage/checkpoint/mending.h"
#include "storage/files/sealed.h"
#include "storage/files/stop.h"
#include "storage/folder_layout.h"
#include "storage/rocks/fallbacks.h"

namespace larch::storage {
namespace fs = std::filesystem;
using namespace layout;
namespace {

constexpr uint32_t kOldestDiskFormat = 1;  // They differ only in what their logs and stores may hold.
// From kBaseFormat on, the disk's number is this far behind the cluster's. The log has entries in a new
// format before the store says so, so only this keeps older programs out.
constexpr uint32_t kDiskFormatLag = 2;
Path store_path(const Path& folder, uint64_t generation) {
  return folder / fmt::format("{}{:08}", kStorePrefix, generation);
}

// Of a store, or of one of its fallbacks.
uint64_t generation_of(const Path& store) {
  return std::stoull(store.filename().string().substr(kStorePrefix.size()));
}

Path store_after(const Path& store) { return store_path(store.parent_path(), generation_of(store) + 1); }

// With the latest of the cluster's formats that the folder may hold.
std::pair<Identity, uint32_t> read_identity(const Path& folder) {
  if (!fs::exists(folder / kIdentity)) throw Damaged(fmt::format("it has no file named {}", kIdentity));
  std::istringstream text(read_sealed(folder / kIdentity));
  std::string label;
  uint32_t format = 0;
  Identity found;
  text >> label >> format >> label >> found.server.value >> label >> found.cluster;
  if (format < kOldestDiskFormat || format > kNewestFormat - kDiskFormatLag) {
    throw std::runtime_error(fmt::format(
        "{} is in disk format {}, and this version of Larch reads up to format {}: install the newer release",
        folder.string(), format, kNewestFormat - kDiskFormatLag));
  }
  return {found, format + kDiskFormatLag};
}

uint32_t check_identity(const Path& folder, const Identity& expected) {
  const auto [found, format] = read_identity(folder);
  if (found.cluster != expected.cluster || found.server != expected.server) {
    throw std::runtime_error(fmt::format("{} belongs to server {} of cluster {}, not server {} of cluster {}",
                                         folder.string(), found.server.value, found.cluster,
                                         expected.server.value, expected.cluster));
  }
  return format;
}

void create_empty_store(const Path& folder) {
  make_folder(store_path(folder, 1));
  const RocksStore store(store_path(folder, 1), {.create = true});
}

// RocksDB's files are open to all, and the data folder may be too, as when it is a mount point. Earlier
// releases left the first store's folder open.
void make_private(const std::set<Path>& stores) {
  for (const Path& store : stores) {
    constexpr fs::perms kOthers = fs::perms::group_all | fs::perms::others_all;
    if ((fs::status(store).permissions() & kOthers) == fs::perms::none) continue;
    // Only its owner may, and this server may have it by its group.
    std::error_code error;
    fs::permissions(store, kOthers, fs::perm_options::remove, error);
    if (error) log::warning("{} stays open to other users: {}", store.string(), error.message());
  }
}

void write_identity(const Path& folder, const Identity& identity, uint32_t format) {
  write_sealed(folder / kIdentity, fmt::format("format {}\nserver {}\ncluster {}\n", format - kDiskFormatLag,
                                               identity.server.value, identity.cluster));
}

// The store must be there already.
void finish_creating(const Path& folder, const Identity& identity, uint32_t format,
                     const consensus::WriteBatch& first) {
  Log::create(folder / kLog, first);
  write_identity(folder, identity, format);
}

File make_and_lock(const Path& folder) {
  make_folder(folder);
  return lock_folder(folder);
}

File claim_for_forming(const Path& folder) {
  File lock = make_and_lock(folder);
  if (!server_data_in(folder).empty()) {
    throw std::runtime_error(fmt::format("{} holds a server's data already", folder.string()));
  }
  for (const char* name : {kParting, kParted, kListed, kRevocations, kRights, kRoster})
    fs::remove(folder / name);  // Another cluster's.
  fs::remove_all(folder / kChanges);
  return lock;
}

// Checkpoints or an unfinished compaction may have filled the disk, and the log and the store write as they
// open.
void make_room_to_open(const Path& folder, const Path& checkpoints) {
  fs::remove_all(checkpoints);
  if (fs::space(folder).available >= kRoomToRun) return;
  for (const Path& store : stores_in(folder)) {
    try {
      delete_unused_tables(store);
    } catch (const Damaged&) {  // NOLINT(bugprone-empty-catch): opening the store finds it again.
    }
  }
}

}  // namespace

bool DataFolder::is_one(const Path& folder) { return fs::exists(folder / kIdentity); }

Identity DataFolder::identity_in(const Path& folder) { return read_identity(folder).first; }

void DataFolder::form(const Path& folder, const Identity& identity, const consensus::Membership& founders) {
  const File lock = claim_for_forming(folder);
  create_empty_store(folder);
  finish_creating(folder, identity, founders.format, consensus::formation(founders));
}

void DataFolder::form_from(const Path& folder, const Identity& identity,
                           const std::function<void(const Path&)>& fill) {
  const File lock = claim_for_forming(folder);
  const Path store = folder / kIncoming;
  fs::remove_all(store);
  make_folder(store);
  fill(store);
  const consensus::SnapshotPosition position = position_of(describe_checkpoint(store).bookmark);
  rename_durably(store, store_path(folder, 1));
  finish_creating(folder, identity, position.membership.format,
                  {.hard_state = consensus::HardState{.term = position.term},
                   .restart_after = consensus::EntryId{position.index, position.term}});
}

DataFolder::DataFolder(Path folder, const Identity& identity, FolderOptions options)
    : folder_(std::move(folder)),
      identity_(identity),
      options_(std::move(options)),
      lock_(make_and_lock(folder_)) {
  finish_taking_back();
  if (fs::space(folder_).available < kRoomToRun) KeptLog::delete_all_in(folder_ / kLog);
  // The store can't open on a disk that an unfinished rebuild has filled. The changes stay, since they may be
  // the only record of writes that a promotion has lost meanwhile.
  if (fs::space(folder_).available < kRoomToRun) fs::remove_all(incoming_folder());
  witness_ =
      std::make_unique<WitnessFile>(witness_path(options_.witness_folder, identity.cluster, identity.server));
  if (options_.witness_is_on_disk) witness_->check_against(options_.folder_in_memory);
  if (server_data_in(folder_).empty()) {
    log::warning("{} is empty: this server will get its data from the others", folder_.string());
    fs::remove(revocations_file());
    fs::remove(rights_file());
    fs::remove_all(changes_folder());
    start_empty();
  } else {
    try {
      format_ = check_identity(folder_, identity);
      make_way_for(kBaseFormat);
      open_parts();
    } catch (const Damaged& damage) {
      log::error("{} is damaged: {}. Its files go to {}, and this server will get its data from the others",
                 folder_.string(), damage.what(), (folder_ / kSetAside).string());
      start_empty();
    }
  }
  fs::remove_all(checkpoints_folder());  // A torn MANIFEST is tried out there.
  sync_folder(folder_);                  // The last start may have died before its new identity was durable.
  recovered_.witness = witness_->found();
  recovered_.forcing = witness_->found_forcing();
  note_state(recovered_.hard_state);
}

void DataFolder::make_way_for(uint32_t format) {
  const std::lock_guard lock(format_mutex_);
  if (format <= format_) return;
  or_stop(folder_ / kIdentity, [&] { write_identity(folder_, identity_, format); });
  format_ = format;
}

void DataFolder::write_log(std::span<const consensus::WriteBatch> batches) {
  for (const consensus::WriteBatch& batch : batches) {
    for (const consensus::Entry& entry : batch.entries) {
      if (entry.membership) make_way_for(entry.membership->format);
    }
    if (!batch.roster) continue;
    has_lost_store_ = true;
    or_stop(folder_ / kRoster, [&] { write_roster(batch.roster->position, batch.roster->origin); });
  }
  log_->write(batches);
  for (const consensus::WriteBatch& batch : batches) {
    if (batch.hard_state) note_state(*batch.hard_state);
  }
}

void DataFolder::note_state(const consensus::HardState& durable) {
  if (!durable.known_bad && !log_has_been_whole_.exchange(true)) note_if_whole();
}

// The mark may fail or be lost, since without it more is kept. Usually nothing is set aside to be marked.
void DataFolder::note_if_whole() {
  if (!log_has_been_whole_ || has_lost_store_) return;
  const Path mark = folder_ / kSetAside / kReplaced;
  const net::Descriptor made(::open(mark.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
}

void DataFolder::keep_roster(const consensus::SnapshotPosition& position, uint64_t origin) {
  if (!has_lost_store_) write_roster(position, origin);
}

bool DataFolder::is_arbiters() {
  const std::lock_guard lock(roster_mutex_);
  return roster_ && roster_->position.membership.is_arbiter(server());
}

void DataFolder::write_roster(const consensus::SnapshotPosition& position, uint64_t origin) {
  const std::lock_guard lock(roster_mutex_);
  if (roster_ && roster_->position.membership == position.membership && roster_->origin == origin) return;
  make_way_for(position.membership.format);
  roster_ = {position, origin};
  write_sealed(folder_ / kRoster, codec::encode(*roster_));
}

void DataFolder::open_parts() {
  make_room_to_open(folder_, checkpoints_folder());
  log_ = std::make_unique<Log>(folder_ / kLog, options_.log, witness_.get(), recovered_);
  roster_ = read_if_whole<consensus::Roster>(folder_ / kRoster);
  try {
    open_store();
  } catch (const Damaged& damage) {
    give_up_store(damage);
  }
  // An empty store is as good as any, for as long as the log is whole.
  has_lost_store_ = recovered_.store.index < recovered_.start.index || is_arbiters();
  if (!has_lost_store_) return;
  if (!roster_) throw Damaged(fmt::format("it has neither a store nor a file named {}", kRoster));
  recovered_.store = roster_->position;
  recovered_.store_is_lost = true;
}

void DataFolder::open_store() {
  mutex_.assume_held();  // It is still opening.
  std::set<Path> stores = stores_in(folder_);
  if (stores.empty()) throw Damaged("it has no store");
  make_private(stores);
  Path newest = store_path(folder_, generation_of(*stores.rbegin()));
  stores.erase(newest);
  if (fall_back(newest, recovered_.start.index, store_after(newest))) newest = store_after(newest);
  cut_torn_manifest(newest, recovered_.start.index, checkpoints_folder() / "trial");
  store_ = std::make_shared<RocksStore>(newest, options_.store);
  recovered_.store = position_of(store_->bookmark());
  if (recovered_.store.index && recovered_.store.index < recovered_.start.index) {
    throw Damaged(fmt::format("its store ends at entry {}, but its log begins after entry {}",
                              recovered_.store.index.value, recovered_.start.index.value));
  }
  for (const Path& replaced : stores) fs::remove_all(replaced);
}

void DataFolder::give_up_store(const Damaged& damage) {
  mutex_.assume_held();  // It is still opening.
  log::error("{} is damaged: {}. Its store goes to {}, and this server will make or copy another",
             folder_.string(), damage.what(), (folder_ / kSetAside).string());
  store_.reset();
  const std::set<Path> stores = stores_in(folder_);
  set_aside(folder_, {stores.begin(), stores.end()});
  create_empty_store(folder_);
  open_store();
}

void DataFolder::start_empty(Term promotion) {
  mutex_.assume_held();  // It is still opening.
  log_.reset();
  store_.reset();
  fs::remove(folder_ / kRoster);
  KeptLog::delete_all_in(folder_ / kLog);  // Nothing would trim it, and the copy needs its room.
  set_aside(folder_, server_data_in(folder_));
  create_empty_store(folder_);
  finish_creating(folder_, identity_, format_,
                  {.hard_state = consensus::HardState{.known_bad = true, .promotion = promotion}});
  recovered_ = {.known_bad = true};
  open_parts();
}

Path DataFolder::changes_folder() const { return folder_ / kChanges; }

Path DataFolder::revocations_file() const { return folder_ / kRevocations; }

Path DataFolder::rights_file() const { return folder_ / kRights; }

std::shared_ptr<RocksStore> DataFolder::store() {
  const MutexLock lock(mutex_);
  return store_;
}

consensus::SnapshotPosition DataFolder::install_incoming() {
  consensus::SnapshotPosition position = position_of(describe_checkpoint(incoming_folder()).bookmark);
  make_way_for(position.membership.format);
  const Path path = store_after(*stores_in(folder_).rbegin());
  rename_durably(incoming_folder(), path);
  std::shared_ptr<RocksStore> other = std::make_shared<RocksStore>(path, options_.store);
  {
    const MutexLock lock(mutex_);
    store_.swap(other);
  }
  other->delete_when_closed();
  has_lost_store_ = false;
  note_if_whole();
  return position;
}

}  // namespace larch::storage
