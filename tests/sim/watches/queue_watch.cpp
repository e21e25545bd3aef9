#include "sim/watches/queue_watch.h"

#include <algorithm>

#include "base/parts.h"
#include "sim/describe.h"
#include "wire/urgency.h"

namespace larch::sim {

void QueueWatch::begin_entry(bool is_in_order) {
  ++entry_;
  is_in_order_ = is_in_order;
}

// Some have left the queue, and some may come again.
void QueueWatch::on_waits_returned() {
  for (auto& [number, place] : places_) place.may_be_gone |= !place.is_berth;
}

bool QueueWatch::has_berth(const Diary& diary) const {
  const auto own = places_.find(diary.number);
  return own != places_.end() && own->second.is_berth;
}

uint64_t QueueWatch::entry_of(const Diary& diary, const Lock& lock) const {
  const auto own = places_.find(diary.number);
  return own != places_.end() && own->second.lock.names == lock.names ? own->second.entry : entry_;
}

void QueueWatch::on_queued(const Diary& diary, const Lock& lock) {
  if (!has_berth(diary)) on_gone(diary);
  places_[diary.number] = {lock, entry_of(diary, lock)};
}

void QueueWatch::on_outcome(const Diary& diary, const Command& command, const Result& result,
                            const std::vector<Hold>& holds) {
  if (const auto* lock = std::get_if<Lock>(&command)) {
    const Place berth{*lock, entry_of(diary, *lock), /*is_berth=*/true};
    if (result.ok()) check(diary, *lock, lock->is_berth.value, holds);
    excused_.erase(diary.number);
    on_gone(diary);
    if (!grants_berth(result)) return;
    timeline_.tally("berths granted");
    places_[diary.number] = berth;
  } else if (const auto* commit = std::get_if<Commit>(&command); commit != nullptr && result.ok()) {
    for (const LockStep& step : commit->locks) {
      for_each_part<Lock>(step, [&](const Lock& each) {
        if (!has_berth(diary)) check(diary, each, std::holds_alternative<BriefLock>(step), holds);
      });
    }
    on_gone(diary);
  } else if (!has_berth(diary) || (result.ok() && wire::frees_any_lock(command))) {
    on_gone(diary);
  }
}

void QueueWatch::check(const Diary& diary, const Lock& lock, bool is_brief, const std::vector<Hold>& holds) {
  const auto is_near = [&](const Hold& hold) { return conflict(hold, {lock.names.front()}); };
  if (!is_in_order_ || lock.names.size() > 1 || std::ranges::any_of(holds, is_near)) return;
  for (const auto& [number, other] : places_) {
    if (number == diary.number || other.may_be_gone || other.lock.names != lock.names) continue;
    if (other.is_berth ? is_brief : excused_.contains(diary.number)) continue;
    if (!conflict({lock.names.front(), lock.mode}, {lock.names.front(), other.lock.mode})) continue;
    timeline_.tally("grants beside another's place in the queue");
    if (other.entry < entry_of(diary, lock))
      timeline_.fail("session #{} passed a waiter, #{}, with {}", diary.number, number,
                     describe(Command(lock)));
  }
}

}  // namespace larch::sim
