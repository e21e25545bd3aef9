#pragma once

#include <absl/functional/function_ref.h>

#include "gtm/library/locks/conversation.h"
#include "sim/m/fiber.h"
#include "sim/m/mumps.h"

namespace larch::sim {

// What GT.M and the kernel are to the library. host.cpp answers the library from this, and mumps.cpp calls
// the library as the real hooks do.
struct SimulatedEngine {
  using LockCounts = std::map<Key, int>;
  // What the library finds through its Layout.
  struct Variables {
    gtm::Value job{};
    uintptr_t frame = 0;
    void* used_files = nullptr;
    uint32_t restarts = 0;
    uint32_t tries = 0;
    uint8_t level = 0;
    uint8_t event = 0;  // The signal's number.
    uint8_t out_of_time = 0;
  };
  struct LockCommand {
    uint64_t number = 0;
    bool is_running = false;
    bool is_refused = false;
    bool is_unanswered = false;
    bool owes_event = false;
    bool is_between_attempts = false;
    Duration timeout{};  // Of the present attempt.
    Instant deadline = kNever;
  };
  // All that a rewind takes back.
  struct Memory {
    Variables variables;
    LockCommand command;
    LockCounts locks;                // As M defines them, whatever the library thinks.
    std::vector<LockCounts> levels;  // At each TSTART.
    bool can_restart = false;
    size_t try_began = 0;  // Among the deeds.
    std::string printed;
  };
  struct Checkpoint {
    Memory memory;
    size_t commands = 0;
    Time time{};
    bool shuts_out_input = false;
    bool shuts_out_routines = false;
  };
  struct Restart {
    bool is_refused = false;
  };
  using Outcome = std::variant<Result, Mumps::Trap, Restart>;

  // The library asks `engine()`, which gives this one meanwhile.
  class Scope {
   public:
    explicit Scope(SimulatedEngine& engine);
    ~Scope();
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;

   private:
    SimulatedEngine* outer_;
  };

  SimulatedEngine(Timeline& its_timeline, History& its_history, Process& its_host, client::Core& its_core,
                  Mumps::Options its_options);
  ~SimulatedEngine();
  SimulatedEngine(const SimulatedEngine&) = delete;
  SimulatedEngine& operator=(const SimulatedEngine&) = delete;

  void start(Task program, Callback done);
  // One of the program's commands. After a rewind, the one that took the checkpoint goes on from there.
  Result command(absl::FunctionRef<Result(bool is_resumed)> work, bool serves_events = true);
  Result or_raise(bool is_resumed, absl::FunctionRef<Result()> work);  // As that of the real hooks.
  [[noreturn]] void raise(Status status);
  [[noreturn]] void restart();
  void serve_event();
  void roll_back(size_t level);  // The engine's own part.

  void take_checkpoint();
  [[noreturn]] void go_back();
  void wait_until(Instant end);  // Or until it is woken.
  void wake();

  void note_input();
  void record(Deed deed);
  // What a request that is about to be sent stands for.
  Attempt attempt_of(const Command& request, const Caller& sender);
  bool show(std::string_view bytes);  // That were held. False if the device fails.
  void check_while_idle();

  Timeline& timeline;
  History& history;
  Process& host;
  client::Core& core;
  const Mumps::Options options;
  Trace& trace;
  const std::string job;
  Mumps::Counts counts;

  Memory memory;
  std::optional<Checkpoint> checkpoint;
  std::vector<gtm::rewind::State*> kept;
  gtm::rewind::Owner* owner = nullptr;
  Instant deadline = kNever;
  std::set<int> signals;  // Postponed.
  bool ends_doze = false;
  bool* has_trapped = nullptr;  // In this try.
  bool is_in_handler = false;
  bool has_long_turn = false;
  Duration resolution{};
  Duration processor_time{};
  std::string shown;  // What has reached its devices.
  size_t flushes = 0;
  bool has_lost_output = false;      // And the program has had no error since.
  std::vector<size_t> held_steps;    // A run's outputs, whose time is when they leave.
  bool had_locks_at_output = false;  // If not, an unlock does nothing.

  std::optional<Command> writing;  // The present command, until it is a deed.
  std::optional<size_t> carrier;   // Of that.
  std::set<Key> names_used;
  size_t unanswered = 0;
  Instant lock_asked = kNever;  // When the latest LOCK first asked the cluster for its names.
  std::shared_ptr<Caller> caller;

  std::optional<gtm::Interpreter> interpreter;
  std::optional<gtm::Process> process;
  std::optional<gtm::Runs> runs;
  std::optional<gtm::Transactions> transactions;
  std::optional<gtm::Conversation> conversation;

 private:
  struct Rewound {};
  struct Killed {};

  Result run(const Task& program);
  void resume_after(Duration delay);
  std::vector<Hold> holds() const;
  void check_output_has_left(const Command& request) const;
  void check_what_passes_output(const std::vector<Deed>& run);

  Fiber fiber_;
  std::vector<Outcome> outcomes_;  // Of the program's commands so far.
  size_t retold_ = 0;
  bool is_rewound_ = false;
  bool is_killed_ = false;
  // Only the latest timer resumes it. None does once it has gone.
  const std::shared_ptr<uint64_t> timers_ = std::make_shared<uint64_t>();
};

SimulatedEngine& engine();

}  // namespace larch::sim
