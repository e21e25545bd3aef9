#include "agent/cache/fill_policy.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>

namespace larch::agent {
namespace {

constexpr uint32_t kRecordBudget = 256 << 10;  // Holds the largest chart.
constexpr uint32_t kWideBudget = 128 << 10;
constexpr uint32_t kStepBudget = 32 << 10;  // For a read that steps from one record to the next.

// The account's unit is the leader's work for one forwarded read.
constexpr size_t kBytesPerUnit = 2048;
constexpr int64_t kLossCost = 6;  // A fill and a recall.
constexpr int64_t kCopyWorth = 16;
constexpr int64_t kFirstCredit = 512;
constexpr int64_t kMostCredit = 2048;
constexpr int64_t kMostDebt = 64;
constexpr uint32_t kStreakInDebt = 3;
constexpr uint32_t kProbePeriod = 1024;  // One miss in so many is filled regardless, to notice a change.

// A lock brings its record along while at least one lock in this many is followed by reads of it.
constexpr uint32_t kReadLockWorth = 2;
constexpr uint32_t kMostLocksRead = 16;

// One action misses several records of a dictionary, and only one of a file of charts.
constexpr Duration kScatterGap = 20ms;
constexpr uint32_t kScatteredMisses = 3;
constexpr int kStepsOfSweep = 8;  // Random reads go one way for so long once in 180,000 times.

// A view's few orders scatter too. So one wide fill is a sample of the file, and more follow only while
// reads land in such fills about once for every sixteen that miss them.
constexpr int kPieceReadWorth = 16;  // In misses.
constexpr int kWideFillCost = 4;
constexpr int kMostPromise = 64;
constexpr int kLeastPromise = -24;
constexpr uint32_t kLongScatter =
    8;  // Beyond that, an unbroken run takes another sample whenever it doubles.
constexpr Duration kLeastWideDelay = 3ms;

// What a file may fetch before it is asked for: 250 pieces a second, of which four seconds' may be saved up.
constexpr Duration kAllowancePerPiece = 4ms;
constexpr Duration kMostAllowance = 4s;
constexpr int kPiecesInWideFill = 40;

constexpr size_t kMaxFiles = 1 << 14;
constexpr size_t kStreaks = 1 << 14;

uint64_t hash_of(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }
int64_t units(size_t bytes) { return static_cast<int64_t>(bytes / kBytesPerUnit); }

// Rises with the record's subscript, unless two begin alike.
uint64_t rank_of(const Key& key, FillPolicy::Place place) {
  const std::string_view rest =
      std::string_view(key.bytes).substr(ancestor_or_self(key.bytes, place.depth).size());
  uint64_t rank = 0;
  for (size_t i = 0; i < sizeof rank; ++i) rank = rank << 8 | (i < rest.size() ? uint8_t(rest[i]) : 0);
  return rank;
}

void count_read_lock(uint32_t& count) { count = std::min(count + kReadLockWorth, kMostLocksRead); }

}  // namespace

FillPolicy::Account::Account() : credit(kFirstCredit) {}

FillPolicy::FillPolicy() : streaks_(kStreaks), wide_delay_(kLeastWideDelay) {}

FillPolicy::Place FillPolicy::place_of(std::string_view key) const {
  for (Place place{hash_of(ancestor_or_self(key, 0))};; ++place.depth) {
    const std::string_view child = ancestor_of(key, place.depth + 1);
    place.record = child.empty() ? place.file : hash_of(child);
    if (child.empty() || !files_.contains(place.record)) return place;
    place.file = place.record;
  }
}

void FillPolicy::on_overflow(Place place, const Span& span) {
  account(place.record);
  for (size_t depth = place.depth + 2; !span.enclosing(depth).empty(); ++depth)
    account(hash_of(span.enclosing(depth)));
}

void FillPolicy::on_file(std::string_view key, size_t depth) {
  for (size_t above = 1; above <= depth && !ancestor_of(key, above).empty(); ++above)
    account(hash_of(ancestor_of(key, above)));
}

uint32_t FillPolicy::on_read(SessionId session, Place place, const Key& key) {
  Streak& run = streak(session, place);
  const uint64_t key_hash = hash_of(key.bytes);
  if (std::exchange(run.record, place.record) != place.record) {
    run.length = 1;
    run.locked = false;
    const uint64_t before = std::exchange(run.rank, rank_of(key, place));
    if (run.rank > before) run.trend = std::clamp(run.trend + 1, 1, kStepsOfSweep);
    if (run.rank < before) run.trend = std::clamp(run.trend - 1, -kStepsOfSweep, -1);
  } else if (run.key != key_hash) {
    ++run.length;
  }
  run.key = key_hash;
  if (run.length > 1 && std::exchange(run.locked, false)) count_read_lock(account(place.file).locks_read);
  return run.length;
}

void FillPolicy::on_write(Instant now, SessionId session, Place place) {
  Streak& run = streak(session, place);
  run = {.rank = run.rank, .trend = run.trend};
  // Other agents probably write it as often, and each of their writes would recall a guess.
  may_fetch_ahead(now, place);
}

bool FillPolicy::is_worth_a_fill(const Miss& miss) {
  Account& file = account(miss.place.file);
  if (file.credit > 0) return true;
  // Scattered reads make a short streak by chance, and nearly always in the record that is written most.
  const bool again = miss.place.record == file.last_filled_in_debt;
  if (miss.streak < (again ? 2 : 1) * kStreakInDebt) return ++file.misses % kProbePeriod == 0;
  file.last_filled_in_debt = miss.place.record;
  return true;
}

FillPolicy::Plan FillPolicy::plan(Instant now, const Miss& miss) {
  Account& file = account(miss.place.file);
  Streak& run = streak(miss.session, miss.place);
  const bool scatters = is_scattering(now, miss);
  if (scatters && !miss.in_record) return {.wide = true, .budget = kWideBudget};  // A scan will read it all.
  file.suspicion += scatters ? int{kScatteredMisses} : miss.is_blind && is_far() ? 1 : 0;
  const bool is_sample = file.suspicion >= int{kScatteredMisses} ||
                         (scatters && run.scattered >= kLongScatter && std::has_single_bit(run.scattered));
  // A job that sweeps through a file and writes there would keep its allowance spent for ever.
  const bool is_wide =
      file.credit > 0 && (is_sample || file.promise > 0) &&
      (may_fetch_ahead(now, miss.place, kPiecesInWideFill) || std::abs(run.trend) == kStepsOfSweep);
  if (file.is_sampled) file.promise = std::max(file.promise - (is_wide ? kWideFillCost : 1), kLeastPromise);
  if (is_wide) {
    run.trend = 0;
    file.is_sampled = true;
    file.suspicion = -int{kProbePeriod};
    return {.wide = true, .budget = kWideBudget};
  }
  return {.wide = !miss.in_record, .budget = miss.in_record ? kRecordBudget : kStepBudget};
}

std::optional<FillPolicy::Plan> FillPolicy::plan_for_lock(SessionId session, Place place) {
  streak(session, place) = {.record = place.record, .locked = true};
  Account& file = account(place.file);
  if (std::exchange(file.locks_read, std::max(file.locks_read, 1U) - 1) > 0 && place.record != place.file)
    return Plan{.budget = kRecordBudget};
  return std::nullopt;
}

bool FillPolicy::may_fetch_ahead(Instant now, Place place, int pieces) {
  Instant& spent_until = account(place.file).allowance_spent_until;
  const Instant then = std::max(spent_until, now) + pieces * kAllowancePerPiece;
  if (then > now + kMostAllowance) return false;
  spent_until = then;
  return true;
}

bool FillPolicy::is_in_debt(uint64_t file) const {
  const auto found = files_.find(file);
  return found != files_.end() && found->second.credit <= 0;
}

bool FillPolicy::is_scattering(Instant now, const Miss& miss) {
  Streak& run = streak(miss.session, miss.place);
  const Duration trips =
      miss.is_blind && trip_ && wide_delay_ < kScatteredMisses * *trip_ ? 2 * quickest_ : 0ms;
  if (now - std::exchange(run.missed_at, now) > kScatterGap + trips) run.scattered = 0;
  if (miss.streak > 1) return false;
  run.scattered += miss.records;
  return run.scattered >= kScatteredMisses;
}

// A wide fill then costs less than half a trip.
bool FillPolicy::is_far() const { return quickest_ > 2 * kLeastWideDelay && trip_ > 2 * wide_delay_; }

void FillPolicy::on_fill(const Plan& plan, size_t packed_bytes, Duration took) {
  if (!trip_) trip_ = took;
  quickest_ = std::min(quickest_, took);
  if (plan.budget == kWideBudget && packed_bytes > kWideBudget / 16) {
    wide_delay_ += (took - *trip_ - wide_delay_) / 8;
  } else if (!plan.wide) {
    *trip_ += took < *trip_ ? (took - *trip_) / 2 : std::min(took - *trip_, *trip_) / 8;
    wide_delay_ -= wide_delay_ / 32;  // So that one is tried again.
  }
  wide_delay_ = std::max(wide_delay_, kLeastWideDelay);
}

void FillPolicy::on_piece_read(Place place) {
  Account& file = account(place.file);
  if (file.is_sampled) file.promise = std::min(file.promise + kPieceReadWorth, kMostPromise);
}

void FillPolicy::on_followed(Instant now, SessionId session, Place place) {
  int& suspicion = account(place.file).suspicion;
  if (is_scattering(now, {session, place})) suspicion = std::min(suspicion + 1, int{kScatteredMisses});
}

void FillPolicy::on_hit(Place place, size_t bytes) { earn(place, 1 + units(bytes)); }

void FillPolicy::on_copy(Place place, size_t bytes) { earn(place, kCopyWorth + units(bytes)); }

void FillPolicy::on_loss(Place place, size_t bytes) { earn(place, -kLossCost - units(bytes)); }

FillPolicy::Account& FillPolicy::account(uint64_t file) {
  if (files_.size() == kMaxFiles && !files_.contains(file)) files_.clear();
  return files_[file];
}

FillPolicy::Streak& FillPolicy::streak(SessionId session, Place place) {
  return streaks_[XXH3_64bits_withSeed(&session, sizeof session, place.file) % streaks_.size()];
}

void FillPolicy::earn(Place place, int64_t amount) {
  int64_t& credit = account(place.file).credit;
  credit = std::clamp(credit + amount, -kMostDebt, kMostCredit);
}

}  // namespace larch::agent
