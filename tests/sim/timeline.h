#pragma once

#include <fmt/core.h>

#include <functional>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "base/time.h"

namespace larch::sim {

// Real time since the run began. Each process has its own clock, which gives Instants.
using Time = Duration;
using Task = std::function<void()>;
// How often each notable thing happened.
using Tallies = std::map<std::string, uint64_t, std::less<>>;

// The standard distributions differ between libraries, and a seed must mean the same run everywhere.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t next() { return engine_(); }
  uint64_t below(uint64_t bound) { return next() % bound; }
  int64_t between(int64_t least, int64_t most) {
    return least + static_cast<int64_t>(below(most - least + 1));
  }
  Duration between(Duration least, Duration most) { return Duration(between(least.count(), most.count())); }
  bool one_in(uint64_t odds) { return odds != 0 && below(odds) == 0; }
  // Each doubling of the span is about as likely as any other.
  Duration spread(Duration least, Duration most);
  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  template <class T>
  const T& one_of(const std::vector<T>& choices) {
    return choices[below(choices.size())];
  }

 private:
  std::mt19937_64 engine_;
};

// The one source of time, order and chance in a run, and the keeper of its verdict.
class Timeline {
 public:
  Timeline(uint64_t seed, bool tracing) : random_(seed), tracing_(tracing) {}

  Time now() const { return now_; }
  Random& random() { return random_; }
  // Tasks for the same time run in the order given.
  void at(Time when, Task task);
  void after(Duration delay, Task task) { at(now_ + delay, std::move(task)); }
  // Asks `done` after each task. False if the limit passes first, or the run fails.
  bool run_until(const std::function<bool()>& done, Duration limit);
  void run_for(Duration span);

  template <class... Args>
  void fail(fmt::format_string<Args...> format, Args&&... args) {
    if (failure_.empty()) failure_ = stamped(fmt::format(format, std::forward<Args>(args)...));
  }
  const std::string& failure() const { return failure_; }

  bool tracing() const { return tracing_; }
  template <class... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) {
    if (tracing_) fmt::print(stderr, "{}\n", stamped(fmt::format(format, std::forward<Args>(args)...)));
  }
  void tally(std::string_view what, uint64_t count = 1);
  const Tallies& tallies() const { return tallies_; }

  // The fingerprint covers every byte that was sent, and when.
  void absorb(std::string_view bytes);
  uint64_t fingerprint() const { return fingerprint_; }

 private:
  struct Due {
    Time when;
    uint64_t order = 0;
    size_t slot = 0;
    bool operator<(const Due& other) const {
      return std::tie(when, order) > std::tie(other.when, other.order);
    }
  };

  std::string stamped(const std::string& text) const;

  Random random_;
  bool tracing_;
  Time now_{};
  uint64_t scheduled_ = 0;
  std::vector<Due> heap_;
  std::vector<Task> slots_;
  std::vector<size_t> free_slots_;
  std::string failure_;
  Tallies tallies_;
  uint64_t fingerprint_ = 0;
};

}  // namespace larch::sim
