#include "storage/scrub/scrubber.h"

#include <algorithm>
#include <condition_variable>
#include <fstream>

#include "base/log.h"
#include "base/threads/workers.h"
#include "storage/scrub/parity.h"

namespace larch::storage {
namespace fs = std::filesystem;
namespace {

constexpr Duration kPeriod = 24h;
constexpr Duration kLeastRest = 5s;
constexpr int kRestPerPass = 9;
constexpr uint64_t kLeastRate = 8 << 20;
constexpr uint64_t kRateWithoutParity = 100 << 20;
constexpr const char* kPlace =
    "SCRUBBED";  // The number of the last table. Only a hint, so it is never synced.

// False once it is stopped.
bool rest_until(Instant until, const std::stop_token& stop) {
  Mutex mutex;
  MutexLock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, until - BootClock::now(), [] { return false; });
  return !stop.stop_requested();
}

void delete_orphaned_parity(const Path& store) {
  for (const Path& file : fs::directory_iterator(store)) {
    if (file == parity_path(file) && !exists(Path(file).replace_extension(".sst"))) fs::remove(file);
  }
}

}  // namespace

Scrubber::Scrubber(DataFolder& folder)
    : folder_(folder), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Scrubber::run(const std::stop_token& stop) {
  adopt_thread({.name = "scrubber", .niceness = 15});
  for (Duration rest = kLeastRest; rest_until(BootClock::now() + rest, stop);) {
    const Instant began = BootClock::now();
    try {
      if (!folder_.is_scrub_paused()) make_pass(stop);
    } catch (const std::exception& error) {
      if (!stop.stop_requested()) log::warning("the scrub was cut short: {}", error.what());
    }
    const Duration took = BootClock::now() - began;
    rest = std::max(kLeastRest, std::min(kRestPerPass * took, kPeriod - took));
  }
}

void Scrubber::make_pass(const std::stop_token& stop) {
  std::shared_ptr<RocksStore> opened = folder_.store();
  const Path store = opened->folder();
  const std::vector<CheckpointFile> tables = opened->tables();
  for (const CheckpointFile& table : tables) {
    if (!opened->is_flawed() && !exists(store / table.name))
      opened->check_table(table, [](uint64_t /*bytes*/) {});
  }
  opened.reset();  // A rebuild must be able to delete it.

  delete_orphaned_parity(store);
  uint64_t bytes = 0;
  for (const CheckpointFile& table : tables) {
    bytes += table.size;
    if (checksum_in_parity(store / table.name) == table.checksum) continue;
    if (!check(store, table, kRateWithoutParity, stop)) return;
  }
  uint64_t done = 0;
  std::ifstream(store / kPlace) >> done;
  for (const CheckpointFile& table : tables) {
    const uint64_t number = std::stoull(table.name);
    if (number <= done) continue;
    if (!check(store, table, std::max(kLeastRate, bytes / (kPeriod / 1s)), stop)) return;
    std::ofstream(store / kPlace) << number;
  }
  fs::remove(store / kPlace);
  ++passes_;
}

bool Scrubber::check(const Path& store, const CheckpointFile& table, uint64_t bytes_per_second,
                     const std::stop_token& stop) {
  const std::shared_ptr<RocksStore> opened = folder_.store();
  if (opened->folder() != store || folder_.is_scrub_paused()) return false;
  if (!exists(store / table.name)) return true;  // To ask why would list every table, each time.
  Instant due = BootClock::now();
  try {
    opened->check_table(table, [&](uint64_t bytes) {
      bytes_read_ += bytes;
      due += Duration(1s) * static_cast<int64_t>(bytes) / static_cast<int64_t>(bytes_per_second);
      if (!rest_until(due, stop)) throw Error(Status::cancelled, "the server is stopping");
    });
  } catch (
      const Damaged&) {  // NOLINT(bugprone-empty-catch): the flaw is noted, and the rest still need care.
  }
  return true;
}

}  // namespace larch::storage
