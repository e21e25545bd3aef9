// Each command calls the library as its hook in GT.M does.
#include "sim/m/mumps.h"

#include <csignal>

#include "gateway/common/bytes.h"
#include "gtm/library/engine/signals.h"
#include "sim/m/engine.h"

namespace larch::sim {
namespace {

namespace rewind = gtm::rewind;

constexpr uintptr_t kDepth = 1;  // In the C stack, which is the same for all M code.
constexpr Duration kLookForSignal = 500us;

// GNP's.
enum class Frame : uint8_t { release_all = 2, release = 4, lock = 7 };

std::string frame_of(Frame type, const std::vector<Key>& names) {
  constexpr uint8_t kIncremental = 0x40;
  gateway::ByteWriter frame;
  frame.number<uint8_t>(static_cast<uint8_t>(type))
      .number<uint8_t>(names.empty() ? 0 : kIncremental)
      .number<uint8_t>(0);
  frame.number<uint8_t>(names.size());
  for (const Key& name : names) {
    gateway::ByteWriter entry;
    entry.number<uint8_t>(0).number<uint8_t>(1).number<uint8_t>(name.depth() + 1);
    entry.counted<uint8_t>(fmt::format("^{}", name.name()));
    for (const std::string& subscript : name.subscripts()) entry.counted<uint8_t>(subscript);
    frame.counted<uint16_t>(entry.finish());
  }
  return frame.finish();
}

Status status_in(const std::string& error_reply) {
  for (const Status status : {Status::expired, Status::outcome_unknown, Status::deadlock, Status::denied,
                              Status::cancelled, Status::unavailable}) {
    if (error_reply.find(gnp::error_text(Result::failure(status, ""))) != std::string::npos) return status;
  }
  return Status::invalid;
}

void begin_lock_command(SimulatedEngine& engine, Frame type, bool is_resumed,
                        std::optional<Duration> timeout) {
  const bool may_begin_run =
      engine.options.runs && (type == Frame::lock || !engine.transactions->locks().holds.empty());
  if (engine.options.runs && !is_resumed && type != Frame::release_all) engine.runs->before_lock_names();
  if (may_begin_run && !is_resumed) engine.runs->before_lock();
  if (may_begin_run) engine.runs->count_call();
  engine.memory.variables.out_of_time = 0;
  engine.memory.command = {.number = engine.memory.command.number + 1,
                           .is_running = true,
                           .timeout = timeout.value_or(0s),
                           .deadline = timeout ? engine.host.now() + *timeout : kNever};
}

std::string converse(SimulatedEngine& engine, Frame type, const std::vector<Key>& names) {
  std::string reply;
  try {
    reply = engine.conversation->answer(frame_of(type, names));
  } catch (const gtm::Runs::Leave&) {  // NOLINT(bugprone-empty-catch): it is rewound next.
  }
  engine.runs->at_edge();
  if (gnp::is_error(reply)) engine.raise(status_in(reply));
  return reply;
}

// A lock call that waits behind those is as good as on its way.
void note_unanswered(SimulatedEngine& engine) {
  if (engine.unanswered > 0) engine.lock_asked = std::min(engine.lock_asked, engine.host.now());
}

void begin_next_attempt(SimulatedEngine& engine) {
  SimulatedEngine::LockCommand& command = engine.memory.command;
  command.is_between_attempts = false;
  note_unanswered(engine);
  engine.memory.variables.out_of_time = 0;
  if (command.deadline == kNever) return;
  command.timeout = std::max<Duration>(command.deadline - engine.host.now(), 1ms);
  command.deadline = engine.host.now() + command.timeout;
}

// The table's own checks see that it keeps nobody waiting for a free name.
void check_timeout(SimulatedEngine& engine, Duration timeout) {
  const Instant now = engine.host.now();
  if (now < engine.memory.command.deadline)
    engine.timeline.fail("a LOCK of job {} timed out early", engine.job);
  if (timeout <= 0s) return;
  engine.timeline.tally("LOCKs that timed out");
  if (engine.lock_asked > now - timeout + 1ms)
    engine.timeline.fail("a LOCK of job {} timed out, though its names may have been free meanwhile",
                         engine.job);
}

void end_lock_command(SimulatedEngine& engine) {
  engine.memory.command.is_running = false;
  if (engine.memory.command.owes_event) engine.serve_event();
}

// The History knows what the last holder had done only once the log has borne out the grant.
void note_grant(SimulatedEngine& engine) {
  const auto version = engine.trace.steps.back().granted_at = std::make_shared<Version>();
  engine.history.add_check({[version, diary = engine.trace.diary] {
                              *version = diary->seen;
                              return true;
                            },
                            [] { return std::string("a grant never settled"); }});
}

void before_wait(SimulatedEngine& engine) {
  rewind::barrier("hang");
  if (engine.transactions->is_open()) engine.transactions->before_wait();
  engine.record(Output{});
}

}  // namespace

Mumps::Mumps(Timeline& timeline, History& history, Process& host, client::Core& core, Options options)
    : engine_(std::make_unique<SimulatedEngine>(timeline, history, host, core, options)) {}

Mumps::~Mumps() = default;

void Mumps::start(Program program, Callback done) {
  engine_->start([this, program = std::move(program)] { program(*this); }, std::move(done));
}

void Mumps::signal(int number) {
  const SimulatedEngine::Scope scope(*engine_);
  engine_->timeline.trace("job {} gets signal {}", engine_->job, number);
  engine_->signals.insert(number);
  gtm::end_doze();
}

const Mumps::Counts& Mumps::counts() const { return engine_->counts; }
SessionState Mumps::state() const { return engine_->caller->session().state(); }
int64_t Mumps::job() const { return std::stoll(engine_->job); }

Result Mumps::ask(const Read& read) {
  SimulatedEngine& engine = *engine_;
  return engine.command([&](bool is_resumed) {
    Result answer = engine.or_raise(is_resumed, [&] {
      engine.transactions->follow_engine();
      const auto repeat = engine.runs->recall(read);
      if (!repeat) return engine.transactions->read(read, /*may_begin_run=*/true);
      engine.timeline.tally("reads that a run repeated");
      return Result{.value = std::optional<std::string>(repeat->value),
                    .number = repeat->number,
                    .key = {std::string(repeat->key)}};
    });
    engine.record(Observation{read, answer});
    return answer;
  });
}

Result Mumps::update(const Update& update) {
  SimulatedEngine& engine = *engine_;
  return engine.command([&](bool is_resumed) {
    Result result = engine.or_raise(is_resumed, [&] {
      engine.writing = update;
      engine.transactions->follow_engine();
      engine.transactions->check_may_update();
      return engine.transactions->update(update);
    });
    engine.record(Command(update));
    if (std::holds_alternative<Increment>(update))
      engine.record(Observation{Get{key_of(update)}, {.value = result.value}});
    return result;
  });
}

void Mumps::merge(const Merge& merge) {
  SimulatedEngine& engine = *engine_;
  const auto is_in_transaction = [&](bool /*is_resumed*/) {
    return Result{.flag = engine.transactions->is_open()};
  };
  if (engine.command(is_in_transaction).flag) {
    const Result source = ask(Page{.root = merge.source});
    for (const NodeView& node : source.nodes) {
      set({merge.destination.bytes + std::string(node.key.substr(merge.source.bytes.size()))},
          std::string(node.value));
    }
    return;
  }
  if (ask(Page{.root = merge.source, .limit = 1}).nodes.empty()) return;
  engine.command([&](bool is_resumed) {
    engine.or_raise(is_resumed, [&] {
      engine.writing = merge;
      engine.runs->want(engine.process->is_scratch(merge.destination));
      return or_throw(engine.runs->merge(merge));
    });
    engine.record(Command(merge));
    return Result{};
  });
}

bool Mumps::lock(const std::vector<Key>& names, std::optional<Duration> timeout) {
  SimulatedEngine& engine = *engine_;
  const auto work = [&](bool is_resumed) {
    engine.names_used.insert(names.begin(), names.end());
    SimulatedEngine::LockCommand& command = engine.memory.command;
    if (is_resumed && command.is_between_attempts) {
      engine.runs->count_lock_again();
      begin_next_attempt(engine);
    } else {
      begin_lock_command(engine, Frame::lock, is_resumed, timeout);
      engine.lock_asked = kNever;
      note_unanswered(engine);
    }
    while (converse(engine, Frame::lock, names) != gnp::lock_reply(gnp::LockReply::granted)) {
      if (!std::exchange(command.is_unanswered, false) && engine.memory.variables.out_of_time != 0) {
        // From a transaction's fourth try on, one that has timed out before doesn't wait.
        if (engine.memory.variables.level == 0) check_timeout(engine, timeout.value());
        end_lock_command(engine);
        return Result{};
      }
      engine.serve_event();
      command.is_between_attempts = true;
      if (engine.options.runs) engine.runs->before_lock_again();
      begin_next_attempt(engine);
    }
    for (const Key& name : names) ++engine.memory.locks[name];
    engine.record(Command(Lock{names}));
    if (!engine.runs->is_open()) note_grant(engine);
    end_lock_command(engine);
    return Result{.flag = true};
  };
  return engine.command(work).flag;
}

void Mumps::unlock(const std::vector<Key>& names) {
  SimulatedEngine& engine = *engine_;
  engine.command([&](bool is_resumed) {
    const Frame type = names.empty() ? Frame::release_all : Frame::release;
    begin_lock_command(engine, type, is_resumed, {});
    converse(engine, type, names);
    SimulatedEngine::LockCounts& locks = engine.memory.locks;
    if (names.empty()) locks.clear();
    for (const Key& name : names) {
      if (--locks[name] <= 0) locks.erase(name);
    }
    engine.record(Command(Unlock{names}));
    end_lock_command(engine);
    return Result{};
  });
}

void Mumps::unlock_all() { unlock({}); }

void Mumps::transaction(Restarts restarts, const std::function<bool()>& body) {
  SimulatedEngine& engine = *engine_;
  SimulatedEngine::Memory& memory = engine.memory;
  const auto begin = [&](bool is_resumed) {
    engine.or_raise(is_resumed, [&] {
      engine.transactions->begin(kDepth, 0, restarts == Restarts::as_needed);
      return Result{};
    });
    if (memory.variables.level == 0) {
      memory.can_restart = restarts == Restarts::as_needed;
      memory.variables.restarts = memory.variables.tries = 0;
      memory.try_began = engine.trace.steps.size();
    }
    memory.levels.push_back(memory.locks);
    engine.record(Level::begin);
    return Result{.number = memory.variables.level++};
  };
  const auto commit = [&](bool is_resumed) {
    if (!engine.or_raise(is_resumed, [&] { return Result{.flag = engine.transactions->commit(kDepth)}; })
             .flag)
      engine.restart();
    --memory.variables.level;
    memory.levels.pop_back();
    engine.record(Level::commit);
    engine.transactions->follow_engine();
    return Result{};
  };
  for (const size_t outer = engine.command(begin).number;;) {
    try {
      return body() ? void(engine.command(commit)) : roll_back(outer);
    } catch (const Trap&) {
      roll_back(outer);
      throw;
    } catch (const SimulatedEngine::Restart& restart) {
      if (outer > 0) throw;
      if (!restart.is_refused) continue;
      roll_back(0);
      throw Trap{Status::conflict};
    }
  }
}

void Mumps::roll_back(size_t level) {
  SimulatedEngine& engine = *engine_;
  const auto work = [&](bool is_resumed) {
    engine.or_raise(is_resumed, [&] {
      engine.transactions->roll_back_by_command(static_cast<long>(level), kDepth);
      return Result{};
    });
    engine.roll_back(level);
    engine.transactions->follow_engine();
    return Result{};
  };
  engine.command(work, /*serves_events=*/false);
}

void Mumps::restart() {
  engine_->command([this](bool /*is_resumed*/) -> Result {
    engine_->transactions->before_restart();
    engine_->restart();
  });
}

void Mumps::raise() {
  engine_->command([this](bool /*is_resumed*/) -> Result { engine_->raise(Status::invalid); });
}

Time Mumps::clock(Duration resolution) {
  SimulatedEngine& engine = *engine_;
  const auto work = [&](bool /*is_resumed*/) {
    engine.resolution = resolution;
    if (engine.checkpoint && !engine.owner->allows_clock(engine.checkpoint->shuts_out_input))
      rewind::output_barrier("clock");
    const Time now = engine.timeline.now();
    if (engine.owner != nullptr) engine.owner->after_clock(now / 1s);
    const Time seen = now - now % resolution;
    engine.record(Reading{now, seen, seen + resolution});
    return Result{.number = static_cast<uint64_t>(seen.count())};
  };
  return Time(engine.command(work).number);
}

Time Mumps::link() {
  SimulatedEngine& engine = *engine_;
  const auto work = [&](bool /*is_resumed*/) {
    if (engine.checkpoint && engine.checkpoint->shuts_out_routines) rewind::barrier("routine");
    engine.note_input();
    const Time now = engine.timeline.now();
    engine.record(Reading{now, now, now + 1us});
    return Result{.number = static_cast<uint64_t>(now.count())};
  };
  return Time(engine.command(work).number);
}

void Mumps::print(const std::string& text, Device device) {
  SimulatedEngine& engine = *engine_;
  engine.command([&](bool /*is_resumed*/) {
    if (engine.options.runs && engine.runs->holds(static_cast<int>(device), text)) {
      engine.timeline.tally(engine.runs->is_open() ? "outputs that joined a run"
                                                   : "outputs that M held back");
      if (engine.runs->is_open()) engine.held_steps.push_back(engine.trace.steps.size());
      engine.had_locks_at_output = !engine.memory.locks.empty();
    } else {
      rewind::output_barrier("write");
      engine.shown += text;
    }
    engine.memory.printed += text;
    engine.record(Output{});
    return Result{};
  });
}

void Mumps::compute(Duration span) {
  SimulatedEngine& engine = *engine_;
  engine.command([&](bool /*is_resumed*/) {
    for (Duration left = span; rewind::safe_point(), left > 0s;) {
      const Instant began = engine.host.now();
      const Duration slice = rewind::has_waiting_signal() ? std::min(left, kLookForSignal) : left;
      engine.wait_until(std::min(began + slice, engine.deadline));
      const Duration spent = std::min(slice, engine.host.now() - began);
      engine.processor_time += spent;
      left -= spent;
    }
    return Result{};
  });
}

void Mumps::hang(Duration span) {
  engine_->command([&](bool /*is_resumed*/) {
    before_wait(*engine_);
    gtm::sleep_for(span);
    engine_->record(Input{});
    return Result{};
  });
}

void Mumps::halt() {
  SimulatedEngine& engine = *engine_;
  const auto work = [&](bool /*is_resumed*/) {
    rewind::barrier("exit");
    engine.process->on_exit();
    engine.process->free_locks_at_exit();
    engine.transactions->before_exit();
    engine.process->close();
    engine.memory.locks.clear();
    return Result{};
  };
  engine.command(work, /*serves_events=*/false);
}

int64_t add_record(Mumps& m, const Key& file, Duration computing) {
  const Key header = file.child(0);
  if (!m.lock({header}, 3s)) return 0;
  m.has(header);
  int64_t number = std::stoll(m.ask(Get{header}).value.value_or("0")) + 1;
  while (m.has(file.child(number))) ++number;
  const bool has_record = m.lock({file.child(number)}, 0s);
  m.set(header, std::to_string(number));
  m.set(file.child(number, 0), "new");
  m.unlock({header});
  m.compute(computing);
  m.get(file.child(number, 1));
  m.has(file.child("B", "new", number));
  m.set(file.child("B", "new", number), "");
  if (has_record) m.unlock({file.child(number)});
  return number;
}

}  // namespace larch::sim
