// The threads or tasks that share a session exclude each other as sessions do: no lock is granted or sent
// while another holder has one that conflicts. The cluster can't see to that, as it knows only the session.
//
// Such a call can't wait in the queue, where the holder's unlock would be behind it. So it steps aside into
// a line, but only while its own holder has made no later call, which would otherwise pass it.
#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/parts.h"
#include "client/loop/core.h"
#include "client/session/session.h"

namespace larch::client {
namespace {

bool contend(const Lock& one, const Lock& other) {
  const auto overlap = [](const Key& left, const Key& right) {
    return left.contains(right) || right.contains(left);
  };
  return (one.mode == LockMode::exclusive || other.mode == LockMode::exclusive) &&
         std::ranges::find_first_of(one.names, other.names, overlap) != one.names.end();
}

Result held_by_another(Status status, const std::string& more = "") {
  return Result::failure(status, "another thread or task of this session holds that lock" + more);
}

}  // namespace

Holder Session::caller() const { return options_.has_one_holder ? Holder{} : current_holder(); }

bool Session::is_held_by_another(const Call& call) const {
  bool is_held = false;
  const auto test = [&](const Lock& lock) { is_held |= !locks_.rivals_of(lock, call.holder.id).empty(); };
  if (call.number) return false;
  if (const auto* lock = call.command<Lock>()) test(*lock);
  if (const auto* commit = call.command<Commit>()) for_each_part<Lock>(commit->locks, test);
  return is_held;
}

// A holder of any lock passes the line, since those in it may be waiting for that one.
bool Session::is_behind_waiter(const Call& call) const {
  const auto* lock = call.command<Lock>();
  if (lock == nullptr || call.number || (line_.empty() && recalled_.expired())) return false;
  const auto is_in_way = [&](const auto& each) {
    return !each.second.call.result && contend(*each.second.call.template command<Lock>(), *lock);
  };
  const auto recalled = recalled_.lock();
  return ((recalled && recalled != call.recall && contend(*recalled, *lock)) ||
          std::any_of(line_.begin(), line_.lower_bound(call.serial), is_in_way)) &&
         !locks_.has_any(call.holder.id);
}

Result Session::refusal_to_wait(const Call& call) {
  const auto* lock = call.command<Lock>();
  if (lock != nullptr && lock->timeout == 0ms) return held_by_another(Status::lock_timeout);
  return held_by_another(Status::deadlock,
                         ", and a call can't wait for it in a transaction, with later calls behind it, or "
                         "while it blocks an event loop");
}

bool Session::step_aside() {
  Call& call = calls_.front();
  const HolderId holder = call.holder.id;
  if (call.result || ended() || !call.is<Lock>() || call.lasting || !call.holder.may_wait) return false;
  if (!is_held_by_another(call) && !is_behind_waiter(call)) return false;
  const auto is_its_own = [holder](const Call& later) { return later.holder.id == holder; };
  if (std::any_of(calls_.begin() + 1, calls_.end(), is_its_own)) return false;

  const auto& timeout = call.command<Lock>()->timeout;
  const std::optional<Duration> patience =
      timeout ? std::min<std::chrono::milliseconds>(*timeout, kLongestTimedWait)
              : std::optional<Duration>(options_.give_up_after);
  const Instant ends = patience ? core_.now() + std::min<Duration>(*patience, kLongestTimedWait) : kNever;
  const uint64_t serial = call.serial;
  call.recall.reset();
  --undecided_locks_;
  const bool is_its_first = waiting_holders_.emplace(holder, serial).second;
  LARCH_CHECK(is_its_first);
  Call& waiting = line_.emplace(serial, Waiter{take_out_front(), ends}).first->second.call;
  if (closes_ring(waiting))
    waiting.result = held_by_another(Status::deadlock, ", and waits for one of the caller's");
  return true;
}

bool Session::closes_ring(const Call& waiting) const {
  std::set<HolderId> seen;
  for (std::vector<const Call*> due{&waiting}; !due.empty();) {
    const Call& next = *due.back();
    due.pop_back();
    for (const HolderId rival : locks_.rivals_of(*next.command<Lock>(), next.holder.id)) {
      if (rival == waiting.holder.id) return true;
      const auto found = waiting_holders_.find(rival);
      if (found == waiting_holders_.end() || !seen.insert(rival).second) continue;
      if (const Call& call = line_.at(found->second).call; !call.result) due.push_back(&call);
    }
  }
  return false;
}

void Session::move_line() {
  line_due_ = kNever;
  if (line_.empty()) return;
  const Instant now = core_.now();
  for (auto next = line_.begin(); next != line_.end();) {
    auto& [call, ends, is_told] = (next++)->second;
    if (!call.result &&
        (ended() || (recalled_.expired() && !is_held_by_another(call) && !is_behind_waiter(call)))) {
      rejoin(call.serial);
      continue;
    }
    if (!call.result && now >= ends) {
      call.result = call.command<Lock>()->timeout
                        ? held_by_another(Status::lock_timeout)
                        : held_by_another(Status::unavailable, ", and the session's timeout has passed");
    }
    if (!call.result) line_due_ = std::min(line_due_, ends);
    if (!call.result || std::exchange(is_told, true)) continue;
    // This failure aborts nobody else's calls. It stays until it is read, in case its holder goes on blind.
    untold_.push_back({std::exchange(call.done, {}), *call.result});
    core_.schedule(*this);
    if (!call.ticket) leave_line(call.serial);
  }
}

Session::Waiter Session::leave_line(uint64_t serial) {
  Waiter waiter = std::move(line_.extract(serial).mapped());
  waiting_holders_.erase(waiter.call.holder.id);
  return waiter;
}

// From here on it is as any other lock call.
void Session::rejoin(uint64_t serial) {
  auto [call, ends, is_told] = leave_line(serial);
  if (is_told) return note_failure(call);
  auto& lock = std::get<Lock>(std::get<Command>(call.work));
  if (lock.timeout)
    lock.timeout = std::max(std::chrono::ceil<std::chrono::milliseconds>(ends - core_.now()), 0ms);
  if (recalled_.expired()) recalled_ = call.recall = std::make_shared<const Lock>(lock);
  ++undecided_locks_;
  enqueue(std::move(call));
}

}  // namespace larch::client
