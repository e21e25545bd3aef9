#include "storage/rocks/clearing.h"

#include <rocksdb/perf_context.h>

#include "storage/rocks/compactor.h"
#include "storage/rocks/rocks_cursor.h"

namespace larch::storage {
namespace {

// A key takes about a quarter of this to read and delete, so kills leave the writing thread mostly free.
constexpr Duration kCostOfKey = 8us;
constexpr Duration kBurst = 40ms;
constexpr size_t kValueBytesPerKey = 1024;
constexpr size_t kSkipsPerKey = 8;
// With the ration spent, only spans as small as a queue's items are tried, and only while most are that
// small.
constexpr size_t kFewKeys = 8;
constexpr size_t kMostFailedTries = 64;
constexpr size_t kSpansAlwaysTried = 256;  // So that a pause of the thread leaves an ordinary write as it is.
// A seek unpacks a block of each level, and a long value is a block. Less than this is ordinary.
constexpr uint64_t kBytesOfCostlySeek = 64 << 10;
// A range delete of keys in the memtable needs a switch, which makes a file. Point deletes of this many times
// the usual limit are cheaper.
constexpr size_t kMiddlingFactor = 4;
// So that a stream of such kills shares its files. Meanwhile a seek may crawl over up to so many killed keys.
constexpr Duration kBetweenSwitches = 250ms;
constexpr uint64_t kMostKilledInMemtable = 128 << 10;
// After each range delete, the next reader sorts all those in the memtable again.
constexpr size_t kMostRangeDeletesInMemtable = 100;
// Then a switch is put off, since RocksDB stops all writes when too many are waiting.
constexpr uint64_t kMostUnflushedMemtables = 4;

// From tables, by this thread.
uint64_t bytes_read() { return rocksdb::get_perf_context()->block_read_byte; }

Span around(const std::vector<Span>& spans) {
  Span all = spans.front();
  for (const Span& span : spans) {
    if (span.begin < all.begin) all.begin = span.begin;
    if (span.end > all.end) all.end = span.end;
  }
  return all;
}

}  // namespace

std::vector<Clearing::Cleared> Clearing::add(Instant now, const std::vector<Span>& spans,
                                             rocksdb::WriteBatch& batch) {
  std::vector<Cleared> cleared;
  if (spans.empty()) return cleared;
  paid_until_ = std::clamp(paid_until_, now, now + 2 * kBurst);
  LiveCursor cursor(engine_, around(spans));
  Seeker& nodes = cursor.seeker();
  failed_tries_ = 0;
  bool switched = false;
  const Instant deadline = BootClock::now() + patience_;
  for (const Span& span : spans) {
    const uint32_t before = batch.Count();
    const bool has_time = cleared.size() < kSpansAlwaysTried || BootClock::now() < deadline;
    const auto has_ration = [&] { return has_time && paid_until_ < now + kBurst; };
    bool done = has_ration() ? delete_each(nodes, span, most_point_deletes_, batch)
                             : has_time && failed_tries_ < kMostFailedTries &&
                                   delete_each(nodes, span, kFewKeys, batch);
    // A seek crawls over killed keys that share a memtable with their range delete.
    if (const uint64_t fresh = done || switched ? 0 : keys_in_memory(span); fresh > most_point_deletes_ / 4) {
      done = has_ration() && delete_each(nodes, span, most_point_deletes_ * kMiddlingFactor, batch);
      if (!done) killed_in_memtable_ += fresh;
      switched = !done && switch_memtable_if_due(now);
    }
    cleared.push_back({&span, batch.Count() - before, !done});
    if (done) continue;
    ++failed_tries_;
    ++range_deletes_in_memtable_;
    Compactor::delete_range(span, batch);
  }
  return cleared;
}

uint64_t Clearing::keys_in_memory(const Span& span) const {
  uint64_t keys = 0;
  uint64_t bytes = 0;
  engine_.db().GetApproximateMemTableStats({span.begin, span.end}, &keys, &bytes);
  return keys;
}

// Adds nothing to the batch if the span holds more than `most` keys, a long value counting as several, or
// if deleted keys lie thick among them.
bool Clearing::delete_each(Seeker& nodes, const Span& span, size_t most, rocksdb::WriteBatch& batch) {
  batch.SetSavePoint();
  size_t count = 0;
  const uint64_t most_skips = kSkipsPerKey * std::max(most, most_point_deletes_ / kSkipsPerKey);
  nodes.limit_skips(most_skips);
  const uint64_t read_before = bytes_read();
  bool found = nodes.enter(span);
  for (; found && count <= most; found = nodes.next()) {
    count += 1 + nodes.value().size() / kValueBytesPerKey;
    engine_.check(batch.Delete(nodes.key()));
  }
  paid_until_ += static_cast<int64_t>(count + (most_skips - nodes.skips_left()) / kSkipsPerKey) * kCostOfKey;
  // It ends on a neighbour, which may be long however well it compresses.
  if (const uint64_t read = bytes_read() - read_before; !found && read > 0) {
    const uint64_t counted = std::min<uint64_t>(read, count * kValueBytesPerKey);
    charge_for_seek(std::max<uint64_t>(read - counted, nodes.bytes_in_front()));
  }
  const bool whole = count <= most && nodes.skips_left() > 0;
  engine_.check(whole ? batch.PopSavePoint() : batch.RollbackToSavePoint());
  return whole;
}

void Clearing::charge_for_seek(uint64_t bytes) {
  if (bytes < kBytesOfCostlySeek) return;
  paid_until_ += static_cast<int64_t>(bytes / kValueBytesPerKey) * kCostOfKey;
  failed_tries_ += bytes / kBytesOfCostlySeek;
}

bool Clearing::switch_memtable_if_due(Instant now) {
  const bool due = range_deletes_in_memtable_ >= kMostRangeDeletesInMemtable ||
                   killed_in_memtable_ > (now < next_switch_ ? kMostKilledInMemtable : 0);
  if (!due || engine_.unflushed_memtables() >= kMostUnflushedMemtables) return false;
  engine_.start_flush();
  range_deletes_in_memtable_ = 0;
  killed_in_memtable_ = 0;
  next_switch_ = now + kBetweenSwitches;
  return true;
}

}  // namespace larch::storage
