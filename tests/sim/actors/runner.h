#pragma once

#include <map>
#include <memory>

#include "client/runs/run.h"
#include "sim/actors/caller.h"
#include "sim/processes/process.h"

namespace larch::sim {

// Does for a function what the M library does for a process. The function must depend only on what its calls
// answer: it is called anew after each wait, and told the same again, so a rewind only has to forget answers.
// The History replays each run's calls at its commit's place in the log.
class Runner : RunSource {
 public:
  using Program = std::function<void(Runner&)>;
  struct Counts {
    int commits = 0;
    int claims = 0;
    int slow_reads = 0;  // Those that took a trip.
    int awaited = 0;     // Writes and lock calls.
    int rewinds = 0;
    int waits() const { return commits + claims + slow_reads + awaited; }
    void operator+=(const Counts& more) {
      *this = {commits + more.commits, claims + more.claims, slow_reads + more.slow_reads,
               awaited + more.awaited, rewinds + more.rewinds};
    }
  };

  Runner(Timeline& timeline, Process& process, Caller& caller)
      : timeline_(timeline), process_(process), caller_(caller) {}

  // Its end is an output. `done` gets the failure, if its session fails.
  void start(Program program, Callback done);
  const Counts& counts() const { return counts_; }  // Of the latest program.
  Caller& caller() { return caller_; }
  void lie_once_in(uint64_t odds) { lie_odds_ = odds; }
  void await_calls() { awaits_calls_ = true; }  // Until the next output.

  // For the program.
  Result ask(const Read& read);
  Result execute(const Command& command);
  Time clock(Duration resolution = 1ns);
  void compute(Duration span);
  void output();

 private:
  struct Waiting {};

  std::optional<Result> try_read(const Read& read) override;
  Result read(const Read& read) override;
  LogPoint restamp(const Provenance& provenance) override { return caller_.session().restamp(provenance); }
  Duration wall_clock() override { return timeline_.now(); }
  Instant now() override { return Instant(timeline_.now()); }

  Result step(absl::FunctionRef<Result()> make);
  void resume();
  void begin();
  std::optional<Result> assume(const Command& command);
  [[noreturn]] void end_run(const std::optional<Increment>& last = {});
  void follow(Run::Next next, bool has_sum);
  void await(const Command& command);
  Callback later(Callback then);

  Timeline& timeline_;
  Process& process_;
  Caller& caller_;
  Run run_{*this};
  Program program_;
  Callback done_;
  Counts counts_;
  uint64_t lie_odds_ = 0;

  std::vector<Result> told_;
  size_t retold_ = 0;
  size_t checkpoint_ = 0;
  std::map<std::string, Result> fetched_;  // For the present call.
  Attempt attempt_;
  bool awaits_calls_ = false;
  bool awaits_one_call_ = false;
};

// Adds a record to a file as FileMan does, and returns its number.
int64_t add_record(Runner& m, const Key& file, Duration computing = {});

}  // namespace larch::sim
