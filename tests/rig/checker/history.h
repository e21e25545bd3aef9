#pragma once

#include <cstdint>
#include <deque>
#include <istream>
#include <limits>
#include <map>
#include <string>
#include <vector>

namespace rig {

using Time = int64_t;  // Microseconds.
inline constexpr Time kSecond = 1'000'000;
inline constexpr Time kForever = std::numeric_limits<Time>::max() / 2;

struct Period {
  Time from = 0;
  Time to = 0;
};

struct Process {
  std::string file;
  int clock = 0;  // The same for processes whose times compare exactly.
  std::vector<std::string> agents;
  std::vector<Period> pauses;
  Time last_seen = 0;
  bool reopens = false;  // Its sessions outlast their leases while they have no lock.
};

struct Session;

struct Call {
  const Session* session = nullptr;
  size_t number = 0;
  std::string cell;
  std::string text;
  std::string status = "unanswered";
  std::string answer;
  Time start = 0;
  Time answered = kForever;
  // By when it took effect. For an unknown outcome, that is when the cluster next answered the session.
  Time end = kForever;

  bool is(const char* verb) const { return text.compare(0, text.find_first_of(" ;"), verb) == 0; }
  bool reads() const {
    return is("get") || is("data") || is("order") || is("query") || is("next") || is("page") || is("walk");
  }
  bool unlocks() const { return is("unlock") || is("unlock_all") || is("close"); }
  bool ok() const { return status == "ok"; }
  bool carried_out() const { return ok() || status == "condition_failed"; }
  bool unknown() const { return status == "unanswered" || status == "outcome_unknown"; }
  std::string describe() const;
};

struct Session {
  const Process* process = nullptr;
  std::string name;
  std::vector<Call> calls;
  // "gtm" or "omi", or empty for the client library. Its grants have no fencing numbers.
  std::string gateway;
  Time connected = 0;  // To a gateway, at the earliest.
  Time first_live = kForever;
  Time last_live = 0;  // By the library's word, or by a call that succeeded.
  Time abandoned = kForever;
  Time closing = kForever;
  Time told_expired = kForever;
};

struct Fault {
  Period period;
  std::string agent;  // The socket that it cut off from the cluster, or "-".
  std::string name;   // May be empty.
};

struct History {
  Time skew = 0;  // The most by which two machines' clocks differ.
  std::deque<Process> processes;
  std::deque<Session> sessions;
  std::vector<Fault> faults;
  std::vector<Time> new_terms;  // In order.
  bool is_upgrade = false;      // So the rules of 0.9.0 and format 7 may hold.
  size_t reads_of_copies = 0;
  size_t deferred_calls = 0;
  std::vector<Time> ahead;  // If known, what load() takes off each clock's times.

  // Throws if the file makes no sense. A last line that was cut short is passed over.
  void load(const std::string& path);
  size_t clock_count() const { return clocks_.size(); }
  Time slack(const Session& one, const Session& other) const {
    return one.process->clock == other.process->clock ? 0 : skew;
  }

 private:
  void load_terms(std::istream& log);

  std::map<std::string, std::pair<int, Time>> clocks_;  // Each one's number, and its time of boot.
};

struct Verdict {
  std::map<std::string, std::vector<std::string>> broken;  // The evidence against each promise.
  std::map<std::string, size_t> counts;
};

struct Alignment {
  std::vector<Time> ahead;  // Of the first clock.
  Time doubt = 0;           // The most by which the difference of any two of those may be wrong.
};
Alignment align_clocks(const History& history);

// For a grant: the last write that each earlier holder made in the lock's cell, under a conflicting lock.
using Handovers = std::map<const Call*, std::vector<const Call*>>;

void check_linearizable(const History& history, const Handovers& handovers, Verdict& verdict);
void check_sessions(const History& history, Verdict& verdict);
Handovers check_locks(const History& history, Verdict& verdict);

// Whether it is a write that full disks may have refused unheard, and that a pipelined call may have passed.
// If that one applied, the library ends the session, so no call that was made afterwards can have.
bool may_be_refused_and_passed(const History& history, const Call& call);
// The times at which writes were acknowledged, in order.
std::vector<Time> progress_of(const History& history);
// The times between which the session's lease may have run out.
Time earliest_expiry(const History& history, const Session& session);
Time latest_expiry(const History& history, const Session& session, const std::vector<Time>& progress);

}  // namespace rig
