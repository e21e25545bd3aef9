#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "client/async_client.h"
#include "sim/timeline.h"

namespace larch::sim {

// A position in the one order of all writes.
using Version = size_t;

// Counts the ends of calls. One that begins at moment n comes after the first n of them.
using Moment = size_t;

struct Hold {
  Key name;
  LockMode mode = LockMode::exclusive;

  bool operator==(const Hold& other) const = default;
};

inline bool conflict(const Hold& left, const Hold& right) {
  return (left.mode == LockMode::exclusive || right.mode == LockMode::exclusive) &&
         (left.name.contains(right.name) || right.name.contains(left.name));
}

struct Observation {
  Read read;
  Result answer;
};
struct Reading {
  Time when;
  Time seen;     // Rounded down.
  Time until{};  // When the clock next shows another time.
};
enum class Level : uint8_t { begin, commit, roll_back };  // One level of a transaction.
struct Input {};
struct Output {};
struct Handler {};  // An error is trapped in a transaction.
struct Ending {};   // The program hears that its session has ended.
// One thing that an M program does, or is told.
using Deed = std::variant<Observation, Command, Reading, Level, Input, Output, Handler, Ending>;

// What a Commit stands for, beyond what the log has of it.
struct Attempt {
  std::vector<Observation> observed;
  std::vector<Update> updates;  // With those of its parts.
  std::vector<Deed> calls;      // Of an M program.
  Time began{};
  std::vector<Hold> guards;  // The locks under which it wrote.
  bool is_question = false;  // It stands for nothing, and only its yes is sure.
};

// What one session's caller has asked and been told.
struct Diary {
  struct Write {
    Command command;
    Moment began = 0;
    std::optional<Result> effect;  // What the model answered, once it has applied.
    Version version = 0;
    Time logged = Time::max();
    Time told = Time::max();
    bool refused = false;              // The caller was told that it did not apply.
    bool unknown = false;              // The caller gave up on it.
    size_t refusals = 0;               // For want of disk space.
    RequestNumber no_room;             // Of the request in which it was last refused for want of disk space.
    bool lacks_part_for_good = false;  // At that refusal.
    // Set when another session gets the lock that it was made under: Diary::confirmed at that time.
    std::optional<RequestNumber> outrun_after;
    Attempt attempt;
  };

  uint32_t number = 0;                    // Sent as the owner's user, which ties it to the log.
  const AsyncSession* session = nullptr;  // While the caller has it.
  std::deque<Write> writes;
  size_t next_write = 0;    // All before it have applied, or never may.
  RequestNumber confirmed;  // The library has said that it has every reply up to this.
  Version seen = 0;
  std::vector<Hold> holds;       // As the caller believes, until it begins any unlock.
  std::vector<Hold> kept;        // The same, once for each count, until it begins to unlock that one.
  std::set<uint64_t> fences;     // That the cluster has told it.
  std::set<std::string> agents;  // That it has sent requests to.
  RequestNumber last_sent;
  std::map<RequestNumber, Time> first_sent;
  std::map<RequestNumber, Command> sent;  // Of a denied one, the log has only the refusal.
  RequestNumber last_lock_sent;
  size_t locks_sent = 0;
  size_t unlocks_sent = 0;
  bool doomed = false;          // It has deferred a write that must fail.
  std::vector<size_t> unlocks;  // For each call that frees locks, how many writes came before it.
  size_t unlocks_told = 0;
  size_t unlocks_applied = 0;
  std::map<RequestNumber, Command> logged;
  Time renewed{};
  Time named_silent = Time::min();  // By its agent, in the log.
  Duration heard{};                 // By the log's clock.
  bool wants_reprieves = false;
  Time expired = Time::max();  // Or a batch of it failed. Its requests are refused from then on.
  bool lost_locks = false;     // Otherwise than by a close that succeeded.
  RequestNumber
      last_not_refused;  // The last number that was used otherwise than for want of room or by a failed lock.
  bool lacks_part_for_good = false;  // The transaction that it is sending in parts.
  bool ordered_to_end = false;
  bool expired_in_use = false;  // Its caller still had it.
};

}  // namespace larch::sim
