#include "sim/actors/runner.h"

namespace larch::sim {

using Step = Run::Next::Step;

void Runner::start(Program program, Callback done) {
  program_ = std::move(program);
  done_ = std::move(done);
  counts_ = {};
  told_.clear();
  fetched_.clear();
  resume();
}

void Runner::resume() {
  retold_ = 0;
  try {
    program_(*this);
    output();
  } catch (const Waiting&) {
    return;
  }
  later(done_)({});
}

// A Caller may answer inside the call.
Callback Runner::later(Callback then) {
  return [this, then = std::move(then)](const Result& result) {
    process_.after(0s, [then, result] { then(result); });
  };
}

Result Runner::step(absl::FunctionRef<Result()> make) {
  if (retold_ == told_.size()) {
    if (run_.is_open() && fetched_.empty() && now() >= run_.due()) end_run();
    told_.push_back(make());
    fetched_.clear();
  }
  return told_[retold_++];
}

std::optional<Result> Runner::try_read(const Read& read) {
  std::optional<Result> answer;
  if (caller_.session().try_read(read))
    caller_.read(read, [&](Result result) { answer = std::move(result); });
  if (answer && run_.is_open() && timeline_.random().one_in(lie_odds_))
    answer = {.provenance = {.is_guess = true}};
  return answer;
}

Result Runner::read(const Read& read) {
  const std::string question = codec::encode(read);
  if (const auto known = fetched_.find(question); known != fetched_.end()) return known->second;
  caller_.read(read, later([this, question, began = timeline_.now()](const Result& answer) {
                 if (!answer.ok() && !run_.is_open()) return done_(answer);
                 if (answer.provenance.is_guess) timeline_.tally("guesses from agents");
                 if (timeline_.now() - began > 1ms) ++counts_.slow_reads;
                 fetched_[question] = answer;
                 resume();
               }));
  throw Waiting();
}

void Runner::begin() {
  if (run_.is_open()) return;
  checkpoint_ = told_.size();
  attempt_ = {.began = timeline_.now()};
  run_.begin();
}

Result Runner::ask(const Read& asked) {
  return step([&] {
    if (!run_.is_open()) {
      std::optional<Result> answer = try_read(asked);
      if (!answer) answer = awaits_calls_ ? read(asked) : run_.read_unless_guessed(asked);
      if (answer) return *answer;
    }
    begin();
    Result answer = run_.read(asked);
    if (!answer.ok()) end_run();
    attempt_.calls.emplace_back(Observation{asked, answer});
    return answer;
  });
}

Result Runner::execute(const Command& command) {
  return step([&] {
    const auto* increment = std::get_if<Increment>(std::get_if<Update>(&command));
    if (increment != nullptr && run_.is_open()) end_run(*increment);
    if (increment == nullptr && !awaits_calls_ && !std::exchange(awaits_one_call_, false)) {
      begin();
      if (const std::optional<Result> result = assume(command); result && result->ok()) {
        attempt_.calls.emplace_back(command);
        return *result;
      }
      timeline_.tally("runs that ended before a call");
      awaits_one_call_ = true;
      end_run();
    }
    await(command);
    throw Waiting();
  });
}

std::optional<Result> Runner::assume(const Command& command) {
  if (const auto* update = std::get_if<Update>(&command)) return run_.write(*update);
  if (const auto* merge = std::get_if<Merge>(&command)) return run_.merge(*merge);
  const auto* lock = std::get_if<Lock>(&command);
  const auto* unlock = std::get_if<Unlock>(&command);
  if (lock != nullptr && !run_.lock(*lock)) return std::nullopt;
  if (lock == nullptr && !(unlock != nullptr ? run_.unlock(*unlock) : run_.unlock_all())) return std::nullopt;
  return Result{};
}

void Runner::await(const Command& command) {
  ++counts_.awaited;
  caller_.execute(command, later([this](const Result& result) {
                    if (result.status == Status::outcome_unknown || caller_.ended()) return done_(result);
                    told_.push_back(result);
                    fetched_.clear();
                    resume();
                  }));
}

Time Runner::clock(Duration resolution) {
  const Result reading = step([&] {
    const Time seen = timeline_.now() - timeline_.now() % resolution;
    if (run_.is_open()) {
      run_.before_clock(resolution);
      attempt_.calls.emplace_back(Reading{timeline_.now(), seen, seen + resolution});
    }
    return Result{.number = static_cast<uint64_t>(seen.count())};
  });
  return Time(reading.number);
}

// In slices, since a run may fall due meanwhile.
void Runner::compute(Duration span) {
  for (constexpr Duration kSlice = 10ms; span > 0ms; span -= kSlice) {
    step([&]() -> Result {
      process_.after(std::min(span, kSlice), [this] {
        told_.emplace_back();
        resume();
      });
      throw Waiting();
    });
  }
}

void Runner::output() {
  step([this] {
    if (run_.is_open()) end_run();
    awaits_calls_ = false;
    return Result{};
  });
}

void Runner::end_run(const std::optional<Increment>& last) {
  fetched_.clear();
  if (last) attempt_.calls.emplace_back(Command(Update(*last)));
  process_.after(0s, [this, last] { follow(run_.end(last), last.has_value()); });
  throw Waiting();
}

void Runner::follow(Run::Next next, bool has_sum) {
  if (next.step == Step::ask) {
    ++counts_.commits;
    const Callback answered =
        later([this, has_sum](Result answer) { follow(run_.on_answer(std::move(answer)), has_sum); });
    const auto& command = std::get<Command>(next.calls.at(0));
    const auto* commit = std::get_if<Commit>(&command);
    if (commit == nullptr) return caller_.execute(command, answered);
    attempt_.updates = commit->updates;
    return caller_.commit(*commit, attempt_, answered);
  }
  if (next.step == Step::go_on) {
    if (has_sum && !next.result.ok()) next.step = Step::fail;
    if (has_sum) told_.push_back(next.result);
  } else {
    ++counts_.rewinds;
    told_.resize(checkpoint_);
    attempt_.calls.clear();
    awaits_one_call_ = false;
  }
  if (next.step == Step::try_again && !next.calls.empty()) {
    ++counts_.claims;
    timeline_.tally("runs tried again");
    return caller_.session().read(std::get<Read>(next.calls.at(0)), later([this](const Result& answer) {
                                    run_.on_claimed(answer);
                                    resume();
                                  }));
  }
  for (Call& call : next.calls) caller_.session().read(std::get<Read>(std::move(call)), nullptr);
  if (next.step == Step::fail) return done_(next.result);
  awaits_calls_ = next.step == Step::await_calls;
  if (awaits_calls_) timeline_.tally("runs that fell back to awaited calls");
  resume();
}

int64_t add_record(Runner& m, const Key& file, Duration computing) {
  const Key header = file.child(0);
  if (!m.execute(Lock{{header}, LockMode::exclusive, 3s}).ok()) return 0;
  m.ask(Data{header});
  int64_t number = std::stoll(m.ask(Get{header}).value.value_or("0")) + 1;
  while (m.ask(Data{file.child(number)}).number != 0) ++number;
  const bool has_record = m.execute(Lock{{file.child(number)}, LockMode::exclusive, 0s}).ok();
  m.execute(Update(Set{header, std::to_string(number)}));
  m.execute(Update(Set{file.child(number, 0), "new"}));
  m.execute(Unlock{{header}});
  m.compute(computing);
  m.ask(Get{file.child(number, 1)});
  m.ask(Data{file.child("B", "new", number)});
  m.execute(Update(Set{file.child("B", "new", number), ""}));
  if (has_record) m.execute(Unlock{{file.child(number)}});
  return number;
}

}  // namespace larch::sim
