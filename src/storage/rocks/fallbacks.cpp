#include "storage/rocks/fallbacks.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <condition_variable>
#include <set>

#include "base/log.h"
#include "base/threads/workers.h"
#include "storage/checkpoint/checkpoint.h"
#include "storage/files/stop.h"
#include "storage/rocks/rocks_options.h"
#include "storage/scrub/parity.h"

namespace larch::storage {
namespace fs = std::filesystem;
namespace {

constexpr std::string_view kSuffix = "-fallback-";
constexpr uint64_t kFirstNumber = 999'999'999'999;          // They count down, so that the oldest sorts last.
constexpr const char* kUnfinished = "unfinished-fallback";  // One that is being made or deleted.
constexpr Duration kPatience = 250ms;
constexpr Duration kPause = 8ms;
constexpr Duration kDropPeriod = 100ms;
// With a second one, the log can be trimmed though the companion never catches up.
constexpr Duration kAgeForSecond = 10s;
constexpr size_t kCopiedAtOnce = 1 << 20;

void copy_start(const Path& from, const Path& to, uint64_t bytes) {
  const File source(from, O_RDONLY);
  const File copy(to, O_WRONLY | O_CREAT);
  for (uint64_t offset = 0; offset < bytes; offset += kCopiedAtOnce)
    copy.write(offset, source.read(offset, std::min<uint64_t>(kCopiedAtOnce, bytes - offset)));
  copy.sync();
}

// RocksDB's own checkpoint may wait for work that is queued behind this flush.
void link_files(rocksdb::DB& db, const Path& store, const Path& into) {
  throw_if_failed(db.DisableFileDeletions());
  const absl::Cleanup enable = [&] { db.EnableFileDeletions(/*force=*/false).PermitUncheckedError(); };
  std::vector<std::string> names;
  uint64_t manifest_bytes = 0;
  throw_if_failed(db.GetLiveFiles(names, &manifest_bytes, /*flush_memtable=*/false));
  make_folder(into);
  for (std::string& name : names) {
    name.erase(0, 1);
    if (name.ends_with(".sst")) {
      fs::create_hard_link(store / name, into / name);
      std::error_code left_to_the_scrub;
      fs::create_hard_link(parity_path(store / name), parity_path(into / name), left_to_the_scrub);
    } else if (name.starts_with("MANIFEST")) {
      copy_start(store / name, into / name, manifest_bytes);
      const File current(into / "CURRENT", O_WRONLY | O_CREAT);
      current.write(0, name + '\n');
      current.sync();
    }
  }
  sync_folder(into);
}

// Oldest first.
std::set<Path, std::greater<>> fallbacks_of(const Path& store) {
  const std::string prefix = store.filename().string().append(kSuffix);
  std::set<Path, std::greater<>> found;
  for (const Path& each : fs::directory_iterator(store.parent_path())) {
    if (each.filename().string().starts_with(prefix)) found.insert(each);
  }
  return found;
}

bool reaches(const Path& fallback, Index log_start) {
  try {
    return describe_checkpoint(fallback).bookmark.index >= log_start;
  } catch (const Damaged& damage) {
    log::error("this server's feed of changes has a gap: {}", damage.what());
    return false;
  }
}

void discard(const Path& store, const Path& fallback) {
  const Path unfinished = store / kUnfinished;
  fs::remove_all(unfinished);
  rename_durably(fallback, unfinished);
  fs::remove_all(unfinished);
}

}  // namespace

void Fallbacks::set_companion(Companion* companion) {
  const MutexLock lock(mutex_);
  drop_needless();
  companion_ = companion;
}

void Fallbacks::before_flush(rocksdb::DB& db, Index durable, const std::function<bool()>& must_wait) {
  const MutexLock lock(mutex_);
  if (companion_ == nullptr) return;
  const uint64_t added = companion_->added();
  Instant next_try = BootClock::now() + (fallbacks_.empty() ? kPatience : 0s);
  for (; companion_->kept() < added; std::this_thread::sleep_for(kPause)) {
    if (BootClock::now() < next_try || must_wait()) continue;
    if (cover(db, durable, added)) return;
    next_try = BootClock::now() + kAgeForSecond;
  }
  companion_->sync();
}

bool Fallbacks::cover(rocksdb::DB& db, Index durable, uint64_t added) {
  const Instant now = BootClock::now();
  if (fallbacks_.empty() || (fallbacks_.size() == 1 && now >= fallbacks_.front().made + kAgeForSecond)) {
    const Path folder = fmt::format("{}{}{:012}", store_.string(), kSuffix, kFirstNumber - made_++);
    try {
      fs::remove_all(store_ / kUnfinished);
      link_files(db, store_, store_ / kUnfinished);
      or_stop(store_, [&] { rename_durably(store_ / kUnfinished, folder); });
      fallbacks_.push_back({folder, durable, added, now});
    } catch (const std::runtime_error& error) {
      std::error_code left_for_the_next_try;
      fs::remove_all(store_ / kUnfinished, left_for_the_next_try);
      if (fallbacks_.empty()) {
        log::warning("a flush has to wait for the feed of changes: {}", error.what());
        return false;
      }
    }
  }
  fallbacks_.back().needed_until = added;
  oldest_ = fallbacks_.front().index.value;
  if (!dropper_) dropper_.emplace([this](const std::stop_token& stop) { keep_dropping(stop); });
  return true;
}

void Fallbacks::drop_needless() {
  while (companion_ != nullptr && !fallbacks_.empty() &&
         companion_->kept() >= fallbacks_.front().needed_until) {
    companion_->sync();
    or_stop(store_, [this, folder = fallbacks_.front().folder] { discard(store_, folder); });
    fallbacks_.pop_front();
    oldest_ = fallbacks_.empty() ? UINT64_MAX : fallbacks_.front().index.value;
  }
}

void Fallbacks::keep_dropping(const std::stop_token& stop) {
  adopt_thread({.name = "fallbacks"});
  std::condition_variable_any never;
  MutexLock lock(mutex_);
  while (!never.wait_for(lock, stop, kDropPeriod, [&] { return stop.stop_requested(); })) drop_needless();
}

bool fall_back(const Path& store, Index log_start, const Path& into) {
  fs::remove_all(store / kUnfinished);
  for (const Path& fallback : fallbacks_of(store)) {
    check_not_marked_damaged(store);
    // With no store, 0.8.0 has gone back, and has used this one since.
    if (!fs::exists(store) || reaches(fallback, log_start)) {
      log::info("the feed of changes was behind, so the store goes on from {}", fallback.string());
      rename_durably(fallback, into);
      delete_store(store);
      return true;
    }
    discard(store, fallback);
  }
  return false;
}

void delete_store(const Path& store) {
  for (const Path& fallback : fallbacks_of(store)) fs::remove_all(fallback);
  fs::remove_all(store);
}

}  // namespace larch::storage
