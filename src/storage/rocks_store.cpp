#include "storage/rocks_store.h"

#include <rocksdb/utilities/checkpoint.h>

#include <thread>

#include "base/codec.h"
#include "storage/engine.h"
#include "storage/rocks_cursor.h"
#include "storage/rocks_options.h"

namespace larch::storage {
namespace {

// After each range delete, the next reader sorts all those in the memtable again.
constexpr uint64_t kMostRangeDeletesInMemtable = 100;
// Each switch makes a file. Sooner than this after the last, a middling span gets point deletes instead.
constexpr Duration kSwitchInterval = 500ms;
constexpr size_t kMiddlingFactor = 16;
constexpr size_t kValueBytesPerKey = 1024;
constexpr Duration kStall = 100ms;

Span around(const std::vector<Span>& spans) {
  Span all = spans.front();
  for (const Span& span : spans) {
    if (span.begin < all.begin) all.begin = span.begin;
    if (span.end > all.end) all.end = span.end;
  }
  return all;
}

void note_deleted(const state::Changes& changes, Engine& engine) {
  const Span tree = Span::subtree({});
  for (const Span& span : changes.cleared) {
    if (span.overlaps(tree)) engine.note_deleted(span);
  }
  for (const auto& [key, value] : changes.nodes) {
    if (!value && tree.contains(key)) engine.note_deleted(Span::node({key}));
  }
}

}  // namespace

RocksStore::RocksStore(const Path& folder, const StoreOptions& options)
    : options_(options), engine_(std::make_shared<Engine>(folder, options)) {}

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

  if (!changes.cleared.empty()) {
    LiveCursor nodes(*engine_, around(changes.cleared));
    for (const Span& span : changes.cleared) {
      const uint32_t before = batch.Count();
      if (clear(nodes, span, batch) == Clearing::range_delete) range_deleted.push_back(&span);
      count_deletes(span.begin, batch.Count() - before);
    }
  }
  for (const auto& [key, value] : changes.nodes) {
    engine_->check(value ? batch.Put(key, *value) : batch.Delete(key));
    if (!value) count_deletes(key, 1);
  }
  engine_->check(batch.Put(kBookmarkKey, codec::encode(changes.bookmark)));

  std::this_thread::sleep_for(engine_->pace().pause_before(start, batch.GetDataSize()));
  engine_->gap_cache().begin_write(changes);
  engine_->write(batch);
  engine_->gap_cache().end_write();

  for (const std::string_view position : to_survey) engine_->survey_later(position);
  for (const Span* span : range_deleted) engine_->reclaim_later(*span);
  if (short_of_space_) note_deleted(changes, *engine_);

  const Duration took = BootClock::now() - start;
  longest_write_ = std::max(longest_write_.load(), took);
  if (took > kStall) ++stalls_;
}

RocksStore::Clearing RocksStore::clear(LiveCursor& nodes, const Span& span, rocksdb::WriteBatch& batch) {
  if (delete_each(nodes, span, options_.most_point_deletes, batch)) return Clearing::point_deletes;

  // A seek crawls over killed keys that share a memtable with their range delete.
  uint64_t in_memtables = 0;
  uint64_t bytes = 0;
  engine_->db().GetApproximateMemTableStats({span.begin, span.end}, &in_memtables, &bytes);
  if (in_memtables > options_.most_point_deletes / 4) {
    const size_t middling = options_.most_point_deletes * kMiddlingFactor;
    const bool too_soon = BootClock::now() - last_switch_ < kSwitchInterval;
    if (too_soon && delete_each(nodes, span, middling, batch)) return Clearing::point_deletes;
    switch_memtable();
  } else if (range_deletes_since_switch_ >= kMostRangeDeletesInMemtable) {
    switch_memtable();
  }
  ++range_deletes_since_switch_;
  engine_->delete_range(span, batch);
  return Clearing::range_delete;
}

// Adds nothing to the batch if the span holds more than `most` keys, a long value counting as several.
bool RocksStore::delete_each(LiveCursor& nodes, const Span& span, size_t most, rocksdb::WriteBatch& batch) {
  batch.SetSavePoint();
  size_t count = 0;
  for (bool found = nodes.enter(span); found; found = nodes.next()) {
    count += 1 + nodes.value().size() / kValueBytesPerKey;
    if (count > most) {
      engine_->check(batch.RollbackToSavePoint());
      return false;
    }
    engine_->check(batch.Delete(nodes.key()));
  }
  engine_->check(batch.PopSavePoint());
  return true;
}

void RocksStore::switch_memtable() {
  engine_->start_flush();
  last_switch_ = BootClock::now();
  range_deletes_since_switch_ = 0;
}

state::Bookmark RocksStore::bookmark() { return engine_->bookmark(rocksdb::kReadAllTier); }

Index RocksStore::durable_index() { return engine_->durable_index(); }

void RocksStore::start_flush() { engine_->start_flush(); }

void RocksStore::checkpoint(const Path& folder) {
  rocksdb::Checkpoint* made = nullptr;
  throw_if_failed(rocksdb::Checkpoint::Create(&engine_->db(), &made));
  throw_if_failed(std::unique_ptr<rocksdb::Checkpoint>(made)->CreateCheckpoint(folder));
}

std::map<std::string, uint64_t> RocksStore::counters() {
  std::map<std::string, uint64_t> counters = engine_->counters();
  counters["longest_write_us"] = longest_write_.load() / 1us;
  counters["writes_over_100_ms"] = stalls_;
  return counters;
}

void RocksStore::wait_for_chores() { engine_->wait_for_chores(); }

DiskSpace RocksStore::space() const { return engine_->space(); }

void RocksStore::free_space() { engine_->tidy(); }

const Path& RocksStore::folder() const { return engine_->folder(); }

void RocksStore::delete_when_closed() { engine_->delete_when_closed(); }

}  // namespace larch::storage
