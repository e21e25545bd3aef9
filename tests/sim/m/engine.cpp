#include "sim/m/engine.h"

#include <csignal>

#include "base/check.h"
#include "gtm/library/engine/errors.h"
#include "gtm/library/engine/signals.h"
#include "tree/zwr.h"

namespace larch::sim {
namespace {

constexpr size_t kFirstJob = 10'000'001;
constexpr uint32_t kMostCountedTries = 3;

thread_local SimulatedEngine* present = nullptr;

gtm::Layout layout() {
  using Variables = SimulatedEngine::Variables;
  gtm::Layout layout;
  layout.job = offsetof(Variables, job);
  layout.frame = offsetof(Variables, frame);
  layout.used_files = offsetof(Variables, used_files);
  layout.restarts = offsetof(Variables, restarts);
  layout.tries = offsetof(Variables, tries);
  layout.transaction_level = offsetof(Variables, level);
  layout.event = offsetof(Variables, event);
  layout.out_of_time = offsetof(Variables, out_of_time);
  layout.job_interrupt = SIGUSR1;
  return layout;
}

}  // namespace

SimulatedEngine& engine() { return *present; }

SimulatedEngine::Scope::Scope(SimulatedEngine& engine) : outer_(std::exchange(present, &engine)) {}
SimulatedEngine::Scope::~Scope() { present = outer_; }

SimulatedEngine::SimulatedEngine(Timeline& its_timeline, History& its_history, Process& its_host,
                                 client::Core& its_core, Mumps::Options its_options)
    : timeline(its_timeline),
      history(its_history),
      host(its_host),
      core(its_core),
      options(its_options),
      trace(history.open_trace()),
      job(std::to_string(kFirstJob + trace.number)) {
  const Scope scope(*this);
  memory.variables.job = gtm::Value::of(job);
  interpreter.emplace(layout());
  process.emplace(*interpreter, gtm::Settings{.runs = options.runs, .reopens = options.reopens});
  runs.emplace(*process);
  transactions.emplace(*process, *runs);
  conversation.emplace(*process, *transactions);
  runs->enable([this] { return transactions->is_open(); });
  process->session();
}

SimulatedEngine::~SimulatedEngine() {
  const Scope scope(*this);
  is_killed_ = true;
  if (fiber_.is_busy()) fiber_.resume();
}

void SimulatedEngine::start(Task program, Callback done) {
  LARCH_CHECK(!fiber_.is_busy());
  counts = {};
  outcomes_.clear();
  fiber_.prepare([this, program = std::move(program), done = std::move(done)] {
    try {
      if (is_killed_) return;
      record(Input{});
      host.after(0s, [done, result = run(program), life = std::weak_ptr(timers_)] {
        if (!life.expired()) done(result);
      });
    } catch (const Killed&) {  // NOLINT(bugprone-empty-catch): it has only to unwind.
    }
  });
  wake();
}

Result SimulatedEngine::run(const Task& program) {
  for (;;) {
    try {
      retold_ = 0;
      Result result;
      try {
        program();
      } catch (const Mumps::Trap& trap) {
        result.status = trap.status;
      }
      command(
          [this](bool /*is_resumed*/) {
            gtm::rewind::barrier("read");
            record(Output{});
            check_while_idle();
            return Result{};
          },
          /*serves_events=*/false);
      return result;
    } catch (const Rewound&) {  // NOLINT(bugprone-empty-catch)
    }
  }
}

Result SimulatedEngine::command(absl::FunctionRef<Result(bool)> work, bool serves_events) {
  if (retold_ == outcomes_.size()) {
    writing.reset();
    carrier.reset();
    try {
      const bool is_resumed = std::exchange(is_rewound_, false);
      if (is_resumed) runs->after_rewind();
      if (!is_resumed && serves_events) serve_event();
      outcomes_.emplace_back(work(is_resumed));
    } catch (const Mumps::Trap& trap) {
      outcomes_.emplace_back(trap);
    } catch (const Restart& restart) {
      outcomes_.emplace_back(restart);
    }
    gtm::run_postponed_handlers();
  }
  const Outcome& outcome = outcomes_[retold_++];
  if (const auto* trap = std::get_if<Mumps::Trap>(&outcome)) throw Mumps::Trap(*trap);
  if (const auto* restart = std::get_if<Restart>(&outcome)) throw Restart(*restart);
  return std::get<Result>(outcome);
}

Result SimulatedEngine::or_raise(bool is_resumed, absl::FunctionRef<Result()> work) {
  if (!is_resumed) gtm::rewind::safe_point();
  for (;; runs->at_edge()) {
    try {
      return work();
    } catch (const gtm::EngineError& error) {
      error.code() == gtm::kRestartCode ? restart() : raise(error.status());
    } catch (const Error& error) {
      if (std::string_view(error.what()).find("output") != std::string_view::npos) {
        timeline.tally("writes refused after lost output");
        has_lost_output = false;
      }
      raise(error.status());
    } catch (const gtm::Runs::Leave&) {  // NOLINT(bugprone-empty-catch)
    }
  }
}

void SimulatedEngine::raise(Status status) {
  timeline.trace("job {} traps {}", job, name_of(status));
  timeline.tally(fmt::format("errors that M trapped: {}", name_of(status)));
  if (memory.variables.event == SIGINT) memory.variables.event = 0;
  memory.command.is_running = false;
  runs->on_jump();
  if (status == Status::expired || status == Status::outcome_unknown) record(Ending{});
  if (memory.variables.level > 0) {
    *has_trapped = is_in_handler = true;
    record(Handler{});
  }
  transactions->follow_engine();
  throw Mumps::Trap{status};
}

void SimulatedEngine::restart() {
  timeline.tally(memory.can_restart ? "restarts that M saw" : "restarts that M was refused");
  roll_back(0);
  memory.try_began = trace.steps.size();
  memory.levels.push_back(memory.locks);
  record(Level::begin);
  Variables& variables = memory.variables;
  variables.level = 1;
  variables.restarts += memory.can_restart ? 1 : 0;
  variables.tries = std::min(variables.tries + 1, kMostCountedTries);
  transactions->follow_engine();
  throw Restart{.is_refused = !memory.can_restart};
}

void SimulatedEngine::serve_event() {
  if (memory.variables.event != 0) runs->on_jump();
  if (memory.variables.event == SIGINT) raise(Status::cancelled);
  if (std::exchange(memory.variables.event, 0) != 0 && memory.variables.level > 0) *has_trapped = true;
}

void SimulatedEngine::roll_back(size_t level) {
  for (; memory.levels.size() > level; memory.levels.pop_back()) {
    if (memory.locks != memory.levels.back()) record(Command(Unlock{}));
    memory.locks = memory.levels.back();
    record(Level::roll_back);
  }
  memory.variables.level = level;
}

void SimulatedEngine::take_checkpoint() {
  LARCH_CHECK(!checkpoint && memory.variables.level == 0);
  checkpoint = {memory, outcomes_.size(), timeline.now()};
  trace.checkpoint = trace.steps.size();
  for (gtm::rewind::State* state : kept) state->save();
}

void SimulatedEngine::go_back() {
  ++counts.rewinds;
  memory = checkpoint.value().memory;
  checkpoint->shuts_out_input = checkpoint->shuts_out_routines = false;
  deadline = kNever;
  outcomes_.resize(checkpoint->commands);
  trace.rewind();
  held_steps.clear();
  if (shown.size() > memory.printed.size()) timeline.fail("job {} was rewound past its output", job);
  for (gtm::rewind::State* state : kept) state->restore();
  is_rewound_ = true;
  throw Rewound();
}

void SimulatedEngine::resume_after(Duration delay) {
  host.after(delay, [this, timers = std::weak_ptr(timers_), timer = ++*timers_] {
    if (timers.expired() || *timers_ != timer || !fiber_.is_busy()) return;
    const Scope scope(*this);
    fiber_.resume();
  });
}

void SimulatedEngine::wait_until(Instant end) {
  resume_after(host.time_of(end) - timeline.now());
  fiber_.yield();
  if (is_killed_) throw Killed();
}

void SimulatedEngine::wake() { resume_after(0s); }

std::vector<Hold> SimulatedEngine::holds() const {
  std::vector<Hold> all;
  for (const auto& [name, count] : memory.locks) all.push_back({name});
  return all;
}

void SimulatedEngine::note_input() {
  if (owner != nullptr) owner->on_input();
}

void SimulatedEngine::record(Deed deed) {
  if (timeline.tracing()) timeline.trace("job {} {}", job, describe(deed));
  const auto* command = std::get_if<Command>(&deed);
  std::vector<Hold> guards = command != nullptr && writes_tree(*command) ? holds() : std::vector<Hold>();
  trace.steps.push_back({std::move(deed), timeline.now(), carrier, std::move(guards)});
}

Attempt SimulatedEngine::attempt_of(const Command& request, const Caller& sender) {
  const size_t write = sender.diary().writes.size();
  check_output_has_left(request);
  const auto* commit = std::get_if<Commit>(&request);
  if (commit == nullptr) {
    if (!writing || codec::encode(*writing) != codec::encode(request)) return {};
    carrier = write;
    return {.guards = holds()};
  }
  if (commit->keeps_turn.value) return {.is_question = true};

  LARCH_CHECK(commit->parts == 0);
  const size_t first = commit->is_of_run ? trace.checkpoint.value() : memory.try_began;
  Attempt attempt = trace.carry(first, write, commit->is_of_run);
  attempt.updates = commit->updates;
  if (checkpoint) attempt.began = checkpoint->time;
  if (commit->is_of_run && writing && !attempt.updates.empty() &&
      std::holds_alternative<Increment>(attempt.updates.back()) &&
      codec::encode(*writing) == codec::encode(Command(attempt.updates.back()))) {
    carrier = write;
    attempt.calls.emplace_back(*writing);
  }
  if (commit->is_of_run) check_what_passes_output(attempt.calls);
  return attempt;
}

void SimulatedEngine::check_output_has_left(const Command& request) const {
  // A group only tests the agent's rights.
  if (spans_written(request).empty() || std::holds_alternative<Atomic>(request)) return;
  if (has_lost_output) timeline.fail("job {} wrote after output that was lost", job);
  if (!runs->is_open() && shown != memory.printed)
    timeline.fail("job {} passed its output: it awaited a write", job);
}

// The process may die after this commit, and before its output leaves.
void SimulatedEngine::check_what_passes_output(const std::vector<Deed>& run) {
  const auto is_output = [](const Deed& deed) { return std::holds_alternative<Output>(deed); };
  const auto is_own = [this](const Key& key) {
    return key.name() == "TMP" && std::ranges::count(key.subscripts(), job) > 0;
  };
  for (const Deed& deed : std::span(std::ranges::find_if(run, is_output), run.end())) {
    const auto* command = std::get_if<Command>(&deed);
    if (command == nullptr) continue;
    const auto* update = std::get_if<Update>(command);
    const auto* merge = std::get_if<Merge>(command);
    if ((update != nullptr && is_own(key_of(*update))) || (merge != nullptr && is_own(merge->destination))) {
      timeline.tally("scratch writes that passed output");
    } else if (!std::holds_alternative<Unlock>(*command) || had_locks_at_output) {
      timeline.fail("job {} passed its output: it {}", job, describe(deed));
    }
  }
}

bool SimulatedEngine::show(std::string_view bytes) {
  shown += bytes;
  for (const size_t step : std::exchange(held_steps, {})) trace.steps.at(step).time = timeline.now();
  const bool fails = options.failing_flush > 0 && ++flushes % options.failing_flush == 0;
  has_lost_output |= fails;
  return !fails;
}

// The program is outside any transaction, and waits for input.
void SimulatedEngine::check_while_idle() {
  if (shown != memory.printed)
    timeline.fail("wrong output: job {} printed \"{}\", but \"{}\" came out", job, memory.printed, shown);
  shown.clear();
  memory.printed.clear();
  if (unanswered > 0 || caller->session().state() != SessionState::live) return;
  // An unlock may have been answered from escrow.
  const Diary& diary = caller->diary();
  if (history.has_berth(diary) && diary.unlocks_applied >= diary.unlocks_sent)
    timeline.fail("job {} has kept a berth", job);
  for (const Key& name : names_used) {
    const size_t count = caller->session().count_of(name, LockMode::exclusive);
    if (count == memory.locks.count(name)) continue;
    timeline.fail("wrong locks: job {} has {} {} times, and its session {}", job, format_reference(name),
                  memory.locks.count(name), count);
  }
  std::erase_if(names_used, [this](const Key& name) { return !memory.locks.contains(name); });
}

}  // namespace larch::sim
