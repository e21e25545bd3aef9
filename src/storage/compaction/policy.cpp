#include "storage/compaction/policy.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace larch::storage {
namespace {

constexpr uint64_t kTablesBetweenJoins = 32;
constexpr uint64_t kMostTablesTidied = 48;  // At a time, since a large kill's space may be waiting.
// A large store is listed the less often, so that a slice or a new table costs the same at any size.
constexpr uint64_t kTablesListedPerUse = 256;
constexpr uint64_t kTablesInSlice = 2;
// A slice has a table of the level above at each end, and both must fit.
constexpr uint64_t kWideTablesInRoom = 3;
constexpr Duration kReclaimRetry = 5s;

}  // namespace

CompactionPolicy::CompactionPolicy(const Disk& disk, uint64_t bytes_worth_reclaiming)
    : disk_(disk), table_bytes_(disk.space().table_bytes), killed_(table_bytes_, bytes_worth_reclaiming) {}

void CompactionPolicy::on_range_deleted(const Span& span) {
  if (killed_.add(span, disk_.bytes_in(span))) want(Chore::reclaim);
}

void CompactionPolicy::want(Chore chore) {
  if (std::ranges::count(wanted_, chore) == 0) wanted_.push_back(chore);
}

CompactionPolicy::Action CompactionPolicy::next(Instant now) {
  if (now >= reclaim_again_at_) want(Chore::reclaim);
  if (disk_.refusals() != refusals_seen_) want(Chore::split);
  if (disk_.tables_written() >= tables_at_last_join_ + kTablesBetweenJoins + tables_ / kTablesListedPerUse)
    want(Chore::join);
  for (;;) {
    std::optional<Action> action;
    if (splitting_) {
      action = go_on_splitting();
    } else if (job_) {
      action = go_on_compacting(now);
    } else if (chore_ == Chore::reclaim) {
      action = go_on_reclaiming(now);
    } else if (chore_ == Chore::tidy) {
      action = go_on_tidying();
    } else if (std::exchange(chore_, std::nullopt) == Chore::join) {
      const Levels levels = disk_.levels();
      tables_ = levels.empty() ? 0 : levels.back().size();
      if (auto runs = runs_of_small_tables(levels, table_bytes_); !runs.empty()) return Join{std::move(runs)};
    } else if (wanted_.empty()) {
      return Rest{reclaim_again_at_};
    } else {
      begin(wanted_.front());
      wanted_.pop_front();
    }
    if (action) return *std::move(action);
  }
}

void CompactionPolicy::begin(Chore chore) {
  LARCH_CHECK(!job_ && !splitting_);
  chore_ = chore;
  switch (chore) {
    case Chore::reclaim:
      reclaim_again_at_ = kNever;
      stretches_ = killed_.take_worthwhile([this](const Span& span) { return disk_.bytes_in(span); });
      break;
    case Chore::tidy:
      round_is_new_ = false;
      bytes_tidied_ = 0;
      break;
    case Chore::split:
      refusals_seen_ = disk_.refusals();
      splitting_ = {all_keys(), disk_.space().room_for_compactions(0)};
      break;
    case Chore::join:
      tables_at_last_join_ = disk_.tables_written();
      break;
  }
}

void CompactionPolicy::on_refused() {
  LARCH_CHECK(job_ && job_->step == Job::Step::tried && !splitting_);
  ++job_->refusals;
  splitting_ = {job_->piece, disk_.space().room_for_compactions(0) / kWideTablesInRoom};
}

std::optional<CompactionPolicy::Action> CompactionPolicy::go_on_splitting() {
  const Levels levels = disk_.levels();
  for (size_t& level = splitting_->next_level; level + 1 < levels.size(); ++level) {
    std::vector<Fences> fences =
        fences_for_wide_tables(levels, level, splitting_->span, splitting_->most_bytes);
    if (fences.empty()) continue;
    // Each level may get a wide table on the way down.
    splitting_->may_try_again = job_ && job_->refusals < levels.size();
    return Split{level++, std::move(fences)};
  }
  if (job_) job_->step = splitting_->may_try_again ? Job::Step::to_try : Job::Step::refused;
  splitting_.reset();
  return std::nullopt;
}

std::optional<CompactionPolicy::Action> CompactionPolicy::go_on_compacting(Instant now) {
  Job& job = *job_;
  if (job.step == Job::Step::to_try) {
    job.step = Job::Step::tried;
    return Compact{job.piece};
  }
  const bool is_done = job.step == Job::Step::tried;
  if (is_done && job.piece.end < job.span.end) {
    take_slice(job.piece.end + '\0');
  } else if (!is_done && !std::exchange(job.is_sliced, true)) {
    // A compaction also takes what lies between the tables that it is for. Slices leave that out.
    take_slice(job.span.begin);
  } else {
    end_job(now, is_done);
  }
  return std::nullopt;
}

void CompactionPolicy::take_slice(const std::string& begin) {
  job_->piece = {begin, std::min(last_key_of_slice(begin), job_->span.end)};
  job_->step = Job::Step::to_try;
  job_->refusals = 0;
}

void CompactionPolicy::end_job(Instant now, bool is_done) {
  const std::string last = std::exchange(job_, std::nullopt)->span.end;
  if (chore_ == Chore::tidy) {
    is_done ? (round_.empty() ? deleted_before_start_ : round_).drop_through(last) : chore_.reset();
  } else if (is_done) {
    LARCH_CHECK(chore_ == Chore::reclaim && !stretches_.empty());
    killed_.forget(stretches_.back());
    stretches_.pop_back();
  } else {
    put_off_stretch(now);
  }
}

std::optional<CompactionPolicy::Action> CompactionPolicy::go_on_reclaiming(Instant now) {
  if (stretches_.empty()) {
    chore_.reset();
    std::vector<std::string> begins = killed_.take_forgotten();
    return begins.empty() ? std::nullopt : std::optional<Action>(Forget{std::move(begins)});
  }
  const KilledSpans::Stretch& stretch = stretches_.back();
  // What a huge kill rewrites is little beside what it may free.
  const bool is_huge = stretch.killed_bytes > kMostTablesTidied * table_bytes_;
  if (is_huge || !disk_.space().is_short(/*was_short=*/true) ||
      has_room_for_copy(2 * (stretch.live_bytes + table_bytes_))) {
    job_ = {stretch.around, stretch.around};
  } else {
    put_off_stretch(now);
  }
  return std::nullopt;
}

void CompactionPolicy::put_off_stretch(Instant now) {
  killed_.put_back(stretches_.back());
  stretches_.pop_back();
  reclaim_again_at_ = now + kReclaimRetry;
}

// First what the last round left, then the kills since it began, and then those of earlier starts.
std::optional<CompactionPolicy::Action> CompactionPolicy::go_on_tidying() {
  if (round_.empty() && !std::exchange(round_is_new_, true)) std::swap(round_, deleted_);
  const DeletedSpans& spans = round_.empty() ? deleted_before_start_ : round_;
  if (spans.empty() || bytes_tidied_ > kMostTablesTidied * table_bytes_ ||
      !has_room_for_copy(disk_.space().top_levels + kTablesThatOneDrags * table_bytes_)) {
    chore_.reset();
    return spans.empty() && deleted_.empty() ? std::optional<Action>(Tidied{}) : std::nullopt;
  }
  const Span slice = spans.first_slice(last_key_of_slice(spans.first_key()));
  bytes_tidied_ += std::max(disk_.bytes_in(slice), table_bytes_);
  job_ = {slice, slice};
  return std::nullopt;
}

// For a disk that is short. While readers keep replaced tables, each rewrite is likely to add to those. It
// must never ask for more than the reserve has for compactions, or a short disk would stay short.
bool CompactionPolicy::has_room_for_copy(uint64_t bytes) const {
  const DiskSpace space = disk_.space();
  return disk_.bytes_that_readers_keep() <= table_bytes_ &&
         space.free > space.unflushed + std::min(space.stored, bytes);
}

std::string CompactionPolicy::last_key_of_slice(const std::string& begin) {
  if (slices_of_listing_++ >= table_ends_.size() / kTablesListedPerUse) {
    slices_of_listing_ = 0;
    table_ends_.clear();
    for (Level& level : disk_.levels()) {
      for (Table& table : level) table_ends_.emplace_back(std::move(table.last), table.bytes);
    }
    std::ranges::sort(table_ends_);
  }
  const auto first = std::ranges::lower_bound(table_ends_, begin, {}, &TableEnd::first);
  uint64_t passed = 0;
  for (const auto& [last, bytes] : std::span(first, table_ends_.end())) {
    passed += bytes;
    if (passed >= kTablesInSlice * table_bytes_) return last;
  }
  return std::max(begin, all_keys().end);
}

}  // namespace larch::storage
