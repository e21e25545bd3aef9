#include "storage/rocks/damage_watch.h"

#include <rocksdb/env.h>
#include <rocksdb/io_status.h>

#include <algorithm>
#include <vector>

#include "base/file.h"
#include "base/log.h"
#include "base/threads/mutex.h"
#include "storage/files/stop.h"
#include "storage/scrub/parity.h"

namespace larch::storage {
namespace {

constexpr const char* kFlawMark = "FLAWED";

struct Watches {
  Mutex mutex;
  std::vector<DamageWatch*> newest_first ABSL_GUARDED_BY(mutex);
};

// Never destroyed: RocksDB's own threads outlive static destructors.
Watches& watches() {
  static auto* const kWatches = new Watches;
  return *kWatches;
}

bool& is_reading_again() {
  thread_local bool again = false;
  return again;
}

struct Compaction {
  bool is_running = false;
  std::optional<std::string> damage;
};

Compaction& compaction_of_thread() {
  thread_local Compaction compaction;
  return compaction;
}

}  // namespace

DamageWatch::DamageWatch(Path folder) : folder_(std::move(folder)), is_flawed_(exists(folder_ / kFlawMark)) {
  const MutexLock lock(watches().mutex);
  watches().newest_first.insert(watches().newest_first.begin(), this);
}

DamageWatch::~DamageWatch() {
  const MutexLock lock(watches().mutex);
  std::erase(watches().newest_first, this);
}

void DamageWatch::arm() {
  const MutexLock lock(watches().mutex);
  if (noted_) throw Damaged(*noted_);
  armed_ = true;
}

void DamageWatch::note_flaw(std::string_view flaw) {
  if (is_flawed_.exchange(true)) return;
  log::error("stored data is damaged: {}. This server goes on, and will copy a sound server's store", flaw);
  or_stop(folder_, [&] { replace_file(folder_ / kFlawMark, flaw); });
}

void DamageWatch::forget_flaw() {
  std::filesystem::remove(folder_ / kFlawMark);
  is_flawed_ = false;
}

void DamageWatch::set_compacting(bool is_compacting) { compaction_of_thread() = {is_compacting}; }

const std::optional<std::string>& DamageWatch::damage_in_compaction() {
  return compaction_of_thread().damage;
}

std::optional<Path> DamageWatch::folder_named_in(const std::string& text) {
  const MutexLock lock(watches().mutex);
  for (const DamageWatch* watch : watches().newest_first) {
    if (text.find(watch->folder_ / "") != std::string::npos) return watch->folder_;
  }
  return std::nullopt;
}

bool DamageWatch::covers(const Path& table) { return folder_named_in(table).has_value(); }

bool DamageWatch::try_to_mend(const std::string& damage) {
  const std::optional<Path> folder = folder_named_in(damage);
  const std::optional<std::string> table = table_named_in(damage);
  if (!folder || !table) return false;
  try {
    mend_table(*folder / *table);
    return true;
  } catch (const std::runtime_error& error) {
    log::error("cannot mend a table: {}", error.what());
    return false;
  }
}

void DamageWatch::report(const std::string& damage) {
  const auto mentions = [&](const std::string& text) { return damage.find(text) != std::string::npos; };
  const MutexLock lock(watches().mutex);
  // A block that won't decompress is reported without its file's name.
  const auto watch = std::ranges::find_if(watches().newest_first, [&](const DamageWatch* each) {
    return !mentions(".sst") || mentions(each->folder_ / "");
  });
  if (watch == watches().newest_first.end()) return;
  if ((*watch)->armed_ && compaction_of_thread().is_running) {
    compaction_of_thread().damage = damage;
    return;
  }
  if ((*watch)->armed_) stop_on_damage((*watch)->folder_, damage);
  (*watch)->noted_ = damage;
}

// RocksDB has no hook here, so the linker sends its calls of BlockFetcher::ReadBlockContents through ours
// (see CMakeLists.txt). That one function reads, checks and decompresses every block of every kind.
rocksdb::IOStatus read_block(void* fetcher) asm("__real_" LARCH_READ_BLOCK_SYMBOL);
rocksdb::IOStatus read_block_or_stop(void* fetcher) asm("__wrap_" LARCH_READ_BLOCK_SYMBOL);

rocksdb::IOStatus read_block_or_stop(void* fetcher) {
  rocksdb::IOStatus status = read_block(fetcher);
  if (!status.ok() && DamageWatch::try_to_mend(status.ToString())) {
    is_reading_again() = true;
    status = read_block(fetcher);
    is_reading_again() = false;
  }
  if (!status.ok()) DamageWatch::report(status.ToString());
  return status;
}

// Likewise FilePrefetchBuffer::TryReadFromCache, since what was read ahead still has the bad bytes.
using ReadAhead = bool(void*, const void*, void*, uint64_t, size_t, rocksdb::Slice*, rocksdb::Status*,
                       rocksdb::Env::IOPriority, bool);
ReadAhead take_read_ahead asm("__real_" LARCH_READ_AHEAD_SYMBOL);
ReadAhead take_read_ahead_once asm("__wrap_" LARCH_READ_AHEAD_SYMBOL);

bool take_read_ahead_once(void* buffer, const void* options, void* file, uint64_t offset, size_t size,
                          rocksdb::Slice* result, rocksdb::Status* status, rocksdb::Env::IOPriority priority,
                          bool for_compaction) {
  return !is_reading_again() &&
         take_read_ahead(buffer, options, file, offset, size, result, status, priority, for_compaction);
}

}  // namespace larch::storage
