#include "storage/log/log.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/codec.h"
#include "base/random.h"
#include "storage/files/bad_sectors.h"
#include "storage/files/stop.h"

namespace larch::storage {
namespace {

using consensus::Entry;
using consensus::Recovered;
using consensus::WriteBatch;

// About what an entry adds to its payload. It also keeps a frame under the codec's limit on elements.
constexpr uint64_t kEntryOverhead = 64;
constexpr size_t kMostRetired = 8;

// What Raft wants to know of the entries, kept up as the frames are read back.
class Summaries {
 public:
  void add(const Frame& frame) {
    if (frame.restart) cut_from(first_);
    if (frame.entries.empty()) return;
    cut_from(frame.entries.front().index);
    for (const Entry& entry : frame.entries) {
      entries_.push_back(Recovered::Summary::of(entry));
      if (entry.membership) memberships_.push_back(entry);
    }
  }

  void move_to(Recovered& recovered, uint64_t count) {
    entries_.erase(entries_.begin(), entries_.end() - static_cast<ptrdiff_t>(count));
    std::erase_if(memberships_, [&](const Entry& entry) { return entry.index <= recovered.start.index; });
    recovered.entries = std::move(entries_);
    recovered.memberships = std::move(memberships_);
  }

 private:
  void cut_from(Index index) {
    const bool follows_on = index > first_ && index - first_ <= entries_.size();
    if (!follows_on) first_ = index;
    entries_.resize(index - first_);
    while (!memberships_.empty() && (!follows_on || memberships_.back().index >= index))
      memberships_.pop_back();
  }

  Index first_;
  std::vector<Recovered::Summary> entries_;
  std::vector<Entry> memberships_;
};

}  // namespace

void Log::create(const Path& folder, const WriteBatch& first, const LogOptions& options) {
  make_folder(folder);
  SyncWriter writer;
  Segment::begin(Spare(folder, options.segment_bytes).make_first(), {.number = 1, .salt = random_number()})
      ->append_and_sync({.hard_state = first.hard_state.value_or(consensus::HardState{}),
                         .start = first.restart_after.value_or(consensus::EntryId{}),
                         .entries = first.entries},
                        writer);
}

Log::Log(Path folder, const LogOptions& options, WitnessFile* witness, Recovered& recovered)
    : folder_(std::move(folder)),
      options_(options),
      witness_(witness),
      spare_(folder_, options.segment_bytes) {
  if (!std::filesystem::is_directory(folder_)) throw Damaged(folder_.string() + " is missing");
  check_not_marked_damaged(folder_);
  for (const auto& file : std::filesystem::directory_iterator(folder_)) {
    if (const auto number = Segment::number_in(file)) segments_[*number] = std::make_shared<Segment>(file);
  }
  replay(recovered);
  sync_folder(folder_);
  spare_.prepare(current_->size());
}

void Log::replay(Recovered& recovered) {
  mutex_.assume_held();  // It is still opening.
  Summaries summaries;
  bool any_frame = false;
  uint64_t end = 0;
  std::string buffer;
  for (const auto& numbered : segments_) {
    const SegmentHeader& header = numbered.second->header();
    const bool follows_on =
        !current_ || (header.number == current_->header().number + 1 && header.previous_end == end);
    current_ = numbered.second;
    if (!follows_on || header.number != numbered.first) {
      throw Damaged(
          fmt::format("part of the log before {} is missing or damaged", current_->path().string()));
    }
    const std::string_view bytes = minding_sectors(current_->path(), [&] {
      return current_->read({0, current_->size()}, buffer);
    });
    end = parse_frames(bytes, header.salt, [&](const Frame& frame, Extent at) {
      mutex_.assume_held();
      index_.add(frame, header.number, at);
      summaries.add(frame);
      frame_.hard_state = frame.hard_state;
      if (frame.deposits) frame.deposits->apply_to(deposits_);
      any_frame = true;
    });
  }
  if (!any_frame || index_.first() != index_.start().index + 1) {
    throw Damaged(fmt::format("the start of the log in {} is missing", folder_.string()));
  }
  current_->resume(end);
  recovered.hard_state = frame_.hard_state;
  recovered.deposits = deposits_;
  recovered.start = frame_.start = index_.start();
  summaries.move_to(recovered, index_.last() - index_.start().index);
}

void Log::write(std::span<const WriteBatch> batches) {
  is_busy_ = batches.size() > 1;
  const consensus::Witness* witness = nullptr;
  or_stop(folder_, [&] {
    for (const WriteBatch& batch : batches) {
      gather(batch);
      if (batch.witness) witness = &*batch.witness;
    }
    if (frame_changed_) write_frame();
  });
  if (witness_ == nullptr || batches.empty()) return;
  witness_->write_forcing(batches.back().forcing);
  if (witness != nullptr) witness_->write(*witness);
}

void Log::gather(const WriteBatch& batch) {
  mutex_.assume_held();  // The writer may read without it.
  std::vector<Entry>& entries = frame_.entries;
  if (batch.hard_state) frame_.hard_state = *batch.hard_state;
  if (batch.deposits) {
    deposits_ = *batch.deposits;
    deposits_changed_ = true;
  }
  if (batch.restart_after) {
    frame_.restart = true;
    frame_.start = *batch.restart_after;
    entries.clear();
  }
  frame_changed_ = frame_changed_ || batch.hard_state || batch.deposits || batch.restart_after;

  for (const Entry& entry : batch.entries) {
    if (frame_bytes_ >= options_.frame_bytes) write_frame();
    const Index logged = frame_.restart ? frame_.start.index : std::max(frame_.start.index, index_.last());
    const Index last = entries.empty() ? logged : entries.back().index;
    LARCH_CHECK(entry.index > frame_.start.index && entry.index <= last + 1);
    while (!entries.empty() && entries.back().index >= entry.index) entries.pop_back();
    entries.push_back(entry);
    frame_bytes_ += entry.payload.size() + kEntryOverhead;
    frame_changed_ = true;
  }

  if (batch.discard_through && batch.discard_through->index > frame_.start.index) {
    if (!entries.empty() && entries.front().index <= batch.discard_through->index) write_frame();
    frame_.start = *batch.discard_through;
    frame_changed_ = true;
  }
}

void Log::write_frame() {
  roll_if_full();
  frame_.deposits = take_deposit_change();
  const Extent extent = current_->append_and_sync(frame_, is_busy_ ? sleeping_ : polling_);
  {
    const MutexLock lock(mutex_);
    index_.add(frame_, current_->header().number, extent);
    LARCH_CHECK(frame_.entries.empty() || index_.last() == frame_.entries.back().index);
  }
  frame_.restart = false;
  frame_.entries.clear();
  frame_bytes_ = 0;
  frame_changed_ = false;
  retire_unneeded_segments();
}

// A segment's first frame has them all, since the segments before it may be retired.
std::optional<DepositChange> Log::take_deposit_change() {
  if (!std::exchange(deposits_changed_, false) && deposited_ == deposits_.last) return std::nullopt;
  return DepositChange::between(std::exchange(deposited_, deposits_.last), deposits_);
}

// Without a spare the segment just grows, which makes each sync slower but holds nothing up.
void Log::roll_if_full() {
  if (current_->end() + frame_bytes_ + kBlockBytes <= current_->size()) return;
  if (current_->end() >= options_.segment_bytes) spare_.hurry();
  const std::optional<Path> spare = spare_.take();
  if (!spare) return;
  const uint64_t number = current_->header().number + 1;
  current_ =
      Segment::begin(*spare, {.number = number, .salt = random_number(), .previous_end = current_->end()});
  deposited_ = {};
  spare_.prepare(std::max(current_->size(), current_->header().previous_end));
  const MutexLock lock(mutex_);
  LARCH_CHECK(segments_.rbegin()->first + 1 == number);
  segments_[number] = current_;
}

void Log::retire_unneeded_segments() {
  const MutexLock lock(mutex_);
  const uint64_t needed = index_.first_segment().value_or(current_->header().number);
  LARCH_CHECK(segments_.contains(needed));
  while (segments_.begin()->first < needed) {
    const std::shared_ptr<Segment> segment = segments_.extract(segments_.begin()).mapped();
    LARCH_CHECK(segment != current_);
    if (const std::optional<Passed> passed = index_.take_passed(segment->header().number)) {
      kept_.add(*passed, std::max(segment->size(), segment->end()));
    } else {
      spare_.retire(segment->path(), most_reused());
    }
  }
}

// A short disk keeps a short log.
size_t Log::most_reused() const { return std::min(segments_.size(), kMostRetired); }

void Log::trim_kept(uint64_t most_bytes) {
  const MutexLock lock(mutex_);
  kept_.trim(most_bytes, most_reused());
}

std::vector<Entry> Log::read_with_kept(Index first, Index last, uint64_t most_bytes) {
  if (std::vector<Entry> entries = read(first, last, most_bytes); !entries.empty()) return entries;
  MutexLock lock(mutex_);
  std::optional<Passed> passed = index_.find_passed(first);
  lock.unlock();
  if (!passed) passed = kept_.find(first);
  return passed && first <= last ? kept_.read(*passed, first, last, most_bytes) : std::vector<Entry>{};
}

std::vector<Entry> Log::read(Index first, Index last, uint64_t most_bytes) {
  std::vector<Entry> entries;
  or_stop(folder_, [&] {
    while (read_some(first + entries.size(), last, most_bytes, entries) && most_bytes > 0) continue;
  });
  return entries;
}

bool Log::read_some(Index first, Index last, uint64_t& bytes_left, std::vector<Entry>& entries) {
  MutexLock lock(mutex_);
  const std::vector<LogIndex::Run> runs = index_.locate(first, last, bytes_left);
  if (first > last || runs.empty()) return false;
  const std::shared_ptr<const Segment> segment = segments_.at(runs[0].segment);
  lock.unlock();

  const Extent whole = extent_of(runs);
  std::string buffer;
  const std::string_view bytes = segment->read(whole, buffer);
  lock.lock();
  if (!segments_.contains(runs[0].segment)) return false;  // Its file may have been reused meanwhile.
  lock.unlock();
  std::ranges::move(entries_in(bytes, segment->header().salt, runs, first, last),
                    std::back_inserter(entries));
  LARCH_CHECK(entries.empty() || entries.back().index + 1 == entries.front().index + entries.size());
  bytes_left -= std::min(bytes_left, whole.size);
  return true;
}

uint64_t Log::bytes_on_disk() {
  const MutexLock lock(mutex_);
  uint64_t bytes = 0;
  for (const auto& numbered : segments_) bytes += numbered.second->size();
  return bytes;
}

}  // namespace larch::storage
