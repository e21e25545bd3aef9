// The order of a session's answers, and the time of its expiry.
#include <algorithm>
#include <cstddef>
#include <set>

#include "../text.h"
#include "history.h"

namespace rig {
namespace {

constexpr Time kLease = 10 * kSecond;
// The lease, less the second between two pings and two seconds for finding a new leader.
constexpr Time kShortestFatalOutage = 7 * kSecond;
constexpr Time kLongestLease = 12 * kSecond;
constexpr Time kLongestFromNewLeader = 6 * kSecond;
constexpr Time kStandstillInFormat7 = 2 * kSecond;
constexpr Time kNoticeOfRoom = 2 * kSecond;
constexpr Time kTick = kSecond / 10;

bool may_answer(const Call& call) {
  static const std::set<std::string> for_any{"ok", "expired", "unavailable", "outcome_unknown", "unanswered"};
  static const std::set<std::string> for_locks{"lock_timeout", "deadlock"};
  // Only the native recorder cancels a wait.
  if (call.status == "cancelled") return call.is("lock") && call.session->gateway.empty();
  return for_any.contains(call.status) || (call.is("lock") && for_locks.contains(call.status)) ||
         (call.is("atomic") && (call.status == "condition_failed" || call.status == "limit")) ||
         (call.is("walk") && call.status == "view_lost");
}

void check_answers(const Session& session, Verdict& verdict) {
  Time last_answer = 0;
  Time lock_failed = 0;
  bool refused = false;
  for (const Call& call : session.calls) {
    ++verdict.counts["calls"];
    ++verdict.counts[call.status];
    if (!session.gateway.empty()) {
      ++verdict.counts[session.gateway + "_" + (call.is("lock") && call.ok() ? "grants" : call.status)];
    }
    if (call.status == "aborted" ? call.start > lock_failed : !may_answer(call)) {
      verdict.broken["fitting-answers"].push_back(call.describe());
    }
    if (call.answered < last_answer) {
      verdict.broken["session-order"].push_back(call.describe());
    }
    if (call.carried_out() && (refused || call.start > session.told_expired)) {
      verdict.broken["expired-stays-refused"].push_back(call.describe());
    }
    last_answer = call.answered;
    refused = refused || call.status == "expired";
    if (call.is("lock") && !call.ok()) lock_failed = call.answered;
  }
}

bool freezes_client(const Fault& fault) { return fault.name.starts_with("freeze_client"); }

// Its agent renews it for as long as its connection is open, even while the program is frozen.
bool uses_port(const Session& session) { return session.gateway == "omi"; }

// Every fault is only a delay, but for the end of the agent whose port a program uses.
void check_connection(const History& history, const Session& session, Verdict& verdict) {
  // An agent's end is noted by its own machine's clock.
  const Time ahead = history.ahead.empty() ? 0 : history.ahead.at(session.process->clock);
  for (const Call& call : session.calls) {
    const auto explains = [&](const Fault& fault) {
      if (!uses_port(session)) return false;
      const bool ends_agent = (fault.name == "crash_agent" || fault.name == "stop_agent") &&
                              fault.agent == session.process->agents.at(0);
      return ends_agent && fault.period.from <= call.answered + ahead &&
             fault.period.to >= session.connected + ahead;
    };
    if (call.status == "outcome_unknown" &&
        std::none_of(history.faults.begin(), history.faults.end(), explains)) {
      verdict.broken["gateways-only-delay"].push_back(call.describe());
    }
  }
}

// The library may answer a lock call or an unlock by itself.
bool shows_progress(const Call& call) {
  return call.ok() && !call.reads() && !call.is("lock") && !call.is("unlock");
}

// Its only agent names a silent session to the leader, which then takes back what new terms have added. That
// is sure once that agent has served for a second of one term.
Time when_named_as_silent(const History& history, const Session& session, Time silent, Time from) {
  const std::vector<std::string>& agents = session.process->agents;
  const auto troubles_agent = [&](const Fault& fault) {
    return fault.agent == agents.front() && fault.period.to >= silent - 2 * kSecond;
  };
  if (history.is_upgrade || uses_port(session) || agents.size() != 1 ||
      std::any_of(history.faults.begin(), history.faults.end(), troubles_agent))
    return kForever;
  std::vector<std::pair<Time, Time>> served;
  for (const Session& other : history.sessions) {
    if (other.process->agents != agents) continue;
    for (const Call& call : other.calls) {
      if (shows_progress(call) && call.start >= from) served.emplace_back(call.start, call.end);
    }
  }
  std::sort(served.begin(), served.end());
  const auto term_at = [&](Time time) {
    return std::upper_bound(history.new_terms.begin(), history.new_terms.end(), time);
  };
  for (auto first = served.begin(), last = first; last != served.end(); ++last) {
    if (term_at(first->first) != term_at(last->second)) first = last;
    if (last->first - kSecond >= first->second) return last->second;
  }
  return kForever;
}

// A lease runs only while the cluster does.
Time end_of_time_left(const History& history, Time time, const std::vector<Time>& progress,
                      bool counts_terms) {
  Time left = kLongestLease;
  auto term = std::lower_bound(history.new_terms.begin(), history.new_terms.end(), time);
  for (auto next = std::upper_bound(progress.begin(), progress.end(), time); next != progress.end(); ++next) {
    for (; counts_terms && term != history.new_terms.end() && *term <= *next; ++term)
      left = std::max(left + (history.is_upgrade ? kStandstillInFormat7 : 0), kLongestFromNewLeader);
    left -= std::min(*next - time, kTick);
    time = *next;
    if (left <= 0) return time;
  }
  return kForever;
}

// A fault may hold the last ping back until it ends.
Time end_of_lease(const History& history, const Session& session, Time silent,
                  const std::vector<Time>& progress) {
  Time time = silent;
  for (const Fault& fault : history.faults) {
    if (fault.period.from <= silent + kSecond && (uses_port(session) || !freezes_client(fault)))
      time = std::max(time, fault.period.to);
  }
  const Time plain = end_of_time_left(history, time, progress, /*counts_terms=*/false);
  const Time lengthened = end_of_time_left(history, time, progress, /*counts_terms=*/true);
  return plain == lengthened ? plain
                             : std::min(lengthened, when_named_as_silent(history, session, silent, plain));
}

bool surely_holds_lock(const Session& session, Period pause) {
  bool holds = false;
  for (const Call& call : session.calls) {
    if (call.start > pause.to) break;
    holds = !call.unlocks() && (holds || (call.is("lock") && call.ok() && call.answered < pause.from));
  }
  return holds;
}

Time expiry_while_frozen(const History& history, const Session& session, const std::vector<Time>& progress) {
  if (uses_port(session)) return kForever;
  for (const Period& pause : session.process->pauses) {
    if (pause.from < session.first_live || pause.from > session.closing ||
        pause.to - pause.from < kLongestLease)
      continue;
    if (session.process->reopens && !surely_holds_lock(session, pause)) continue;
    const Time end = end_of_lease(history, session, pause.from, progress);
    if (end <= pause.to) return end;
  }
  return kForever;
}

bool is_unknown_and_needs_room(const Call& call) {
  return call.unknown() && !call.reads() && !call.unlocks() && !call.is("lock") && !call.is("kill") &&
         !call.is("zkill");
}

bool may_lack_room(const History& history, Period period) {
  return std::any_of(history.faults.begin(), history.faults.end(), [&](const Fault& fault) {
    return fault.name == "nearly_full" && fault.period.from <= period.to &&
           period.from <= fault.period.to + kNoticeOfRoom;
  });
}

// Whether a call can have been sent while this one was unanswered, and can have applied.
bool may_be_passed(const Call& call) {
  const std::vector<Call>& calls = call.session->calls;
  for (size_t i = call.number + 1; i < calls.size(); ++i) {
    const Call& later = calls[i];
    // Each of these waits its turn, and nothing is sent behind it meanwhile.
    if (later.start >= call.answered || later.reads() || later.is("close")) return false;
    if (later.carried_out() || later.unknown() || later.status == "limit") return true;
    if (later.is("lock")) return false;
  }
  return false;
}

// Whether an unlock timed out behind it while a lock can have been held, and it can have been sent again and
// refused.
bool may_have_held_up_unlock(const History& history, const Call& call) {
  const std::vector<Call>& calls = call.session->calls;
  const Time told = call.session->told_expired;
  const auto next = calls.begin() + static_cast<ptrdiff_t>(call.number) + 1;
  const auto timed_out = [&](const Call& later) {
    return later.unlocks() && later.status == "outcome_unknown" && later.answered <= told;
  };
  const auto was_granted = [&](const Call& other) {
    return other.is("lock") && other.start <= told && (other.carried_out() || other.unknown());
  };
  return call.end == kForever && std::any_of(next, calls.end(), timed_out) &&
         std::any_of(calls.begin(), calls.end(), was_granted) &&
         may_lack_room(history, {call.answered, told});
}

// It then stops renewing the session, whose locks last until its lease ends.
bool may_be_ended_by_library(const History& history, const Session& session) {
  const auto is_cause = [&](const Call& call) {
    return call.answered <= session.told_expired && is_unknown_and_needs_room(call) &&
           may_lack_room(history, {call.start, session.told_expired}) &&
           (may_be_refused_and_passed(history, call) || may_have_held_up_unlock(history, call));
  };
  return session.told_expired != kForever &&
         std::any_of(session.calls.begin(), session.calls.end(), is_cause);
}

// Whether its close can have been held up by such a write, so that it was left to its lease.
bool may_have_held_up_close(const History& history, const Session& session) {
  const auto close = std::find_if(session.calls.begin(), session.calls.end(),
                                  [](const Call& call) { return call.is("close"); });
  return close != session.calls.end() && close->status == "expired" &&
         std::any_of(session.calls.begin(), close, [&](const Call& call) {
           return is_unknown_and_needs_room(call) && call.end == kForever &&
                  may_lack_room(history, {call.start, close->answered});
         });
}

}  // namespace

bool may_be_refused_and_passed(const History& history, const Call& call) {
  if (!is_unknown_and_needs_room(call) || !may_lack_room(history, {call.start, call.end})) return false;
  const std::vector<Call>& calls = call.session->calls;
  return may_be_passed(call) &&
         std::none_of(calls.begin() + static_cast<ptrdiff_t>(call.number) + 1, calls.end(),
                      [&](const Call& later) { return later.carried_out() && later.start >= call.answered; });
}

// The library vouches for less than a lease at a time, so the last renewal came after `last_live` less a
// lease. From then on, only time in which the client was stopped or cut off counts towards its expiry.
Time earliest_expiry(const History& history, const Session& session) {
  const Process& process = *session.process;
  std::vector<Period> outages;
  if (!uses_port(session) || history.is_upgrade) outages = process.pauses;
  outages.push_back({std::min(session.abandoned, process.last_seen), kForever});
  for (const Fault& fault : history.faults) {
    if (std::count(process.agents.begin(), process.agents.end(), fault.agent) > 0)
      outages.push_back(fault.period);
  }
  if (may_be_ended_by_library(history, session)) outages.push_back({session.told_expired, kForever});
  if (may_have_held_up_close(history, session)) outages.push_back({session.closing, kForever});
  std::sort(outages.begin(), outages.end(), [](Period one, Period other) { return one.from < other.from; });
  Time reached = session.last_live - kLease;
  Time left = kShortestFatalOutage;
  for (const Period& outage : outages) {
    const Time from = std::max(reached, outage.from);
    if (outage.to - from >= left) return std::max(session.last_live, from + left);
    left -= std::max<Time>(0, outage.to - from);
    reached = std::max(reached, outage.to);
  }
  return kForever;
}

std::vector<Time> progress_of(const History& history) {
  std::vector<Time> progress;
  for (const Session& session : history.sessions) {
    for (const Call& call : session.calls) {
      if (shows_progress(call)) progress.push_back(call.end);
    }
  }
  std::sort(progress.begin(), progress.end());
  return progress;
}

Time latest_expiry(const History& history, const Session& session, const std::vector<Time>& progress) {
  Time silent = std::min(session.abandoned, session.process->last_seen);
  // It lives on reprieves, so its last lock call may be granted for as long as faults can hold that back.
  if (session.process->reopens && !session.calls.empty() && session.calls.back().is("lock") &&
      session.calls.back().unknown() && !surely_holds_lock(session, {silent, kForever})) {
    for (Time before = -1; before != silent;) {
      before = silent;
      const Time end = end_of_lease(history, session, silent, progress);
      for (const Fault& fault : history.faults) {
        if (fault.period.from <= end) silent = std::max(silent, fault.period.to);
      }
    }
  }
  const Time told = may_be_ended_by_library(history, session)
                        ? end_of_lease(history, session, session.told_expired, progress)
                        : session.told_expired;
  return std::min({end_of_lease(history, session, silent, progress),
                   expiry_while_frozen(history, session, progress), told});
}

void check_sessions(const History& history, Verdict& verdict) {
  const std::vector<Time> progress = progress_of(history);
  for (const Session& session : history.sessions) {
    ++verdict.counts["sessions"];
    check_answers(session, verdict);
    if (!session.gateway.empty()) check_connection(history, session, verdict);
    if (const Time due = expiry_while_frozen(history, session, progress); due != kForever) {
      ++verdict.counts["sessions_frozen_too_long"];
      if (session.last_live > due)
        verdict.broken["frozen-sessions-expire"].push_back(session.name + " was live after " +
                                                           std::to_string(due) + " us");
    }
    for (const Period& pause : session.process->pauses) {
      if (session.process->reopens && pause.to - pause.from > kLongestLease &&
          session.first_live < pause.from && pause.to < session.last_live)
        ++verdict.counts["sessions_reprieved"];
    }
    if (session.told_expired == kForever) continue;
    ++verdict.counts["sessions_expired"];
    if (session.told_expired < earliest_expiry(history, session) &&
        !may_be_ended_by_library(history, session)) {
      verdict.broken["no-live-session-expires"].push_back(session.name + " was told at " +
                                                          std::to_string(session.told_expired) + " us");
    }
  }
}

}  // namespace rig
