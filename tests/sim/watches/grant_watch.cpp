#include "sim/watches/grant_watch.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "base/parts.h"
#include "sim/describe.h"

namespace larch::sim {

GrantWatch::Call* GrantWatch::next_call(const Diary& diary) {
  Session& session = sessions_[diary.number];
  session.diary = &diary;
  const auto next = diary.logged.find(session.used + 1);
  const auto* lock = next == diary.logged.end() ? nullptr : std::get_if<Lock>(&next->second);
  if (lock == nullptr || session.ended) return nullptr;
  if (std::exchange(session.latest_lock, next->first) != next->first) {
    const auto told = session.told_from_escrow.extract(next->first);
    session.call = {.lock = *lock, .told = told ? told.mapped().told : std::nullopt};
  }
  return &session.call;
}

void GrantWatch::on_new_term(const Diary& diary) {
  Call* call = next_call(diary);
  if (call == nullptr) return;
  call->outlived_leader = true;
  if (call->told) timeline_.tally("early grants that a new leader inherited");
}

void GrantWatch::on_outcome(const Diary& diary, RequestNumber number, const Result& result, Version version) {
  Call* call = next_call(diary);
  Session& session = sessions_[diary.number];
  if (number != ++session.used) return timeline_.fail("session #{} skipped a number", diary.number);
  const Command& command = diary.logged.at(number);
  const auto release = [&](const Unlock& unlock) { on_unlock(session, unlock); };
  if (call != nullptr) {
    on_lock_outcome(diary, *call, result, version);
  } else if (const auto* unlock = std::get_if<Unlock>(&command)) {
    release(*unlock);
  } else if (const auto* batch = std::get_if<Batch>(&command)) {
    if (!result.ok()) return;
    for (const Lock& lock : batch->locks) {
      for (const Key& name : lock.names) session.holds.push_back({name, lock.mode});
    }
    std::ranges::for_each(batch->unlocks, release);
    if (batch->unlock_all) on_unlock_all(session);
  } else if (const auto* commit = std::get_if<Commit>(&command)) {
    if (result.ok()) on_commit(session, *commit);
    session.in_run.clear();
  } else if (const auto* unheard = std::get_if<RestoreWarning>(&command)) {
    timeline_.tally("warnings that were passed on");
    for (const Key& name : unheard->names) session.warned.erase(name);
  } else if (frees_locks(command)) {
    on_unlock_all(session);
  }
}

void GrantWatch::on_unlock(Session& session, const Unlock& unlock) {
  for (const Key& name : unlock.names) {
    const Hold hold{name, unlock.mode};
    const auto held = std::ranges::find(session.holds, hold);
    if (held == session.holds.end()) continue;
    session.holds.erase(held);
    std::vector<Reading>& readings = session.freed[{name, unlock.mode}] = session.in_run;
    const auto sent = session.diary->first_sent.find(session.used);
    if (readings.empty() && sent != session.diary->first_sent.end())
      readings.push_back({sent->second, sent->second});
    if (unlock.mode == LockMode::shared || std::ranges::count(session.holds, hold) > 0 ||
        session.warned.erase(name) == 0)
      continue;
    std::erase_if(remains_, [&](const Remains& each) { return name.contains(each.hold.name); });
    for (Remains& each : remains_) {
      if (each.hold.name.contains(name)) each.taken_over.push_back(name);
    }
  }
}

void GrantWatch::on_commit(Session& session, const Commit& commit) {
  for (const LockStep& step : commit.locks) {
    for_each_part<Lock>(step, [&](const Lock& lock) {
      for (const Key& name : lock.names) session.holds.push_back({name, lock.mode});
      if (std::holds_alternative<BriefLock>(step)) on_unlock(session, {lock.names, lock.mode});
    });
    if (const auto* unlock = std::get_if<Unlock>(&step)) on_unlock(session, *unlock);
    if (std::holds_alternative<UnlockAll>(step)) on_unlock_all(session);
  }
}

void GrantWatch::check_assumed(const Diary& diary, const Lock& lock, bool shows_warnings) const {
  for (const Key& name : lock.names) {
    if (is_held_by_another(diary, {name, lock.mode}))
      timeline_.fail("not serial: session #{} ran under another's lock", diary.number);
  }
  if (shows_warnings && work_left_under(lock) > Work::perhaps)
    timeline_.fail("wrong word on the last holder: a run of session #{} had no warning", diary.number);
}

void GrantWatch::on_run(const Diary& diary, const Attempt& attempt) {
  std::vector<Reading> readings{{attempt.began, attempt.began}};
  for (const auto& call : attempt.calls) {
    if (const auto* reading = std::get_if<Reading>(&call)) readings.push_back(*reading);
    if (const auto* command = std::get_if<Command>(&call); command != nullptr && frees_locks(*command))
      sessions_[diary.number].in_run = readings;
  }
}

void GrantWatch::check_clock(const Diary& diary, const Hold& hold, const Reading& reading) const {
  timeline_.tally("readings of the clock under assumed locks");
  const auto is_later = [&](const Reading& other) {
    return other.when > reading.when && other.seen >= reading.until;
  };
  for (const auto& [number, other] : sessions_) {
    for (const auto& [freed, readings] : other.freed) {
      if (number != diary.number && conflict(hold, {freed.first, freed.second}) &&
          std::ranges::any_of(readings, is_later))
        timeline_.fail("time ran backwards under a lock, from session #{} to #{}", number, diary.number);
    }
  }
}

void GrantWatch::on_unlock_all(Session& session) {
  while (!session.holds.empty()) on_unlock(session, {{session.holds.back().name}, session.holds.back().mode});
}

void GrantWatch::on_lock_outcome(const Diary& diary, Call& call, const Result& result, Version version) {
  const Work left = work_left_under(call.lock);
  Session& session = sessions_[diary.number];
  call.outcome = {result, version, left == Work::unfinished};
  if (call.told) {
    --unsettled_;
    compare(diary, call);
  }
  if (result.status == Status::deadlock && !leads_back_to(session, call.lock))
    timeline_.fail("session #{} was told of a deadlock that is none", diary.number);
  if (!result.ok() || call.lock.is_berth.value) return;

  if (left != Work::perhaps && result.flag != (left != Work::none)) {
    timeline_.fail("wrong word on the last holder: session #{} asked {} and the log gave {}", diary.number,
                   describe(Command(call.lock)), describe(result));
  }
  if (result.flag) timeline_.tally("grants after an expired holder");
  for (const Key& name : call.lock.names) {
    session.holds.push_back({name, call.lock.mode});
    if (result.flag && call.lock.mode == LockMode::exclusive && work_left_under({{name}}) != Work::none)
      session.warned.insert(name);
  }
}

bool GrantWatch::is_held_by_another(const Diary& diary, const Hold& hold) const {
  return std::ranges::any_of(sessions_, [&](const auto& each) {
    return each.first != diary.number &&
           std::ranges::any_of(each.second.holds, [&](const Hold& held) { return conflict(held, hold); });
  });
}

bool GrantWatch::leads_back_to(const Session& asker, const Lock& asked) {
  std::set<const Session*> reached;
  for (std::vector<std::pair<const Session*, Lock>> waits{{&asker, asked}}; !waits.empty();) {
    const auto [waiter, lock] = waits.back();
    waits.pop_back();
    const auto bars = [mode = lock.mode](const Hold& hold, const Key& name) {
      return conflict(hold, {name, mode});
    };
    for (const auto& [number, holder] : sessions_) {
      if (&holder == waiter ||
          std::ranges::find_first_of(holder.holds, lock.names, bars) == holder.holds.end())
        continue;
      if (&holder == &asker) return true;
      const Call* call = next_call(*holder.diary);
      if (call != nullptr && reached.insert(&holder).second) waits.emplace_back(&holder, call->lock);
    }
  }
  return false;
}

void GrantWatch::on_expired(const Diary& diary) {
  Session& session = sessions_[diary.number];
  for (const Hold& hold : session.holds)
    remains_.push_back({hold, diary.holds.empty() ? Work::finished : Work::unfinished});
  session.holds.clear();
  const bool waited = next_call(diary) != nullptr;
  session.ended = true;
  if (!waited) return;

  Call& call = session.call;
  call.outcome = {{Status::expired}};
  const Hold awaited{call.lock.names.front(), call.lock.mode};
  if (call.told) {
    --unsettled_;
    timeline_.tally("sessions that expired with a grant that the log lacked");
    remains_.push_back({awaited, Work::unfinished});
  } else if (call.outlived_leader && call.lock.names.size() == 1 && awaited.mode == LockMode::exclusive) {
    remains_.push_back({awaited, Work::perhaps});
  } else {
    return;
  }
  // It may have come after the holder, whose unlock then clears nothing.
  for (auto& [number, holder] : sessions_) {
    if (holder.ended || holder.warned.erase(awaited.name) == 0 || call.told) continue;
    for (Remains& each : remains_) {
      if (conflict(each.hold, awaited)) each.work = Work::perhaps;
    }
  }
}

GrantWatch::Work GrantWatch::work_left_under(const Lock& lock) const {
  Work most = Work::none;
  for (const Remains& each : remains_) {
    for (const Key& name : lock.names) {
      const Key& shared_part = name.contains(each.hold.name) ? each.hold.name : name;
      const auto covers = [&](const Key& taken) { return taken.contains(shared_part); };
      if (conflict(each.hold, {name, lock.mode}) && std::ranges::none_of(each.taken_over, covers))
        most = std::max(most, each.work);
    }
  }
  return most;
}

// The log may give the same grant another number. It may also blame a last holder who had finished and
// asked to unlock, if that unlock was lost with its leader.
void GrantWatch::compare(const Diary& diary, const Call& call) {
  const Result& told = call.told.value();
  const Outcome& logged = call.outcome.value();
  if (logged.result.status == Status::expired) return;
  if (!logged.result.ok()) {
    return timeline_.fail("a grant was undone: session #{} was told {}, but the log says {}", diary.number,
                          describe(told), describe(logged.result));
  }
  if (told.number != logged.result.number) timeline_.tally("early grants that the log numbered otherwise");
  const bool excused = !told.flag && !logged.after_unfinished && told.number != logged.result.number;
  if (told.flag != logged.result.flag && !excused) {
    timeline_.fail("wrong word on the last holder: session #{} was told {}, but the log says {}",
                   diary.number, describe(told), describe(logged.result));
  }
}

GrantWatch::Floor GrantWatch::on_told(Diary& diary, const Start& start, const Lock& lock,
                                      const Result& result) {
  next_call(diary);
  Session& session = sessions_[diary.number];
  const bool from_escrow = diary.last_lock_sent > session.latest_lock;
  if (from_escrow) timeline_.tally("locks told from escrow");
  Call& call = from_escrow ? session.told_from_escrow[diary.last_lock_sent] = {lock} : session.call;
  // The leader shortens the timeout of a call that has waited behind claims.
  Lock logged = call.lock;
  if (logged.timeout && logged.timeout < lock.timeout) logged.timeout = lock.timeout;
  if (!logged.is_berth.value) logged.is_berth = lock.is_berth;  // An old format drops it.
  if (call.told || codec::encode(logged) != codec::encode(lock)) {
    timeline_.fail("session #{} was granted {}, which is not in the log", diary.number,
                   describe(Command(lock)));
    return {};
  }
  call.told = result;
  if (call.outcome) {
    compare(diary, call);
  } else {
    ++unsettled_;
    timeline_.tally("grants told before their commit");
  }
  check_fence(diary, start, result.number);
  // A grant may reach a session that has expired since, and been succeeded.
  if (diary.expired != Time::max()) return {};

  // One that waited for its commit also comes after all that the log has before it.
  const bool early =
      !call.outcome || call.outcome->result.number != result.number || chosen_early_.contains(result.number);
  Floor floor{early ? 0 : call.outcome->version};
  for (const Key& name : lock.names) succeed(diary, {name, lock.mode}, result.number, floor);
  for (const Key& name : lock.names) {
    const Hold hold{name, lock.mode};
    std::erase_if(tenures_, [&](const Tenure& each) { return each.diary == &diary && each.hold == hold; });
    tenures_.push_back({hold, &diary, result.number, start.unlocks});
  }
  return floor;
}

void GrantWatch::check_fence(const Diary& diary, const Start& start, uint64_t fence) {
  if (!told_fences_.insert(fence).second) timeline_.fail("fencing number {} was given out twice", fence);
  if (fence <= start.fence) {
    timeline_.fail("fencing number {} of session #{} is below {}, which was told before it asked", fence,
                   diary.number, start.fence);
  }
  highest_told_ = std::max(highest_told_, fence);
}

// Each write that an earlier holder made before it unlocked has applied or been answered by now, or never
// may.
void GrantWatch::succeed(const Diary& diary, const Hold& hold, uint64_t fence, Floor& floor) {
  for (const Tenure& tenure : tenures_) {
    if (!conflict(tenure.hold, hold)) continue;
    if (fence <= tenure.fence) {
      timeline_.fail("fencing number {} of session #{} is below its predecessor's {}", fence, diary.number,
                     tenure.fence);
    }
    Diary& earlier = *tenure.diary;
    if (&earlier == &diary) continue;
    const size_t writes =
        tenure.unlock < earlier.unlocks.size() ? earlier.unlocks[tenure.unlock] : earlier.writes.size();
    for (size_t unapplied = earlier.next_write; unapplied < writes; ++unapplied) {
      std::optional<RequestNumber>& outrun_after = earlier.writes[unapplied].outrun_after;
      outrun_after = outrun_after.value_or(earlier.confirmed);
    }
    floor.predecessors.push_back({&earlier, writes, earlier.confirmed});
  }
}

std::optional<Version> GrantWatch::version_of(const Floor& floor) const {
  Version last = floor.version;
  for (const auto& [earlier, writes, confirmed] : floor.predecessors) {
    const Session& session = sessions_.at(earlier->number);
    if (earlier->next_write < writes && session.used < confirmed && !session.ended) return std::nullopt;
    size_t applied = std::min(writes, earlier->next_write);
    while (applied > 0 && !earlier->writes[applied - 1].effect) --applied;
    if (applied > 0) last = std::max(last, earlier->writes[applied - 1].version);
  }
  return last;
}

}  // namespace larch::sim
