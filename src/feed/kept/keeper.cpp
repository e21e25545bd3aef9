#include "feed/kept/keeper.h"

#include "base/log.h"
#include "storage/files/stop.h"

namespace larch::feed {
namespace {

constexpr uint64_t kLeastRoom = 2 * Files::kFileBytes;  // Even on a full disk, for readers that keep up.
constexpr uint64_t kMostUnreportedBytes = 4 << 20;
constexpr Duration kPause = 4ms;  // Saves the applier most wake-ups, and lets frames compress.
constexpr Duration kTrimPeriod = 100ms;
constexpr Duration kWarningPeriod = 10s;

bool may_pass(const std::system_error& error) {
  const int code = error.code().value();
  return code == ENOSPC || code == EDQUOT || code == EMFILE || code == ENFILE;
}

}  // namespace

Keeper::Keeper(storage::Path folder, std::function<uint64_t(uint64_t)> room)
    : files_(std::move(folder)),
      room_(std::move(room)),
      writer_({.name = "change-keeper"}, [this](auto& batches) { keep(batches); }) {}

void Keeper::close() {
  if (!is_closing_.exchange(true) && merges_listed_ < merges_added_)
    log::info("waiting until the feed has the nodes of every large merge");
  settle();
}

uint64_t Keeper::waiting_bytes() const {
  const uint64_t kept = kept_bytes_;  // First, so that it is never the larger.
  return added_bytes_ - kept;
}

std::optional<uint64_t> Keeper::room_left() const {
  const uint64_t waiting = std::min(waiting_bytes(), kMostWaitingBytes);
  const uint64_t in_store = room_in_store_;
  if (waiting <= kMostWaitingBytes / 4 && in_store == UINT64_MAX) return std::nullopt;
  return std::min(kMostWaitingBytes - waiting, in_store);
}

void Keeper::add(Batch&& batch) {
  while (waiting_bytes() > kMostWaitingBytes) std::this_thread::sleep_for(kPause);
  added_bytes_ += batch.memory();
  merges_added_ += batch.merges.size();
  writer_.submit(std::move(batch));
}

void Keeper::settle(const storage::RoomLeft& room_in_store) {
  Instant next_warning = BootClock::now() + kWarningPeriod;
  for (const uint64_t added = added_bytes_; kept_bytes_ < added;) {
    if (room_left() && BootClock::now() >= next_warning) {
      log::warning("writes are slowed until the feed of changes has caught up, as with a large merge");
      next_warning = BootClock::now() + kWarningPeriod;
    }
    std::this_thread::sleep_for(2 * kPause);
    if (kept_bytes_ < added && room_in_store) room_in_store_ = room_in_store().value_or(UINT64_MAX);
  }
  room_in_store_ = UINT64_MAX;
  try {
    files_.sync();
  } catch (const std::system_error& error) {
    storage::stop_on_disk_error(error.what());
  }
}

void Keeper::keep(std::vector<Batch>& batches) {
  uint64_t bytes = 0;
  const auto report = [&] {
    persist([this] {
      files_.write();
      trim();
    });
    kept_bytes_ += std::exchange(bytes, 0);
  };
  for (Batch& batch : batches) {
    if (!batch.merges.empty() || bytes > kMostUnreportedBytes) report();
    keep(batch);
    bytes += batch.memory();
    merges_listed_ += batch.merges.size();
    batch = {};
  }
  report();
  std::this_thread::sleep_for(kPause);
}

void Keeper::keep(const Batch& batch) {
  if (batch.first != next_) {
    persist([&] {
      files_.write();
      files_.sync();
      files_.begin_after({batch.first - 1});
    });
  }
  next_ = batch.last + 1;
  try {
    batch.for_each_piece([this](const Piece& piece) {
      persist([&] {
        if (piece.changes.size() >= Piece::kFullBytes) trim();  // One merge may be larger than the room.
        files_.add(piece);
      });
    });
  } catch (const OutOfOrder& error) {
    // Every server would meet it, and again at every start, so it must not stop them.
    log::error("this server's feed of changes has a gap: {}", error.what());
    next_ = {};
  }
}

void Keeper::persist(const std::function<void()>& work) {
  for (bool has_failed = false;; has_failed = true) {
    try {
      if (has_failed) trim();
      return work();
    } catch (const std::system_error& error) {
      if (!may_pass(error) || is_closing_ || room_left()) storage::stop_on_disk_error(error.what());
      if (!has_failed) log::warning("this server's feed of changes has to wait: {}", error.what());
    }
    std::this_thread::sleep_for(kTrimPeriod);
  }
}

void Keeper::trim() {
  if (BootClock::now() < next_trim_) return;
  next_trim_ = BootClock::now() + kTrimPeriod;
  files_.trim(std::max(room_(files_.bytes()), kLeastRoom), kLongest);
}

}  // namespace larch::feed
