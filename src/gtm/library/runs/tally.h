#pragma once

#include <string>
#include <string_view>

#include "base/time.h"
#include "gtm/library/process.h"

namespace larch::gtm {

// What becomes of each try, for the agent's metrics. If LARCH_RUN_LOG names a file, each adds a line to it,
// and so does each other call that takes a trip.
class Tally {
 public:
  enum class Outcome : uint8_t {
    applied,
    refused,
    uncuttable,  // It had to end inside a transaction.
    fell_back,
    failed,
    drilled,
    late,
    stale,  // It only read, and the news overtook that.
  };

  // One wait for the agent or the cluster, for as long as it exists.
  class Wait {
   public:
    explicit Wait(Tally& tally, const Read* read = nullptr) : tally_(tally), read_(read) {}
    ~Wait();
    Wait(const Wait&) = delete;
    Wait& operator=(const Wait&) = delete;

   private:
    Tally& tally_;
    const Read* const read_;
    const Instant began_ = BootClock::now();
  };

  explicit Tally(Process& process);

  void begin_try();
  void on_rewound();  // Or checkpointed.
  // The next one begins. `cause` is what ended it.
  void end_try(Outcome outcome, std::string_view cause, const Key& culprit = {}, size_t calls = 0);
  void on_awaited_call(std::string_view cause) const;
  void on_obstacle(std::string_view obstacle);  // To a run that would have begun.

 private:
  void log(const std::string& line) const;

  Process& process_;
  std::string log_file_;
  Instant began_;
  Duration rewinding_{};
  Duration earlier_recalls_{};
  Duration waiting_{};
  size_t trips_ = 0;  // For its claim and its verdict.
  size_t reads_ = 0;  // That this process's own copies didn't answer.
  std::string_view obstacle_;
};

}  // namespace larch::gtm
