#include "storage/rocks/damage_watch.h"

#include <rocksdb/io_status.h>

#include <algorithm>
#include <vector>

#include "base/threads/mutex.h"
#include "storage/files/stop.h"

namespace larch::storage {
namespace {

struct Watches {
  Mutex mutex;
  std::vector<DamageWatch*> newest_first ABSL_GUARDED_BY(mutex);
};

// Never destroyed: RocksDB's own threads outlive static destructors.
Watches& watches() {
  static auto* const kWatches = new Watches;
  return *kWatches;
}

}  // namespace

DamageWatch::DamageWatch(Path folder) : folder_(std::move(folder)) {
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

void DamageWatch::report(const std::string& damage) {
  const auto mentions = [&](const std::string& text) { return damage.find(text) != std::string::npos; };
  const MutexLock lock(watches().mutex);
  // A block that won't decompress is reported without its file's name.
  const auto watch = std::ranges::find_if(watches().newest_first, [&](const DamageWatch* each) {
    return !mentions(".sst") || mentions(each->folder_ / "");
  });
  if (watch == watches().newest_first.end()) return;
  if ((*watch)->armed_) stop_on_damage((*watch)->folder_, damage);
  (*watch)->noted_ = damage;
}

// RocksDB has no hook here, so the linker sends its calls of BlockFetcher::ReadBlockContents through ours
// (see CMakeLists.txt). That one function reads, checks and decompresses every block of every kind.
rocksdb::IOStatus read_block(void* fetcher) asm("__real_" LARCH_READ_BLOCK_SYMBOL);
rocksdb::IOStatus read_block_or_stop(void* fetcher) asm("__wrap_" LARCH_READ_BLOCK_SYMBOL);

rocksdb::IOStatus read_block_or_stop(void* fetcher) {
  rocksdb::IOStatus status = read_block(fetcher);
  if (!status.ok()) DamageWatch::report(status.ToString());
  return status;
}

}  // namespace larch::storage
