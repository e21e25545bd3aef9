#include "feed/kept/keeper.h"

#include "base/log.h"

namespace larch::feed {
namespace {

constexpr uint64_t kLeastRoom = 2 * Files::kFileBytes;  // Even on a full disk, for readers that keep up.
constexpr uint64_t kMostWaitingBytes = 256 << 20;
constexpr Duration kPause = 4ms;  // Saves the applier most wake-ups, and lets frames compress.
constexpr Duration kTrimPeriod = 100ms;
constexpr Duration kPauseAfterFailure = 1s;
constexpr Duration kLongestSettling = 3s;

}  // namespace

Keeper::Keeper(storage::Path folder, std::function<uint64_t(uint64_t)> room)
    : files_(std::move(folder)),
      room_(std::move(room)),
      writer_({.name = "change-keeper"}, [this](auto& batches) { keep(batches); }) {}

Keeper::~Keeper() {
  settle();
  is_closing_ = true;
}

void Keeper::add(Batch&& batch) {
  // One long gap is better than many.
  const bool is_full = added_bytes_ - kept_bytes_ > (is_dropping_ ? 0 : kMostWaitingBytes);
  if (is_full && !is_dropping_)
    log::warning("changes come faster than they can be kept, so this server's feed has a gap at entry {}",
                 batch.first.value);
  is_dropping_ = is_full;
  if (is_full) return;
  added_bytes_ += batch.memory();
  writer_.submit(std::move(batch));
}

bool Keeper::settle(const std::function<bool()>& is_urgent) {
  const uint64_t added = added_bytes_;
  const Instant deadline = BootClock::now() + kLongestSettling;
  while (kept_bytes_ < added && BootClock::now() < deadline) {
    std::this_thread::sleep_for(2 * kPause);
    if (is_urgent()) break;
  }
  const bool is_written = kept_bytes_ >= added;
  try {
    files_.sync();
    return is_written;
  } catch (const std::system_error& error) {
    log::warning("a power cut may leave a gap in this server's feed: {}", error.what());
    return false;
  }
}

void Keeper::keep(std::vector<Batch>& batches) {
  uint64_t bytes = 0;
  for (Batch& batch : batches) {
    bytes += batch.memory();
    or_leave_gap([&] {
      if (batch.first != next_) {
        files_.write();
        if (next_) files_.sync();
        files_.begin_after({batch.first - 1});
      }
      batch.for_each_piece([this](const Piece& piece) {
        if (is_closing_) throw std::runtime_error("the server is stopping");
        files_.add(piece);
        if (piece.changes.size() >= Piece::kFullBytes) trim();  // One merge may be larger than the room.
      });
      next_ = batch.last + 1;
    });
    batch = {};
  }
  or_leave_gap([this] {
    files_.write();
    trim();
  });
  kept_bytes_ += bytes;
  std::this_thread::sleep_for(kPause);
}

void Keeper::or_leave_gap(const std::function<void()>& work) {
  if (!next_ && BootClock::now() < next_try_) return;
  try {
    work();
  } catch (const std::runtime_error& error) {
    log::warning("this server's feed of changes has a gap: {}", error.what());
    next_ = {};
    next_try_ = BootClock::now() + kPauseAfterFailure;
  }
}

void Keeper::trim() {
  if (BootClock::now() < next_trim_) return;
  next_trim_ = BootClock::now() + kTrimPeriod;
  files_.trim(std::max(room_(files_.bytes()), kLeastRoom), kLongest);
}

}  // namespace larch::feed
