#include "agent/cache/fill_policy.h"

#include <xxhash.h>

#include <algorithm>

namespace larch::agent {
namespace {

constexpr uint32_t kSubtreeBudget = 256 << 10;  // Holds the largest chart.
constexpr uint32_t kWideBudget = 128 << 10;
constexpr uint32_t kStepBudget = 32 << 10;  // For a read that steps from one subtree to the next.
constexpr uint32_t kBorrowedBudget = 4 << 10;

// The account's unit is the leader's work for one forwarded read.
constexpr size_t kBytesPerUnit = 2048;
constexpr int64_t kFillCost = 2;
constexpr int64_t kRecallCost = 4;
constexpr int64_t kCopyWorth = 16;
constexpr int64_t kFirstCredit = 512;
constexpr int64_t kMostCredit = 2048;
constexpr int64_t kMostDebt = 64;

constexpr uint32_t kProbePeriod = 1024;  // One miss in so many is filled regardless, to notice a change.
// A global this rich has its ranges copied at once. That hides their hits, so some are still made to earn it.
constexpr int64_t kTrustedCredit = 1024;
constexpr uint32_t kAuditPeriod = 8;
constexpr uint8_t kMostStrikes = 14;

// A lock brings its subtree along while at least one lock in this many is followed by reads of it.
constexpr uint32_t kReadLockWorth = 2;
constexpr uint32_t kMostLocksRead = 16;

// A dictionary is seldom written, and one action misses several of its small subtrees. Size alone doesn't
// tell it from a global of charts, most of which are small too.
constexpr Duration kScatterGap = 20ms;
constexpr uint32_t kScatteredMisses = 3;
constexpr uint32_t kWideFillsEarned = 8;
constexpr uint32_t kMostWideFills = 32;
constexpr uint32_t kFillsAveraged = 32;
constexpr size_t kSmallSubtreeBytes = 8 << 10;
constexpr uint32_t kCalmHeat = 16;
constexpr uint32_t kMostHeat = 63;

constexpr size_t kMaxAccounts = 1 << 14;
constexpr size_t kTableSize = 1 << 14;

uint64_t hash_of(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }
int64_t units(size_t bytes) { return static_cast<int64_t>(bytes / kBytesPerUnit); }

void count_read_lock(uint32_t& count) { count = std::min(count + kReadLockWorth, kMostLocksRead); }

}  // namespace

FillPolicy::Place FillPolicy::Place::of(std::string_view key) {
  return {hash_of(ancestor_or_self(key, 0)), hash_of(ancestor_or_self(key, 1))};
}

FillPolicy::FillPolicy(const Reach::Options& reach)
    : new_account_{.credit = kFirstCredit, .reach = Reach(reach)},
      streaks_(kTableSize),
      strikes_(kTableSize) {}

uint32_t FillPolicy::on_read(SessionId session, Place place, const Key& key) {
  Streak& run = streak(session, place);
  const uint64_t key_hash = hash_of(key.bytes);
  if (std::exchange(run.subtree, place.subtree) != place.subtree) {
    run.length = 1;
    run.locked = false;
  } else if (run.locked && run.length == 0) {
    run.length = 1;
    if (run.key == key_hash) count_read_lock(account(place).locked_nodes_read);
  } else if (run.key != key_hash) {
    ++run.length;
  }
  run.key = key_hash;
  if (run.length > 1) on_reading_on(run, place);
  return run.length;
}

void FillPolicy::on_reading_on(Streak& run, Place place) {
  if (std::exchange(run.locked, false)) count_read_lock(account(place).locks_read);
}

std::optional<FillPolicy::Plan> FillPolicy::plan_for_lock(SessionId session, Place place, const Key& name) {
  streak(session, place) = {.subtree = place.subtree, .key = hash_of(name.bytes), .locked = true};
  Account& global = account(place);
  const auto spend = [](uint32_t& count) { return std::exchange(count, std::max(count, 1U) - 1) > 0; };
  const bool is_chart = spend(global.locks_read) && strikes(place) == 0;
  const bool is_counter = spend(global.locked_nodes_read);
  if (is_chart) return Plan{.budget = kSubtreeBudget, .cut = global.reach.next_cut()};
  if (is_counter) return Plan{.free = true, .budget = kBorrowedBudget, .borrowed = true};
  return std::nullopt;
}

void FillPolicy::on_write(Instant now, SessionId session, Place place) {
  streak(session, place) = {};
  warm_up(account(place), now);
}

std::optional<FillPolicy::Plan> FillPolicy::plan(Instant now, const Miss& miss, bool cache_has_room) {
  Account& global = account(miss.place);
  const bool calm = is_calm(now, miss.place);
  // What is seldom written pays back in the end, though too slowly for the account.
  const bool warming = calm && cache_has_room;
  const bool solvent = global.credit > 0 || warming;
  const uint32_t streak_needed = 1 + strikes(miss.place) / 2 + (solvent ? 0 : 2);
  if (++global.misses % kProbePeriod != 0 && miss.streak < streak_needed) return std::nullopt;

  if (calm && is_scattering(now, miss) && global.subtree_bytes < kSmallSubtreeBytes) {
    global.wide_fills_left = std::min(global.wide_fills_left + kWideFillsEarned, kMostWideFills);
  }
  if (calm && solvent && global.wide_fills_left > 0) {
    --global.wide_fills_left;
    return Plan{.wide = true, .free = warming, .budget = kWideBudget};
  }
  if (!miss.in_subtree) return Plan{.wide = true, .free = warming, .budget = kStepBudget};
  const bool trusted =
      global.credit > kTrustedCredit && strikes(miss.place) == 0 && global.misses % kAuditPeriod != 0;
  if (trusted) on_reading_on(streak(miss.session, miss.place), miss.place);  // The copy will hide it.
  return Plan{.free = warming || trusted,
              .copy_at_once = trusted,
              .budget = kSubtreeBudget,
              .cut = global.reach.next_cut()};
}

bool FillPolicy::is_scattering(Instant now, const Miss& miss) {
  Streak& run = streak(miss.session, miss.place);
  if (now - std::exchange(run.missed_at, now) > kScatterGap) run.scattered = 0;
  if (miss.streak > 1) return false;
  run.scattered += miss.subtrees;
  return run.scattered >= kScatteredMisses;
}

bool FillPolicy::is_calm(Instant now, Place place) { return heat(account(place), now) < kCalmHeat; }

void FillPolicy::on_fill(Place place, const Plan& plan, size_t bytes, size_t subtree_bytes) {
  Account& global = account(place);
  if (!plan.free) earn(global, -kFillCost - units(bytes));
  global.subtree_fills = std::min(global.subtree_fills + 1, kFillsAveraged);
  global.subtree_bytes =
      (global.subtree_bytes * (global.subtree_fills - 1) + subtree_bytes) / global.subtree_fills;
}

void FillPolicy::on_useless_fill(Place place) {
  earn(account(place), -kFillCost);
  strike(place);
}

void FillPolicy::on_hit(Place place, size_t bytes) { earn(account(place), 1 + units(bytes)); }

void FillPolicy::on_copy(Place place, size_t bytes) { earn(account(place), kCopyWorth + units(bytes)); }

void FillPolicy::on_recall(Instant now, Place place, bool was_used) {
  Account& global = account(place);
  earn(global, -kRecallCost);
  warm_up(global, now);
  if (was_used) {
    strikes(place) = 0;
  } else {
    strike(place);
  }
}

FillPolicy::Account& FillPolicy::account(Place place) {
  if (accounts_.size() > kMaxAccounts) accounts_.clear();
  return accounts_.try_emplace(place.global, new_account_).first->second;
}

FillPolicy::Streak& FillPolicy::streak(SessionId session, Place place) {
  return streaks_[XXH3_64bits_withSeed(&session, sizeof session, place.global) % streaks_.size()];
}

void FillPolicy::strike(Place place) {
  if (strikes(place) < kMostStrikes) ++strikes(place);
}

void FillPolicy::earn(Account& account, int64_t amount) {
  account.credit = std::clamp(account.credit + amount, -kMostDebt, kMostCredit);
}

void FillPolicy::warm_up(Account& account, Instant now) {
  account.heat = std::min(heat(account, now) + 1, kMostHeat);
}

uint32_t FillPolicy::heat(Account& account, Instant now) {
  if (const int64_t seconds = (now - account.cooled_at) / 1s; seconds > 0) {
    account.heat = seconds < 32 ? account.heat >> seconds : 0;
    account.cooled_at = now;
  }
  return account.heat;
}

}  // namespace larch::agent
