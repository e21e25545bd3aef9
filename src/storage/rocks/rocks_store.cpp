#include "storage/rocks/rocks_store.h"

#include <rocksdb/utilities/checkpoint.h>

#include <future>
#include <thread>

#include "base/codec.h"
#include "storage/checkpoint/mending.h"
#include "storage/files/scan_pace.h"
#include "storage/rocks/clearing.h"
#include "storage/rocks/compactor.h"
#include "storage/rocks/engine.h"
#include "storage/rocks/rocks_cursor.h"
#include "storage/rocks/rocks_options.h"
#include "storage/scrub/parity.h"

namespace larch::storage {
namespace {

constexpr Duration kStall = 100ms;
constexpr size_t kCheckingThreads = 4;

std::vector<Span> kills_in(const state::Changes& changes) {
  std::vector<Span> kills;
  const Span tree = Span::subtree({});
  for (const Span& span : changes.cleared) {
    if (span.overlaps(tree)) kills.push_back(span);
  }
  for (const auto& [key, value] : changes.nodes) {
    if (!value && tree.contains(key)) kills.push_back(Span::node({key}));
  }
  return kills;
}

}  // namespace

RocksStore::RocksStore(const Path& folder, const StoreOptions& options)
    : options_(options),
      engine_(std::make_shared<Engine>(folder, options)),
      clearing_(std::make_unique<Clearing>(*engine_, options.most_point_deletes)),
      compactor_(std::make_unique<Compactor>(*engine_, options.bytes_worth_reclaiming)) {
  engine_->start_surveys(gap_around);
}

RocksStore::~RocksStore() = default;

std::optional<std::string> RocksStore::get(std::string_view key) {
  std::string value;
  const rocksdb::Status status = engine_->db().Get({}, key, &value);
  if (status.IsNotFound()) return std::nullopt;
  engine_->check(status);
  return value;
}

std::unique_ptr<Cursor> RocksStore::cursor(Span span) {
  return std::make_unique<LiveCursor>(*engine_, std::move(span));
}

std::shared_ptr<Reader> RocksStore::pin(state::Grip grip) { return pinned_reader(engine_, grip); }

std::vector<std::string> RocksStore::landmarks() { return engine_->first_keys_of_tables(); }

std::unique_ptr<Cursor> RocksStore::scout(Span span) { return scouting_cursor(*engine_, std::move(span)); }

void RocksStore::write(const state::Changes& changes) {
  const Instant start = BootClock::now();
  rocksdb::WriteBatch batch;
  std::vector<const Span*> range_deleted;
  // Surveys follow the deletes, so that a follower knows its queues' heads before anyone asks it.
  std::vector<std::string_view> to_survey;
  const auto count_deletes = [&](std::string_view position, uint64_t count) {
    deletes_since_survey_ += count;
    if (deletes_since_survey_ < options_.most_skips / 2) return;
    deletes_since_survey_ = 0;
    to_survey.push_back(position);
  };

  for (const auto& [span, point_deletes, by_range] : clearing_->add(start, changes.cleared, batch)) {
    if (by_range) range_deleted.push_back(span);
    count_deletes(span->begin, point_deletes);
    point_deletes_ += point_deletes;
  }
  for (const auto& [key, value] : changes.nodes) {
    engine_->check(value ? batch.Put(key, *value) : batch.Delete(key));
    if (!value) count_deletes(key, 1);
  }
  engine_->check(batch.Put(kBookmarkKey, codec::encode(changes.bookmark)));

  std::this_thread::sleep_for(engine_->pace().pause_before(start, batch.GetDataSize()));
  engine_->gap_cache().begin_write(changes);
  engine_->trails().begin_write(start, changes);
  engine_->write(batch);
  engine_->trails().end_write();
  engine_->gap_cache().end_write();
  clearing_->after_write(start);

  for (const std::string_view position : to_survey) engine_->survey_later(position);
  for (const Span* span : range_deleted) compactor_->on_range_deleted(*span);
  if (short_of_space_) compactor_->on_deleted(kills_in(changes));
  compactor_->wake_if_due(start);

  const Duration took = BootClock::now() - start;
  longest_write_ = std::max(longest_write_.load(), took);
  if (took > kStall) ++stalls_;
}

state::Bookmark RocksStore::bookmark() { return engine_->bookmark(rocksdb::kReadAllTier); }

Index RocksStore::durable_index() { return engine_->durable_index(); }

void RocksStore::start_flush() { engine_->start_flush(); }

void RocksStore::set_companion(Companion* companion) { engine_->fallbacks().set_companion(companion); }

void RocksStore::checkpoint(const Path& folder) {
  rocksdb::Checkpoint* made = nullptr;
  throw_if_failed(rocksdb::Checkpoint::Create(&engine_->db(), &made));
  throw_if_failed(std::unique_ptr<rocksdb::Checkpoint>(made)->CreateCheckpoint(folder));
  engine_->checkpoint_links().add(folder);
}

std::vector<CheckpointFile> RocksStore::tables() {
  std::vector<rocksdb::LiveFileMetaData> live;
  engine_->db().GetLiveFilesMetaData(&live);
  std::ranges::sort(live, {}, &rocksdb::LiveFileMetaData::file_number);
  std::vector<CheckpointFile> tables;
  tables.reserve(live.size());
  for (const auto& table : live) tables.push_back({table.relative_filename, table.size, table.file_checksum});
  return tables;
}

void RocksStore::check_table(const CheckpointFile& table, const std::function<void(uint64_t)>& after_read) {
  const Path path = folder() / table.name;
  std::string flaw;
  try {
    return scrub_table(path, table.checksum, after_read);
  } catch (const Damaged& damage) {
    flaw = damage.what();
  } catch (const std::system_error& error) {
    const bool is_missing = error.code() == std::errc::no_such_file_or_directory;
    if (!is_missing && error.code() != std::errc::io_error) throw;
    flaw = is_missing ? path.string() + " is missing" : error.what();
  }
  if (std::ranges::count(tables(), table) == 0) return;  // A compaction has replaced it.
  note_flaw(flaw);
  throw Damaged(flaw);
}

void RocksStore::check_manifest() {
  std::vector<std::string> names;
  uint64_t bytes = 0;
  throw_if_failed(engine_->db().GetLiveFiles(names, &bytes, /*flush_memtable=*/false));
  try {
    for (const std::string& name : names) {
      if (name.starts_with("/MANIFEST")) storage::check_manifest(folder() / name.substr(1), bytes);
    }
  } catch (const Damaged& damage) {
    note_flaw(damage.what());
    throw;
  }
}

void RocksStore::check_tables(const std::stop_token& stop) {
  const bool was_flawed = is_flawed();
  check_manifest();
  const std::vector<CheckpointFile> all = tables();
  std::atomic<size_t> next = 0;
  const auto check_some = [&] {
    for (size_t place = next++; place < all.size(); place = next++) {
      check_table(all[place], [&](uint64_t bytes) {
        ScanPace::wait_after(bytes);
        if (stop.stop_requested()) throw Error(Status::cancelled, "the check of the tables was given up");
      });
    }
  };
  std::array<std::future<void>, kCheckingThreads> checks;
  for (std::future<void>& check : checks) check = std::async(std::launch::async, check_some);
  for (std::future<void>& check : checks) check.get();
  if (!was_flawed) return;
  engine_->resume_compactions();
  engine_->damage_watch().forget_flaw();
}

void RocksStore::note_flaw(std::string_view flaw) { engine_->damage_watch().note_flaw(flaw); }

bool RocksStore::is_flawed() const { return engine_->damage_watch().is_flawed(); }

std::map<std::string, uint64_t> RocksStore::counters() {
  std::map<std::string, uint64_t> counters = engine_->counters();
  counters["longest_write_us"] = longest_write_.load() / 1us;
  counters["writes_over_100_ms"] = stalls_;
  counters["keys_killed_one_by_one"] = point_deletes_;
  return counters;
}

void RocksStore::wait_for_chores() {
  engine_->wait_for_surveys();
  compactor_->wait_until_idle();
}

DiskSpace RocksStore::space() const { return engine_->space(); }

void RocksStore::compact_one_at_a_time(bool singly) { engine_->compact_one_at_a_time(singly); }

void RocksStore::free_space() {
  engine_->start_flush();
  compactor_->tidy();
}

void RocksStore::revoke_idle_scans() { engine_->revoke_idle_scans(); }

void RocksStore::revoke_views_that_eat_the_reserve() { engine_->revoke_views_that_eat_the_reserve(); }

bool RocksStore::checkpoints_eat_the_reserve() { return engine_->checkpoints_eat_the_reserve(); }

const Path& RocksStore::folder() const { return engine_->folder(); }

void RocksStore::delete_when_closed() { engine_->delete_when_closed(); }

}  // namespace larch::storage
