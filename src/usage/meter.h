#pragma once

#include <atomic>
#include <map>

#include "usage/efforts.h"

namespace larch::usage {

// What one session has done since its last report. Only on_read() and wants_routine() may be called by
// several threads at once. Nothing here waits, so counts that collide are lost.
class Meter {
 public:
  explicit Meter(uint64_t seed);

  // A cached read is so quick that most are only counted, and a sample stands for their globals.
  void on_read(const Read& read) {
    const uint64_t reads = reads_.load(std::memory_order_relaxed) + 1;
    reads_.store(reads, std::memory_order_relaxed);
    if (reads >= next_sample_.load(std::memory_order_relaxed)) sample(read, reads);
  }
  // For the first copy of each that leaves.
  void on_sent(Instant now, const Command& command);
  void on_sent(Instant now, const Claim& claim);
  void on_answer(Instant now, const Read& read);
  void on_reply(Instant now, const Command& command, const Result& result);

  bool wants_routine() const { return wants_routine_.load(std::memory_order_relaxed); }
  void set_routine(std::string_view name);

  // A wait whose call was given up gets no answer, so it ends here unless `is_waiting`.
  void report(Instant now, SessionId session, bool is_waiting, wire::Usage& usage);

 private:
  void sample(const Read& read, uint64_t reads);
  void count(std::string_view key, Measure measure, uint64_t amount);
  void charge(std::string_view key, Measure measure, uint64_t amount);  // To the global alone.
  void begin_wait(Instant now, std::string_view key);
  void count_wait(Instant now, bool is_over);

  const uint64_t seed_;
  std::atomic<uint64_t> reads_ = 0;
  std::atomic<uint64_t> next_sample_;
  std::atomic<bool> wants_routine_ = true;
  std::atomic_flag is_charging_;
  std::map<std::string, wire::Effort, std::less<>> globals_;  // For whoever has set that flag.

  uint64_t reads_reported_ = 0;
  wire::Effort effort_;
  std::string routine_;
  Instant waits_since_ = kNever;
  std::string awaited_;
  bool has_counted_loss_ = false;  // So the claim that follows is no further one.
};

}  // namespace larch::usage
