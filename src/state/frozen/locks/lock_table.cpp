#include "state/frozen/locks/lock_table.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "base/planted.h"
#include "state/entry.h"
#include "state/frozen/locks/deadlock.h"

namespace larch::state::old {
namespace {

// A longer timeout would overflow cluster time, and is as good as none.
constexpr std::chrono::years kLongestTimeout{100};

constexpr size_t kMostHoldsWithHeirs = 16;

// How long a timeout is put off while the wait may be held up by nothing but freed holds.
constexpr ClusterTime kReprieve = 50ms;

// Looking at a place in the queues takes as long as about two steps. Those looks may have half of the time.
constexpr uint64_t kStepsPerPlace = 4;
// How often a call that yields to somebody may walk the queues again, in looking for cycles.
constexpr uint64_t kRepeatedWalks = 4;

struct HoldKey {
  SessionId session;
  LockMode mode = LockMode::exclusive;
  std::string name;
  LARCH_FIELDS(session, mode, name)
};

LockIndex index_of_holds(const Rows& rows) {
  LockIndex index;
  rows.for_each<HoldKey, Hold>(Table::old_holds, [&](const HoldKey& key, const Hold& hold) {
    index.add_hold(key.session, key.mode, key.name, hold.since).count = hold.count;
  });
  index.sort_by_age();
  return index;
}

Result behind_freed_holds() { return Result::failure(Status::retry, "freed locks are being removed"); }

Result busy_searching() { return Result::failure(Status::retry, "the server is busy searching its locks"); }

Wait wait_for(SessionId session, Lock request) {
  std::ranges::sort(request.names);
  return {.session = session, .names = std::move(request.names), .mode = request.mode};
}

}  // namespace

LockTable::LockTable(const Options& options, Ledger& ledger, const Rows& rows)
    : options_(options),
      ledger_(ledger),
      counters_(rows.only<LockCounters>(Table::lock_counters)),
      searches_paid_until_(rows.only<ClusterTime>(Table::search_ration)),
      index_(index_of_holds(rows)),
      expired_(ledger, rows, index_),
      abandoned_(options, ledger, rows, expired_),
      freed_(ledger, rows, index_, [this](Hold& hold, Freeing why) { release(hold, why); }) {
  if (ledger.format() >= kFormat5) {
    for (const auto& [session, why] : freed_.sessions()) index_.overlook(session);
  }
  rows.for_each<SessionId, Wait>(Table::old_waits, [this](SessionId /*session*/, Wait wait) {
    watches_.wake(enqueue(std::move(wait)));
  });
  rows.for_each<SessionId, bool>(Table::doubted_waits, [this](SessionId session, bool /*doubted*/) {
    doubt(*index_.find_wait(session));
  });
  // This sets the watches. A stored wait always has something in its way.
  LARCH_CHECK(!next_grant({}));
}

std::optional<Result> LockTable::lock(SessionId session, Lock request, ClusterTime now, Limits limits) {
  Wait wait{counters_.last_ticket + 1, session, std::move(request.names), request.mode, now};
  std::sort(wait.names.begin(), wait.names.end());
  abandoned_.settle(session);
  FreedHolds::Work work = options_.freeing_per_call;
  freed_.remove_of(session, work);
  if (freed_.contains(session)) return behind_freed_holds();
  freed_.remove_in_way_of(wait, work);
  const bool may_wait = request.timeout != 0ms;
  if (auto refusal = exceeded_limit(wait, limits)) return refusal;
  if (!may_wait && index_.obstacle_to(wait) != nullptr)
    return freed_.first_in_way_of(wait) != nullptr ? behind_freed_holds() : timed_out();
  // A batch can't be tried again once it has a lock.
  const bool may_search = searches_paid_until_ <= now + options_.search_burst || limits != Limits::usual;
  if (auto refusal = pass_own_waiters(wait, may_search, now)) return refusal;
  if (!anything_in_the_way(wait)) return grant(wait, now);

  if (!may_wait && freed_.first_in_way_of(wait) != nullptr) return behind_freed_holds();
  if (!may_search && needs_longer_search(index_, wait, options_.short_search)) return busy_searching();
  const uint64_t steps_before = index_.steps();
  const bool is_deadlock = closes_cycle_of_holders(index_, wait);
  if (!is_deadlock) untangle_queues(wait);
  charge_search(index_.steps() - steps_before, now);
  if (is_deadlock)
    return Result::failure(Status::deadlock, "the lock's holder is waiting for this session's locks");
  const std::optional<Obstacle> obstacle = anything_in_the_way(wait);
  if (!obstacle) return grant(wait, now);
  if (!may_wait) return timed_out();
  if (ledger_.format() >= kFormat4 &&
      index_.names_in_long_waits() + wait.names_beyond_short_list() > options_.max_names_in_long_waits) {
    return Result::failure(Status::limit,
                           fmt::format("too many calls with over {} names are waiting", Wait::kShortList));
  }
  if (auto refusal = refusal_to_yield(wait, may_search, now)) return refusal;

  if (request.timeout && *request.timeout < kLongestTimeout) wait.deadline = now + *request.timeout;
  ++counters_.last_ticket;
  ledger_.put(Table::lock_counters, OnlyRow{}, counters_);
  ledger_.insert(Table::old_waits, session, wait);
  watches_.watch(enqueue(std::move(wait)), *obstacle);
  return std::nullopt;
}

void LockTable::unlock(SessionId session, const Unlock& request) {
  abandoned_.settle(session);
  if (freed_.contains(session)) return;
  for (const Key& name : request.names) {
    Hold* hold = index_.find_hold(session, request.mode, name.bytes);
    if (hold == nullptr) continue;
    if (--hold->count == 0) {
      release(*hold, Freeing::unlocked);
    } else {
      ledger_.put(Table::old_holds, HoldKey{session, request.mode, name.bytes}, *hold);
    }
  }
}

void LockTable::restore_warning(SessionId session, const std::vector<Key>& names) {
  abandoned_.settle(session);
  if (freed_.contains(session)) return;
  for (const Key& name : names) {
    if (index_.find_hold(session, LockMode::exclusive, name.bytes) != nullptr)
      abandoned_.add(LockMode::exclusive, name.bytes);
  }
}

void LockTable::unlock_all(SessionId session, Freeing why) {
  abandoned_.settle(session);
  std::optional<Key> maybe_granted;
  if (const Wait* wait = index_.find_wait(session)) {
    if (wait->doubted && why == Freeing::expired) maybe_granted = wait->names.front();
    drop_wait(session);
  }
  const bool may_hand_over =
      why == Freeing::unlocked && index_.holds_of(session).size() <= kMostHoldsWithHeirs;
  FreedHolds::Work unlimited = std::numeric_limits<FreedHolds::Work>::max();
  const bool were_freed = freed_.contains(session);
  freed_.add(session, why, may_hand_over || ledger_.format() < kFormat4 ? unlimited : work_left_in_entry_);
  if (!were_freed && freed_.contains(session) && ledger_.format() >= kFormat5) overlook(session, why);

  if (!maybe_granted) return;
  if (const auto holder = index_.exclusive_holder(maybe_granted->bytes)) abandoned_.settle(*holder);
  abandoned_.add(LockMode::exclusive, maybe_granted->bytes);
}

void LockTable::begin_format_5() {
  for (const auto& [session, why] : freed_.sessions()) overlook(session, why);
}

void LockTable::remove_freed_holds(ClusterTime elapsed) {
  expired_.forget_needless(options_.freeing_per_entry);
  const size_t earned = options_.freeing_per_millisecond * static_cast<size_t>(elapsed.count()) / 1000;
  freed_.remove_some(std::min(earned, options_.freeing_per_entry));
}

void LockTable::begin_term() {
  if (!planted(Bug::reuse_fence)) use_fences_through(counters_.last_fence + kFencesSkippedEachTerm);
  if (planted(Bug::time_out_heir)) return;
  for (const auto& [ticket, wait] : index_.waits()) {
    const std::string& name = wait.names.front().bytes;
    if (wait.mode != LockMode::exclusive || index_.queues()[wait.mode].at(name).begin()->first != ticket)
      continue;
    Wait* heir = index_.heir_to(name);
    if (heir == nullptr || heir->doubted) continue;
    ledger_.insert(Table::doubted_waits, heir->session, true);
    doubt(*heir);
  }
}

void LockTable::doubt(Wait& wait) {
  wait.doubted = true;
  if (wait.deadline) deadlines_.erase({*wait.deadline, wait.ticket});
}

void LockTable::confirm_wait(SessionId session) {
  Wait& wait = *index_.find_wait(session);
  if (!std::exchange(wait.doubted, false)) return;
  ledger_.erase(Table::doubted_waits, session);
  if (wait.deadline) deadlines_[{*wait.deadline, wait.ticket}] = session;
}

bool LockTable::is_contended(SessionId session, const Lock& request) const {
  const auto is_awaited = [this](const Key& name) {
    return std::ranges::any_of(kLockModes, [&](LockMode mode) {
      return any_overlapping(index_.queues()[mode], name.bytes,
                             [](const auto& /*name*/, const auto& /*queue*/) { return true; });
    });
  };
  return std::ranges::any_of(request.names, is_awaited) ||
         index_.obstacle_to(wait_for(session, request)) != nullptr;
}

bool LockTable::puts_off_batches() const {
  return ledger_.format() >= kFormat5 && !freed_.empty() &&
         (index_.hold_count() + index_.waited_name_count() >= options_.max_locks ||
          index_.name_bytes() >= options_.max_lock_name_bytes);
}

void LockTable::use_fences_through(Fence fence) {
  if (fence <= counters_.last_fence) return;
  counters_.last_fence = fence;
  ledger_.put(Table::lock_counters, OnlyRow{}, counters_);
}

void LockTable::drop_wait(SessionId session) {
  Wait* wait = index_.find_wait(session);
  LARCH_CHECK(wait != nullptr);
  watches_.forget(*wait);
  watches_.wake_all(wait->watchers);
  if (wait->deadline) deadlines_.erase({*wait->deadline, wait->ticket});
  ledger_.erase(Table::old_waits, session);
  if (wait->doubted) ledger_.erase(Table::doubted_waits, session);
  index_.remove_wait(*wait);
}

std::optional<Grant> LockTable::next_grant(ClusterTime now) {
  while (Wait* wait = watches_.first_woken()) {
    if (const std::optional<Obstacle> obstacle = anything_in_the_way(*wait)) {
      watches_.watch(*wait, *obstacle);
      continue;
    }
    Grant granted{wait->session, grant(*wait, now)};
    drop_wait(granted.session);
    return granted;
  }
  return std::nullopt;
}

std::optional<SessionId> LockTable::overdue_waiter(ClusterTime now) {
  while (!deadlines_.empty() && deadlines_.begin()->first.first <= now) {
    Wait& wait = *index_.find_wait(deadlines_.begin()->second);
    if (freed_.first_in_way_of(wait) == nullptr) return wait.session;
    deadlines_.erase(deadlines_.begin());
    wait.deadline = now + kReprieve;
    deadlines_[{now + kReprieve, wait.ticket}] = wait.session;
    ledger_.put(Table::old_waits, wait.session, wait);
  }
  return std::nullopt;
}

LockCounts LockTable::counts() const {
  LockCounts counts{index_.hold_count() - freed_.hold_count(), freed_.hold_count(), index_.waits().size()};
  if (counts.holds > 0) counts.oldest_hold = index_.holds_by_age().front().hold->since;
  if (!deadlines_.empty()) counts.next_deadline = deadlines_.begin()->first.first;
  counts.has_work_left = !freed_.empty();
  return counts;
}

// Each list stands at its first name and keeps its ticket, so an heir stays one.
LockRows LockTable::hand_over() {
  freed_.remove_some(std::numeric_limits<FreedHolds::Work>::max());
  expired_.forget_needless(SIZE_MAX);
  LockRows rows{counters_};
  for (const HoldRef& held : index_.holds_by_age()) {
    const bool clears_warning =
        held.mode == LockMode::exclusive && abandoned_.was_warned(held.session, *held.name);
    rows.holds.push_back(
        {{{held.session}, {held.mode, *held.name}}, {held.hold->count, clears_warning, held.hold->since}});
    ledger_.erase(Table::old_holds, HoldKey{held.session, held.mode, *held.name});
  }
  for (const auto& [ticket, wait] : index_.waits()) {
    rows.waits.push_back({{wait.session, ticket},
                          wait.names,
                          wait.mode,
                          wait.since,
                          wait.deadline,
                          0,
                          ticket,
                          wait.out_of_turn,
                          std::nullopt,
                          wait.doubted});
    ledger_.erase(Table::old_waits, wait.session);
    if (wait.doubted) ledger_.erase(Table::doubted_waits, wait.session);
  }
  abandoned_.hand_over(rows);
  for (const Table table : {Table::expiry_counter, Table::freeing_cursor, Table::search_ration})
    ledger_.erase(table, OnlyRow{});
  return rows;
}

void LockTable::check_invariants() const {
  index_.check_invariants();
  LARCH_CHECK(watches_.first_woken() == nullptr);
  size_t deadlines = 0;
  for (const auto& place : index_.waits()) {
    const Wait& wait = place.second;
    const Watchers* watching = wait.herd->watching;
    LARCH_CHECK(watching != nullptr && wait.herd->waits.contains(wait.ticket));
    LARCH_CHECK(index_.any_wait_ahead(wait, [&](Wait& ahead) {
      return &ahead.watchers == watching;
    }) || index_.any_holder_against(wait, [&](SessionId, Hold& hold) { return &hold.watchers == watching; }));
    if (wait.deadline && !wait.doubted) ++deadlines;
  }
  LARCH_CHECK(deadlines == deadlines_.size());
}

// A session's holds don't change while it waits, so what passes here still does when it is granted.
std::optional<Result> LockTable::exceeded_limit(const Wait& wait, Limits limits) const {
  const auto most = [limits](size_t usual) { return limits == Limits::usual ? usual : usual + usual / 8; };
  const auto& held = index_.holds_of(wait.session);
  size_t new_names = 0;
  size_t new_bytes = 0;
  for (auto name = wait.names.begin(); name != wait.names.end();) {
    const auto after_repeats = std::upper_bound(name, wait.names.end(), *name);
    const auto hold = held[wait.mode].find(name->bytes);
    const size_t count = hold == held[wait.mode].end() ? 0 : hold->second.count;
    if (count == 0) {
      ++new_names;
      new_bytes += name->bytes.size();
    }
    if (count + static_cast<size_t>(after_repeats - name) > options_.max_lock_count) {
      return Result::failure(Status::limit,
                             fmt::format("a lock's count is at most {}", options_.max_lock_count));
    }
    name = after_repeats;
  }
  if (held.size() + new_names > most(options_.max_session_locks)) {
    return Result::failure(Status::limit,
                           fmt::format("a session holds at most {} locks", options_.max_session_locks));
  }
  const bool too_many =
      index_.hold_count() + index_.waited_name_count() + new_names > most(options_.max_locks);
  const bool too_long = index_.name_bytes() + new_bytes > most(options_.max_lock_name_bytes);
  if (new_names == 0 || (!too_many && !too_long)) return std::nullopt;
  if (!freed_.empty()) return behind_freed_holds();
  if (too_many) {
    return Result::failure(Status::limit,
                           fmt::format("the lock table is full at {} locks", options_.max_locks));
  }
  return Result::failure(Status::limit, fmt::format("the lock table is full at {} bytes of names",
                                                    options_.max_lock_name_bytes));
}

void LockTable::overlook(SessionId session, Freeing why) {
  index_.overlook(session);
  if (why == Freeing::expired) expired_.add(session);
  // Whichever list is shorter is walked: its holds, or the waits.
  if (const ByModeAndName<Hold>& holds = index_.holds_of(session); holds.size() < index_.waits().size()) {
    for (const LockMode mode : kLockModes) {
      for (const auto& [name, hold] : holds[mode]) watches_.wake_all(hold.place_by_age->hold->watchers);
    }
    return;
  }
  for (const auto& [ticket, wait] : index_.waits()) {
    Watchers* watching = wait.herd->watching;
    if (watching != nullptr && watching->holder == session) watches_.wake_all(*watching);
  }
}

std::optional<Obstacle> LockTable::anything_in_the_way(Wait& wait) const {
  Obstacle obstacle;
  const auto take = [&](Wait& ahead) {
    obstacle.ahead = &ahead;
    return true;
  };
  if (!wait.has_nobody_ahead && index_.any_wait_ahead(wait, take)) return obstacle;
  wait.has_nobody_ahead = true;
  obstacle.hold = index_.obstacle_to(wait);
  return obstacle.hold == nullptr ? std::nullopt : std::optional(obstacle);
}

bool LockTable::may_pass_waiters(const Wait& wait) const {
  const auto any = [](LockMode /*mode*/, std::string_view /*name*/) { return true; };
  return ledger_.format() >= kFormat5 && index_.any_queue_ahead(wait, any) &&
         !keeps_nobody_waiting(index_, wait.session);
}

// Thousands may wait for the caller's own locks, and it must step over each to find whom it yields to.
std::optional<Result> LockTable::pass_own_waiters(Wait& wait, bool may_search, ClusterTime now) {
  if (!may_pass_waiters(wait)) return std::nullopt;
  const uint64_t looks_before = index_.looks();
  const Search search(index_, may_search ? UINT64_MAX : options_.short_search);
  const bool yields = index_.any_wait_ahead(
      wait, [](Wait& /*ahead*/) { return true; }, [&] { return search.gives_up(); });
  if (search.gives_up()) return busy_searching();
  if (search.steps() <= options_.short_search) return std::nullopt;
  wait.out_of_turn = !yields;
  const uint64_t repeats = yields ? (index_.looks() - looks_before) * kRepeatedWalks : 0;
  charge_search((search.steps() + repeats) * kStepsPerPlace, now);
  return std::nullopt;
}

// A wait that yields to another searches again when it is woken, which can't be put off.
std::optional<Result> LockTable::refusal_to_yield(const Wait& wait, bool may_search, ClusterTime now) {
  if (wait.has_nobody_ahead || !may_pass_waiters(wait)) return std::nullopt;
  const Search search(index_, may_search ? UINT64_MAX : options_.short_search);
  const size_t holds = index_.holds_of(wait.session).size();
  size_t passed = 0;
  bool has_tried_holds = false;
  index_.any_place_ahead(wait, [&](bool is_passed) {
    passed += is_passed ? 1 : 0;
    if (passed > options_.max_names_passed || search.gives_up()) return true;
    // By now its holds are the shorter list, and they may show that there are few to pass.
    return search.steps() > holds && !std::exchange(has_tried_holds, true) &&
           keeps_few_names_waiting(index_, wait.session, options_.max_names_passed, search);
  });
  if (search.gives_up()) return busy_searching();
  if (search.steps() > options_.short_search) charge_search(search.steps() * kStepsPerPlace, now);
  if (passed <= options_.max_names_passed) return std::nullopt;
  return Result::failure(Status::limit,
                         fmt::format("a call can't queue while it passes over {} names in calls that wait "
                                     "for this session's locks",
                                     options_.max_names_passed));
}

void LockTable::charge_search(uint64_t steps, ClusterTime now) {
  if (steps <= options_.short_search || ledger_.format() < kFormat5) return;
  const auto cost = std::chrono::floor<ClusterTime>(static_cast<int64_t>(steps) * options_.search_step_cost);
  searches_paid_until_ = std::max(searches_paid_until_, now) + cost;
  ledger_.put(Table::search_ration, OnlyRow{}, searches_paid_until_);
}

// Queue order is our own rule, not the program's doing, so it gives way rather than fail anybody.
void LockTable::untangle_queues(Wait& wait) {
  const Yielders how_many = ledger_.format() >= kFormat5 ? Yielders::many : Yielders::one;
  for (std::vector<Wait*> found; !(found = yielders_on_cycles(index_, wait, how_many)).empty();) {
    for (Wait* yielder : found) {
      yielder->out_of_turn = true;
      if (yielder == &wait) continue;
      ledger_.put(Table::old_waits, yielder->session, *yielder);
      watches_.wake(*yielder);
    }
  }
}

Result LockTable::grant(const Wait& wait, ClusterTime now) {
  Result result;
  result.number = (++counters_.last_fence).value;
  ledger_.put(Table::lock_counters, OnlyRow{}, counters_);
  result.flag = abandoned_.on_grant(wait.session, wait.mode, wait.names);
  for (const Key& name : wait.names) {
    Hold& hold = index_.add_hold(wait.session, wait.mode, name.bytes, now);
    const HoldKey key{wait.session, wait.mode, name.bytes};
    if (++hold.count > 1) {
      ledger_.put(Table::old_holds, key, hold);
    } else {
      ledger_.insert(Table::old_holds, key, hold);
    }
  }
  return result;
}

void LockTable::release(Hold& hold, Freeing why) {
  const HoldRef& held = *hold.place_by_age;
  if (why == Freeing::expired && expired_.remove(hold)) abandoned_.add(held.mode, *held.name);
  watches_.wake_all(hold.watchers);
  ledger_.erase(Table::old_holds, HoldKey{held.session, held.mode, *held.name});
  index_.remove_hold(hold);
}

Wait& LockTable::enqueue(Wait wait) {
  if (wait.deadline) deadlines_[{*wait.deadline, wait.ticket}] = wait.session;
  return index_.add_wait(std::move(wait));
}

}  // namespace larch::state::old
