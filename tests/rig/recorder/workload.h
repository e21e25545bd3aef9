#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <random>

#include "recorded_session.h"

namespace rig {

// Recorders share cells by the time of day alone. Moving on to fresh ones keeps each cell's history short.
struct CellKind {
  char letter;
  int at_once;
  int seconds;

  Cell at(int64_t time, int which) const { return {letter, time / 1'000'000 / seconds * at_once + which}; }
};
inline constexpr CellKind kHot{'H', 6, 4};
inline constexpr CellKind kCached{'C', 3, 20};  // Seldom written, so agents and clients keep copies.
inline constexpr CellKind kBig{'B', 1, 10};     // Past the sizes at which kills and merges work differently.
inline constexpr CellKind kGuarded{'G', 1, 4};  // Counters, each raised only under the lock of the same path.
inline constexpr CellKind kChart{'P', 12, 4};   // Locked and then read, so it comes with its lock.
inline constexpr CellKind kQueued{'Q', 2, 2};   // Many wait for its lock, and others use it without.
inline constexpr CellKind kIdle{'I', 16, 20};   // Read on both sides of a nap.
inline constexpr Cell kLocks{'L', 0};

// Makes up one session's actions.
class Workload {
 public:
  enum class Role { writer, locker, reader, queuer, meddler };

  Workload(const Record& record, const std::atomic<bool>& stopping, uint64_t seed)
      : record_(record), stopping_(stopping), random_(seed) {}
  void act(Role role, RecordedSession& session);
  void nap(RecordedSession& session, const std::function<std::chrono::microseconds()>& time_left);
  int between(int least, int most) { return std::uniform_int_distribution(least, most)(random_); }

 private:
  bool one_in(int count) { return between(1, count) == 1; }
  std::string one_of(std::initializer_list<std::string> choices);
  Cell cell(const CellKind& kind);
  std::string path(int least_depth, int most_depth);
  std::string value();
  std::string read();
  std::string walk();
  std::string update();
  std::string atomic();
  std::string many_increments();
  std::string write();

  std::vector<Outcome> defer(RecordedSession& session, const std::vector<Step>& steps);
  void outlive_cover(RecordedSession& session);
  void use_hot_cell(RecordedSession& session);
  void use_big_cell(RecordedSession& session);
  void read_in_a_row(RecordedSession& session, Cell cell);
  void edit_chart(RecordedSession& session);
  void unlock_all(RecordedSession& session);
  void use_locks(RecordedSession& session);
  std::string read_of(const std::string& node);
  std::string write_of(const std::string& node);
  void queue_for_hot_lock(RecordedSession& session);
  void meddle(RecordedSession& session);

  const Record& record_;
  const std::atomic<bool>& stopping_;
  std::mt19937_64 random_;
};

// Waits for every lock to come free, and walks every cell of the last `seconds`.
void sweep(const Record& record, RecordedSession& session, int seconds);

}  // namespace rig
