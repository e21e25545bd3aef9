#pragma once

#include <memory>

#include "sim/actors/caller.h"
#include "sim/processes/process.h"

namespace larch::sim {

struct SimulatedEngine;

// An M process: the shipped M library, under an engine whose programs are C++ functions. A program must
// depend only on what its commands answer, since a rewind calls it anew and tells it the same up to the
// checkpoint.
class Mumps {
 public:
  using Program = std::function<void(Mumps&)>;
  struct Options {
    bool runs = true;
    uint64_t lie_odds = 0;  // That a run gets a false guess in place of a cached answer.
    bool reopens = false;
    size_t failing_flush = 0;  // Every so many flushes of held output fail.
  };
  struct Counts {
    int commits = 0;
    int claims = 0;
    int slow_reads = 0;  // Those that took a trip.
    int awaited = 0;     // Writes and lock calls.
    int rewinds = 0;
    int berths = 0;
    int dozes = 0;
    int waits() const { return commits + claims + slow_reads + awaited + berths; }
    void operator+=(const Counts& more) {
      *this = {commits + more.commits, claims + more.claims,   slow_reads + more.slow_reads,
               awaited + more.awaited, rewinds + more.rewinds, berths + more.berths,
               dozes + more.dozes};
    }
  };
  // An M error. TRESTNOT is `conflict`, and Ctrl-C is `cancelled`.
  struct Trap {
    Status status = Status::invalid;
  };
  enum class Restarts : uint8_t { never, as_needed };  // TSTART, or TSTART ().
  enum class Device : uint8_t { principal = 1, opened = 3 };

  Mumps(Timeline& timeline, History& history, Process& host, client::Core& core, Options options);
  ~Mumps();  // As if it were killed.
  Mumps(const Mumps&) = delete;
  Mumps& operator=(const Mumps&) = delete;

  // At its end, the process waits for input. `done` gets any error that it didn't trap.
  void start(Program program, Callback done);
  void signal(int number);       // SIGUSR1 is a job interrupt, and SIGINT is Ctrl-C.
  const Counts& counts() const;  // Of the latest program.
  SessionState state() const;
  int64_t job() const;

  // The program's commands. Each may throw Trap, and others that it must let pass.
  Result ask(const Read& read);
  std::string get(const Key& key) { return ask(Get{key}).value.value_or(""); }
  bool has(const Key& key) { return ask(Data{key}).number != 0; }
  Result update(const Update& update);
  void set(const Key& key, std::string value) { update(Set{key, std::move(value)}); }
  void kill(const Key& key) { update(Kill{key}); }
  void merge(const Merge& merge);
  bool lock(const std::vector<Key>& names, std::optional<Duration> timeout = {});
  void unlock(const std::vector<Key>& names);
  void unlock_all();
  // If `body` returns false or throws Trap, that level is rolled back.
  void transaction(Restarts restarts, const std::function<bool()>& body);
  void restart();
  void raise();  // An error of the program's own.
  Time clock(Duration resolution = 1us);
  Time link();  // Reads a routine, which here tells when that was.
  void print(const std::string& text, Device device = Device::principal);
  void compute(Duration span);
  void hang(Duration span);
  void halt();

 private:
  void roll_back(size_t level);

  std::unique_ptr<SimulatedEngine> engine_;
};

// Adds a record to a file as FileMan does, and returns its number.
int64_t add_record(Mumps& m, const Key& file, Duration computing = {});

}  // namespace larch::sim
