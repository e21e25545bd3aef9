#include "feed/kept/keeper.h"

#include "base/check.h"
#include "base/log.h"
#include "storage/files/stop.h"

namespace larch::feed {
namespace {

constexpr uint64_t kLeastRoom = 2 * Files::kFileBytes;  // Even on a full disk, for readers that keep up.
constexpr uint64_t kMostUnreportedBytes = 4 << 20;
constexpr Duration kPause = 4ms;  // Saves the applier most wake-ups, and lets frames compress.
constexpr Duration kTrimPeriod = 100ms;
constexpr uint64_t kMostPins = 64;
constexpr size_t kShelvedAtOnce = 1 << 20;
constexpr Duration kPauseWhileShelving = 100ms;  // Each parcel takes some memory.
constexpr size_t kBytesOfHugeMerge = 256 << 20;

// About what its pieces take. None if it has a huge merge, as no transaction has.
std::optional<uint64_t> listed_bytes(const Batch& batch) {
  constexpr size_t kBytesOfChange = 16;
  uint64_t all = batch.memory();
  for (const LargeMerge& large : batch.merges) {
    if (large.kills) continue;
    size_t nodes = 0;
    size_t bytes = 0;
    const auto cursor = large.tree->cursor(Span::subtree(large.merge.source));
    for (bool found = cursor->seek(large.merge.source.bytes); found; found = cursor->next()) {
      bytes += cursor->key().size() + cursor->value().size();
      if (++nodes > kMaxCommitUpdates || bytes > kBytesOfHugeMerge) return std::nullopt;
    }
    all += bytes + nodes * (large.merge.destination.bytes.size() + kBytesOfChange);
  }
  return all;
}

bool may_pass(const std::system_error& error) {
  const int code = error.code().value();
  return code == ENOSPC || code == EDQUOT || code == EMFILE || code == ENFILE;
}

}  // namespace

Keeper::Keeper(storage::Path folder, std::function<uint64_t(uint64_t)> room)
    : files_(folder),
      room_(std::move(room)),
      writer_({.name = "change-keeper"}, [this](auto& parcels) { keep(parcels); }),
      shelf_(std::move(folder)),
      sorter_({.name = "change-sorter"}, [this](auto& batches) { sort(batches); }) {}

void Keeper::close() {
  if (!is_closing_.exchange(true) && merges_listed_ < merges_added_)
    log::info("waiting until the feed has the nodes of every large merge");
  settle();
}

std::optional<uint64_t> Keeper::room_left() const {
  const uint64_t waiting = std::min(waiting_bytes_.load(), kMostWaitingBytes);
  if (waiting <= kMostWaitingBytes / 4 && pins_ <= kMostPins) return std::nullopt;
  return kMostWaitingBytes - waiting;
}

void Keeper::add(Batch&& batch) {
  while (waiting_bytes_ > kMostWaitingBytes) std::this_thread::sleep_for(kPause);
  waiting_bytes_ += batch.memory();
  merges_added_ += batch.merges.size();
  pins_ += batch.merges.size();
  ++added_;
  sorter_.submit(std::move(batch));
}

void Keeper::sync() {
  try {
    files_.sync();
  } catch (const std::system_error& error) {
    storage::stop_on_disk_error(error.what());
  }
}

void Keeper::settle() {
  for (const uint64_t added = added_; kept_ < added;) std::this_thread::sleep_for(2 * kPause);
  sync();
}

void Keeper::sort(std::vector<Batch>& batches) {
  for (Batch& batch : batches) {
    const size_t memory = batch.memory();
    const size_t merges = batch.merges.size();
    const std::optional<uint64_t> bytes = listed_bytes(batch);
    const bool has_huge = !bytes;
    if (!bytes || !should_shelve() || !has_room_to_shelve(*bytes)) {
      shelve_gathered();
      if (has_huge) ++huge_parcels_;
      writer_.submit({std::move(batch), {}, memory, has_huge, 1, merges});
    } else {
      gather(std::exchange(batch, {}));
      waiting_bytes_ -= memory;
      pins_ -= merges;
    }
  }
  shelve_gathered();
  std::this_thread::sleep_for(huge_parcels_ > 0 ? kPauseWhileShelving : kPause);
}

// Afterwards the shelf may not grow, so that a writer that is simply too slow still slows the applier.
bool Keeper::should_shelve() {
  if (huge_parcels_ > 0) return true;
  const uint64_t shelved = shelved_bytes_;
  return shelved > 0 && shelved < most_shelved_;
}

// It may take as much as the files may. What doesn't fit waits in memory, and so slows the writes.
bool Keeper::has_room_to_shelve(uint64_t bytes) const {
  while (last_room_ == 0) std::this_thread::sleep_for(kPause);  // The writer asks before any listing.
  return shelved_bytes_ + kShelvedAtOnce + bytes <= last_room_;
}

void Keeper::gather(const Batch& batch) {
  if (gathered_ && gathered_->batch.last + 1 != batch.first) shelve_gathered();
  if (!gathered_) gathered_ = Parcel{{batch.first}};
  gathered_->batch.last = batch.last;
  batch.for_each_piece([&](const Piece& piece) {
    if (gathered_->batch.pieces.size() >= kShelvedAtOnce) {
      shelve_gathered();
      gathered_ = Parcel{{batch.last + 1, batch.last}};
    }
    codec::Encoder(gathered_->batch.pieces).put(piece);
  });
  ++gathered_->batches;
  gathered_->merges += batch.merges.size();
}

void Keeper::shelve_gathered() {
  if (!gathered_) return;
  Parcel parcel = *std::exchange(gathered_, std::nullopt);
  try {
    parcel.shelved = shelf_.put(parcel.batch.pieces);
    std::string().swap(parcel.batch.pieces);
  } catch (const std::system_error&) {
    last_room_ = 1;  // It waits in memory, and no more is gathered for now.
  }
  parcel.memory = sizeof parcel + parcel.batch.pieces.capacity();
  waiting_bytes_ += parcel.memory;
  const uint64_t shelved = shelved_bytes_ += parcel.shelved.bytes;
  if (huge_parcels_ > 0) most_shelved_ = shelved;
  writer_.submit(std::move(parcel));
}

void Keeper::keep(std::vector<Parcel>& parcels) {
  uint64_t bytes = 0;
  uint64_t memory = 0;
  uint64_t batches = 0;
  const auto report = [&] {
    persist([this] {
      files_.write();
      trim();
    });
    bytes = 0;
    LARCH_CHECK(waiting_bytes_ >= memory && kept_ + batches <= added_);  // A flush trusts `kept_`.
    waiting_bytes_ -= std::exchange(memory, 0);
    kept_ += std::exchange(batches, 0);
  };
  for (Parcel& waiting : parcels) {
    Parcel parcel = std::move(waiting);
    if (!parcel.batch.merges.empty() || bytes > kMostUnreportedBytes) report();
    if (parcel.shelved.file) persist([&] { parcel.batch.pieces = parcel.shelved.read(); });
    keep(parcel.batch);
    bytes += parcel.batch.memory();
    memory += parcel.memory;
    batches += parcel.batches;
    merges_listed_ += parcel.merges;
    LARCH_CHECK(shelved_bytes_ >= parcel.shelved.bytes && merges_listed_ <= merges_added_);
    shelved_bytes_ -= parcel.shelved.bytes;
    LARCH_CHECK(pins_ >= parcel.batch.merges.size() && (!parcel.is_huge || huge_parcels_ > 0));
    pins_ -= parcel.batch.merges.size();
    if (parcel.is_huge) --huge_parcels_;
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
  const uint64_t room = last_room_ = std::max(room_(files_.bytes()), kLeastRoom);
  files_.trim(room, kLongest);
}

}  // namespace larch::feed
