#include "state/locks/lock_table.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"
#include "state/entry.h"
#include "tree/job_locks.h"

namespace larch::state {
namespace {

// A longer timeout would overflow cluster time, and is as good as none.
constexpr std::chrono::years kLongestTimeout{100};

LockLoad load_of(const std::vector<Key>& names) {
  LockLoad load;
  for (const Key& name : names) load += LockLoad::of(name.bytes);
  return load;
}

size_t job_locks_of(const Holder* holder) {
  size_t count = 0;
  if (holder == nullptr) return count;
  for (const Stake& hold : holder->holds) count += is_job_lock({hold.node->name()}) ? 1 : 0;
  return count;
}

size_t work_earned_in(ClusterTime elapsed, const Options& options) {
  const size_t earned = options.lock_work_per_millisecond * static_cast<size_t>(elapsed.count()) / 1000;
  return std::min(earned, options.lock_work_per_entry);
}

template <class... Arguments>
Result over_limit(fmt::format_string<Arguments...> text, Arguments&&... arguments) {
  return Result::failure(Status::limit, fmt::format(text, std::forward<Arguments>(arguments)...));
}

Lock sorted(Lock request) {
  std::ranges::sort(request.names);
  return request;
}

void check_nodes_below(const LockNode& node) {
  for (const auto& [part, child] : node.children) {
    LARCH_CHECK(child.parent == &node && (child.stake_count > 0 || child.queue));
    check_nodes_below(child);
  }
}

}  // namespace

LockTable::LockTable(const Options& options, Ledger& ledger, Shares& shares, LockRows rows)
    : options_(options),
      ledger_(ledger),
      shares_(shares),
      counters_(rows.counters),
      saved_counters_(rows.counters),
      waits_(ledger, shares, tree_),
      holds_(options, ledger, shares, tree_, waits_, rows),
      berths_(ledger, shares, tree_, waits_, rows) {
  waits_.load(std::move(rows.waits), [this](SessionId session) { return holds_.of(session); });
  begin_entry({});
}

std::optional<Result> LockTable::lock(SessionId session, Lock request, ClusterTime now, Limits limits) {
  std::ranges::sort(request.names);
  touched_.push_back(session);
  LARCH_CHECK(waits_.find(session) == nullptr);  // Its holds must not change while it waits.
  Asker asker{.mode = request.mode, .holder = holds_.of(session), .is_brief = request.is_berth.value};
  const Berth* berth = berths_.of(session);
  const bool has_place = berth != nullptr && berth->names == request.names;
  if (has_place) asker.ticket = berth->ticket;
  berths_.end(session);
  if (auto refusal = exceeded_limit(session, request, limits)) return refusal;
  const std::optional<uint32_t> position = waits_.first_held_up(asker, request.names);
  if (!position && request.is_berth.value)
    return grant_berth(session,
                       {std::move(request.names), has_place ? asker.ticket : ++counters_.last_ticket, now});
  if (!position) return grant(session, request.mode, request.names, now, limits == Limits::usual);
  if (request.timeout == 0ms) return timed_out();
  if (const size_t more = Waits::names_beyond_short_list(request.names.size());
      more > 0 && !shares_.has_room(shares_.certificate_of(session), Stock::long_wait_names, more,
                                    options_.max_names_in_long_waits)) {
    return over_limit("too many calls with over {} names are waiting", Waits::kShortList);
  }

  const Ticket arrival = ++counters_.last_ticket;
  WaitRow wait{{session, arrival}, std::move(request.names), request.mode, now, {}, *position};
  wait.ticket = has_place ? asker.ticket : arrival;
  wait.is_for_berth = request.is_berth;
  if (request.timeout && *request.timeout < kLongestTimeout) wait.deadline = now + *request.timeout;
  waits_.add(std::move(wait), asker.holder);
  touch_holder_of(*waits_.find(session));
  return std::nullopt;
}

// But for heirs, waits are looked at within a ration. One unlock may free thousands, and lists may go from
// name to name for ever. Lists have a ration of their own, so that they delay nobody else.
std::optional<Grant> LockTable::next_grant(ClusterTime now) {
  while (!heirs_due_.empty()) {
    Wait* heir = waits_.find(heirs_due_.back());
    heirs_due_.pop_back();
    if (heir != nullptr && !waits_.first_held_up(Asker::of(*heir), heir->names)) return grant(*heir, now);
  }
  while (Wait* wait = waits_.first_ready()) {
    size_t& work_left = wait->is_list() ? work_left_for_lists_ : work_left_for_waits_;
    if (work_left == 0) break;
    work_left -= std::min(work_left, load_of(wait->names).work());
    const std::optional<uint32_t> position =
        wait->is_list() ? waits_.first_held_up(Asker::of(*wait), wait->names) : std::nullopt;
    if (!position) return grant(*wait, now);
    waits_.move(*wait, *position, ++counters_.last_ticket);
    waits_.reserve_if_allowed(*wait);
  }
  return std::nullopt;
}

Grant LockTable::grant(Wait& wait, ClusterTime now) {
  const SessionId session = wait.id.session;
  Grant granted{session, wait.is_for_berth.value ? grant_berth(session, {wait.names, wait.ticket, wait.since})
                                                 : grant(session, wait.mode, wait.names, now, true)};
  drop_wait(session);
  return granted;
}

Result LockTable::grant_berth(SessionId session, BerthRow berth) {
  new_berths_.emplace_back(session, berth.names.front());
  berths_.add(session, std::move(berth));
  return {};
}

Result LockTable::grant(SessionId session, LockMode mode, const std::vector<Key>& names, ClusterTime now,
                        bool is_told) {
  Result result;
  result.number = (++counters_.last_fence).value;
  for (const Key& name : names) {
    const bool warns = holds_.warns(mode, name.bytes);
    result.flag |= warns;
    holds_.add(session, mode, name.bytes,
               {1, warns && is_told && mode == LockMode::exclusive, now, counters_.last_fence});
  }
  // So the table grows only when it has nothing to remove.
  if (holds_.ended_count() > 0) holds_.remove_ended(load_of(names).work());
  return result;
}

void LockTable::unlock(SessionId session, const Unlock& request) {
  touched_.push_back(session);
  berths_.end(session);
  for (const Key& name : request.names) {
    Stake* hold = holds_.find(session, request.mode, name.bytes);
    if (hold == nullptr) continue;
    hand_over(*hold);
    holds_.unlock(*hold, name.bytes);
  }
}

void LockTable::hand_over(const Stake& hold) {
  if (const Wait* heir = heir_to(hold); heir != nullptr && !planted(Bug::put_off_heir))
    heirs_due_.push_back(heir->id);
}

void LockTable::unlock_all(SessionId session, Freeing why) {
  touched_.push_back(session);
  berths_.end(session);
  if (const Wait* wait = waits_.find(session)) {
    if (wait->is_doubted && why == Freeing::expired) {
      // It may have had the lock after the session that the log still takes for the holder.
      holds_.leave_warning(LockMode::exclusive, wait->names.front().bytes);
      if (Stake* hold = wait->node().first_live(exclusive_here)) holds_.keep_warning(*hold);
    }
    drop_wait(session);
  }
  const Holder* holder = holds_.of(session);
  if (holder == nullptr) return;
  const bool is_small = holder->load.names <= kMostHoldsWithHeirs;
  if (is_small) {
    for (const Stake& hold : holder->holds) hand_over(hold);
  } else {
    // It may have had fewer when an earlier leader told its heirs.
    for (const auto& [arrival, wait] : waits_.doubted()) {
      const Stake* hold = wait->node().first_live(exclusive_here);
      if (hold != nullptr && hold->holder == holder) hand_over(*hold);
    }
  }
  size_t unlimited = SIZE_MAX;
  holds_.end_all(session, why, is_small && why != Freeing::expired ? unlimited : freeing_left_);
}

void LockTable::drop_wait(SessionId session) {
  Wait* wait = waits_.find(session);
  LARCH_CHECK(wait != nullptr);
  touched_.push_back(session);
  touch_holder_of(*wait);
  waits_.remove(*wait);
}

void LockTable::restore_warning(SessionId session, const std::vector<Key>& names) {
  for (const Key& name : names) {
    if (Stake* hold = holds_.find(session, LockMode::exclusive, name.bytes)) holds_.keep_warning(*hold);
  }
}

void LockTable::begin_entry(ClusterTime elapsed) {
  freeing_left_ = options_.lock_work_per_entry;
  work_left_for_waits_ = work_left_for_lists_ =
      options_.least_work_on_waits + work_earned_in(elapsed, options_);
}

void LockTable::remove_freed_holds(ClusterTime elapsed) {
  holds_.remove_ended(work_earned_in(elapsed, options_));
}

bool LockTable::follow(const Ruling& ruling) {
  Wait* wait = waits_.find(ruling.wait);
  const auto has_ended = [this](WaitId witness) { return waits_.find(witness) == nullptr; };
  if (wait == nullptr) return false;
  if (std::ranges::any_of(ruling.witnesses, has_ended) && !planted(Bug::trust_stale_ruling)) return false;
  using What = Ruling::What;
  if (ruling.what == What::excuse) waits_.excuse(*wait);
  if (ruling.what == What::insist) waits_.set_insisting(*wait, counters_.last_ticket);
  if (ruling.what == What::relent) waits_.set_insisting(*wait, std::nullopt);
  return ruling.what == What::deadlock && !planted(Bug::keep_deadlock);
}

void LockTable::begin_term() {
  if (!planted(Bug::reuse_fence)) use_fences_through(counters_.last_fence + kFencesSkippedEachTerm);
  if (planted(Bug::time_out_heir)) return;
  for (Wait& wait : waits_.by_arrival()) {
    const Stake* hold = wait.node().first_live(exclusive_here);
    if (hold != nullptr && heir_to(*hold) == &wait) waits_.set_doubted(wait, true);
  }
}

void LockTable::confirm_wait(SessionId session) {
  LARCH_CHECK(waits_.find(session) != nullptr);
  Wait& wait = *waits_.find(session);
  touch_holder_of(wait);
  waits_.set_doubted(wait, false);
}

// The hold keeps others from the name until it ends, and then the heir comes first. Meanwhile nothing can get
// in its way: a list that comes takes a later ticket, and a wait that insists stops only later tickets.
Wait* LockTable::heir_to(const Stake& hold) const {
  if (hold.kind != exclusive_here || hold.count != 1 || !hold.node->queue) return nullptr;
  const Spot* first = hold.node->queue->standing[exclusive_here].front();
  if (first == nullptr || first->wait->is_list() || first->wait->holder == hold.holder) return nullptr;
  Wait& wait = *first->wait;
  // The owner of an earlier berth may come back to its place.
  if (wait.is_for_berth.value || Place{hold.node}.has_berth_before(wait.ticket)) return nullptr;
  const auto comes_between = [&](LockNode& at, Kind kind) {
    const Stake* live = at.first_live(kind);
    const Spot* waiting = planted(Bug::pass_heir) ? nullptr : at.queue->standing[kind].front();
    return (live != nullptr && live != &hold) || (waiting != nullptr && waiting->wait->ticket < wait.ticket);
  };
  const bool is_passable =
      Place{hold.node}.any_against(LockMode::exclusive, comes_between) || waits_.is_stopped(wait);
  return is_passable ? nullptr : &wait;
}

bool LockTable::is_contended(SessionId session, const Lock& request) const {
  const Holder* holder = holds_.of(session);
  return std::ranges::any_of(request.names, [&](const Key& name) {
    const Place place = tree_.find(name.bytes);
    return (place.is_exact && place.node->queue) || place.has_berth_before(Asker().ticket) ||
           place.any_against(request.mode, [&](LockNode& at, Kind kind) {
             return (at.queue && !at.queue->wanted.empty()) || at.first_live(kind, holder) != nullptr;
           });
  });
}

LockLoad LockTable::load() const {
  LockLoad load = holds_.load();
  load += waits_.load();
  return load += berths_.load();
}

bool LockTable::is_sure(SessionId session, const Lock& request) const {
  const LockLoad load = this->load();
  const bool half_full = load.names > options_.max_locks / 2 ||
                         load.bytes > options_.max_lock_name_bytes / 2 ||
                         load.nodes > options_.max_lock_nodes / 2;
  return !half_full && !is_contended(session, request) &&
         !exceeded_limit(session, sorted(request), Limits::usual) && !warns(request);
}

const Key* LockTable::first_uncovered(SessionId session, const std::vector<Key>& names) const {
  const auto is_held = [&](std::string_view name) {
    return holds_.find(session, LockMode::exclusive, std::string(name)) != nullptr;
  };
  for (const Key& name : names) {
    if (!any_on_path_to(name, is_held)) return &name;
  }
  return nullptr;
}

bool LockTable::can_grant(SessionId session, const Lock& request, Step step) const {
  const Berth* berth = berths_.of(session);
  // It has had its wait, so only holders are in its way.
  const bool has_berth = berth != nullptr && std::ranges::all_of(request.names, [&](const Key& name) {
                           return std::ranges::binary_search(berth->names, name);
                         });
  const Asker asker{.mode = request.mode,
                    .holder = holds_.of(session),
                    .is_excused = has_berth,
                    .is_brief = step.is_brief || has_berth,
                    .counts_on_own_locks = !step.after_unlock};
  return !waits_.first_held_up(asker, request.names) &&
         !exceeded_limit(session, sorted(request), Limits::usual) &&
         (step.leaves_warnings || !warns(request) || planted(Bug::swallow_warning));
}

bool LockTable::would_wait(SessionId session, const Lock& request) const {
  return waits_.first_held_up({request.mode, holds_.of(session)}, request.names) &&
         !exceeded_limit(session, sorted(request), Limits::usual);
}

Fence LockTable::take(SessionId session, Lock request, ClusterTime now) {
  std::ranges::sort(request.names);
  touched_.push_back(session);
  return {grant(session, request.mode, request.names, now, false).number};
}

bool LockTable::warns(const Lock& request) const {
  return std::ranges::any_of(request.names,
                             [&](const Key& name) { return holds_.warns(request.mode, name.bytes); });
}

// A session's holds don't change while it waits, and its names count meanwhile. So what passes here still
// does when it is granted.
std::optional<Result> LockTable::exceeded_limit(SessionId session, const Lock& request, Limits limits) const {
  const auto most = [limits](size_t usual) { return limits == Limits::usual ? usual : usual + usual / 8; };
  LockLoad load;
  size_t job_locks = 0;
  for (auto name = request.names.begin(); name != request.names.end();) {
    const auto after_repeats = std::upper_bound(name, request.names.end(), *name);
    const Stake* hold = holds_.find(session, request.mode, name->bytes);
    if (hold == nullptr) load += LockLoad::of(name->bytes);
    if (hold == nullptr && is_job_lock(*name)) ++job_locks;
    if ((hold == nullptr ? 0 : hold->count) + static_cast<size_t>(after_repeats - name) >
        options_.max_lock_count)
      return over_limit("a lock's count is at most {}", options_.max_lock_count);
    name = after_repeats;
  }
  if (load.names == 0) return std::nullopt;
  if (hold_count_of(session) + load.names > most(options_.max_session_locks))
    return over_limit("a session holds at most {} locks", options_.max_session_locks);
  if (job_locks > 0 && ledger_.format() >= kFormat7 &&
      job_locks + job_locks_of(holds_.of(session)) > kMostJobLocks)
    return over_limit("a session holds at most {} locks of job numbers", kMostJobLocks);
  const auto has_room = [&, certificate = shares_.certificate_of(session)](Stock stock, size_t more,
                                                                           size_t limit) {
    return shares_.has_room(certificate, stock, more, most(limit));
  };
  if (!has_room(Stock::lock_names, load.names, options_.max_locks))
    return over_limit("the lock table is full at {} locks", options_.max_locks);
  if (!has_room(Stock::lock_bytes, load.bytes, options_.max_lock_name_bytes))
    return over_limit("the lock table is full at {} bytes of names", options_.max_lock_name_bytes);
  if (!has_room(Stock::lock_nodes, load.nodes, options_.max_lock_nodes))
    return over_limit("the lock table is full at {} names and ancestors of names", options_.max_lock_nodes);
  return std::nullopt;
}

void LockTable::use_fences_through(Fence fence) {
  counters_.last_fence = std::max(counters_.last_fence, fence);
}

void LockTable::save() {
  if (std::exchange(saved_counters_, counters_) != counters_)
    ledger_.put(Table::lock_counters, OnlyRow{}, counters_);
}

void LockTable::touch_holder_of(const Wait& wait) {
  if (const Stake* hold = wait.node().first_live(exclusive_here))
    touched_.push_back(hold->holder->key.session);
}

void LockTable::touch(SessionId session) {
  touched_.push_back(session);
  if (const Wait* wait = waits_.find(session)) touch_holder_of(*wait);
}

std::vector<SessionId> LockTable::take_touched() {
  if (waits_.size() == 0) touched_.clear();
  std::ranges::sort(touched_);
  touched_.erase(std::unique(touched_.begin(), touched_.end()), touched_.end());
  return std::exchange(touched_, {});
}

std::optional<SessionId> LockTable::overdue_waiter(ClusterTime now) {
  const Wait* first = waits_.first_to_time_out();
  return first != nullptr && first->deadline <= now ? std::optional(first->id.session) : std::nullopt;
}

LockCounts LockTable::counts() const {
  LockCounts counts{holds_.load().names, holds_.ended_count(), waits_.size()};
  if (counts.holds > 0 && !holds_.by_age().empty()) counts.oldest_hold = holds_.by_age().front()->since;
  if (const Wait* first = waits_.first_to_time_out()) counts.next_deadline = first->deadline;
  const LockLoad load = this->load();
  counts.percent_full =
      std::max({100 * load.names / options_.max_locks, 100 * load.bytes / options_.max_lock_name_bytes,
                100 * load.nodes / options_.max_lock_nodes});
  counts.has_work_left = counts.ended_holds > 0 || waits_.any_ready();
  return counts;
}

size_t LockTable::hold_count_of(SessionId session) const {
  const Holder* holder = holds_.of(session);
  return holder == nullptr ? 0 : holder->load.names;
}

void LockTable::check_invariants() const {
  holds_.check_invariants();
  waits_.check_invariants();
  for (const Wait& wait : waits_.by_arrival()) LARCH_CHECK(!has_berth(wait.id.session));
  check_nodes_below(tree_.root());
}

}  // namespace larch::state
