#include "sim/actors/block_user.h"

#include "base/overloaded.h"
#include "client/client.h"
#include "sim/describe.h"

namespace larch::sim {
namespace {

template <class T>
const T* command_in(const BlockUser::Step& step) {
  return std::get_if<T>(std::get_if<Command>(&step.call));
}

bool is(const BlockUser::Step& step, BlockStep kind) {
  const auto* own = std::get_if<BlockStep>(&step.call);
  return own != nullptr && *own == kind;
}

}  // namespace

BlockUser::BlockUser(Timeline& timeline, Caller& caller, Program program)
    : timeline_(timeline),
      caller_(caller),
      program_(std::move(program)),
      session_(caller, [this](const Commit& commit) { return attempt_of(commit); }) {}

void BlockUser::run(Task then) {
  then_ = std::move(then);
  begin_try();
}

// NOLINTBEGIN(misc-no-recursion): once for each try.
void BlockUser::begin_try() {
  made_.clear();
  start_ = caller_.history().begin_read();
  has_sent_check_ = has_sent_writes_ = false;
  const auto count = [this](const auto& call) {
    if (!call) return;
    for (const Key& name : call->names) before_[{name, call->mode}] = session_.count_of(name, call->mode);
  };
  for (const Step& step : program_.steps) {
    count(command_in<Lock>(step));
    count(command_in<Unlock>(step));
  }
  count(program_.behind);
  go_on();
}

void BlockUser::go_on() {
  if (std::exchange(is_making_, true)) return;
  const std::vector<Step>& steps = program_.steps;
  while (made_.size() < steps.size() && (made_.empty() || !made_.back().is_awaited || made_.back().result)) {
    made_.push_back(steps[made_.size()]);
    make(made_.size() - 1);
  }
  if (made_.size() == steps.size() && program_.behind) {
    made_.push_back({Command(*program_.behind)});
    make(steps.size());
  }
  is_making_ = false;
  if (unanswered_ == 0) end_try();
}

void BlockUser::make(size_t position) {
  Step& step = made_[position];
  for (size_t earlier = 0; earlier < position; ++earlier) {
    if (command_in<Lock>(made_[earlier]) != nullptr && !made_[earlier].result)
      step.locks_ahead.push_back(earlier);
  }
  ++unanswered_;
  const Callback done = [this, position](Result result) { on_answer(position, std::move(result)); };
  if (position == program_.steps.size()) return caller_.execute(std::get<Command>(step.call), done);
  const auto trace = [&](const std::string& call) {
    timeline_.trace("block of session #{} makes step {}: {}", caller_.diary().number, position, call);
  };
  std::visit(Overloaded{[&](const Read& read) {
                          trace(describe(read));
                          block_->read(read, done);
                        },
                        [&](const Command& command) {
                          trace(describe(command));
                          block_->execute(command, done);
                        },
                        [&](BlockStep kind) {
                          trace(fmt::format("BlockStep {}", static_cast<int>(kind)));
                          block_->take(kind, done);
                        }},
             step.call);
}

void BlockUser::on_answer(size_t position, Result result) {
  const uint32_t session = caller_.diary().number;
  timeline_.trace("block of session #{} ends step {}: {}", session, position, describe(result));
  Step& step = made_[position];
  if (step.result) return timeline_.fail("a block of session #{} answered a call twice", session);
  const auto has_failed = [this](size_t lock) { return !made_[lock].result || !made_[lock].result->ok(); };
  if (result.ok() && command_in<Update>(step) != nullptr && std::ranges::any_of(step.locks_ahead, has_failed))
    timeline_.fail("a write in a block of session #{} passed a failed lock", session);
  has_met_outage_ |= Block::is_outage(result.status);
  step.result = std::move(result);
  // Now, since the call behind it may see later writes.
  if (is(step, BlockStep::commit) && step.result->ok()) check_commit();
  --unanswered_;
  go_on();
}

void BlockUser::end_try() {
  const Step& end = made_[program_.steps.size() - 1];
  const bool has_committed = is(end, BlockStep::commit) && end.result->ok();
  if (!has_committed) caller_.end_failed_try(reads_before_writes());
  std::vector<const Step*> lasting = has_committed ? standing() : std::vector<const Step*>();
  if (program_.behind) lasting.push_back(&made_.back());
  expect(counts_with(lasting, true), "after a block");
  if (end.result->status != Status::conflict) return std::exchange(then_, nullptr)();
  if (++tries_ == Session::kMostTries)
    return timeline_.fail("a block of session #{} starved", caller_.diary().number);
  if (tries_ == 3) timeline_.tally("fourth tries of blocks");
  timeline_.tally("blocks tried again");
  block_->take(BlockStep::retry, [this](const Result& /*ok*/) { begin_try(); });
}
// NOLINTEND(misc-no-recursion)

std::vector<const BlockUser::Step*> BlockUser::standing() const {
  std::vector<const Step*> steps;
  std::vector<size_t> levels;
  for (size_t position = 0; position < std::min(made_.size(), program_.steps.size()); ++position) {
    const Step& step = made_[position];
    if (!step.result) continue;
    if (is(step, BlockStep::begin_level)) {
      levels.push_back(steps.size());
    } else if (is(step, BlockStep::keep_level) || is(step, BlockStep::undo_level)) {
      if (is(step, BlockStep::undo_level) || !step.result->ok()) steps.resize(levels.back());
      levels.pop_back();
    } else {
      steps.push_back(&step);
    }
  }
  return steps;
}

std::vector<Observation> BlockUser::reads_before_writes() const {
  std::vector<Observation> observed;
  for (const Step& step : made_) {
    if (command_in<Update>(step) != nullptr) break;
    const auto* read = std::get_if<Read>(&step.call);
    if (read != nullptr && step.result && step.result->ok()) observed.push_back({*read, *step.result});
  }
  return observed;
}

Attempt BlockUser::attempt_of(const Commit& commit) {
  has_sent_check_ = true;
  Attempt attempt{reads_before_writes(), commit.updates};
  if (commit.updates.empty()) return attempt;
  has_sent_writes_ = true;
  expect(counts_with(standing(), false), "as a block commits");
  for (const Step* step : standing()) {
    if (const auto* read = std::get_if<Read>(&step->call))
      attempt.calls.emplace_back(Observation{*read, *step->result});
    const auto* update = command_in<Update>(*step);
    if (update != nullptr) attempt.calls.emplace_back(Command(*update));
    if (const auto* increment = std::get_if<Increment>(update))
      attempt.calls.emplace_back(Observation{Get{increment->key}, *step->result});
  }
  return attempt;
}

BlockUser::Counts BlockUser::counts_with(const std::vector<const Step*>& steps, bool unlocks) const {
  Counts counts = before_;
  for (const Step* step : steps) {
    if (!step->result->ok()) continue;
    if (const auto* lock = command_in<Lock>(*step)) {
      for (const Key& name : lock->names) ++counts[{name, lock->mode}];
    } else if (const auto* unlock = command_in<Unlock>(*step); unlock != nullptr && unlocks) {
      for (const Key& name : unlock->names) {
        if (size_t& count = counts[{name, unlock->mode}]; count > 0) --count;
      }
    }
  }
  return counts;
}

// A call that was given up may yet apply, so then no count is certain.
void BlockUser::expect(const Counts& counts, const char* when) {
  if (has_met_outage_ || session_.has_failed_unlock() || caller_.ended()) return;
  for (const auto& [hold, count] : counts) {
    timeline_.tally("lock counts checked for blocks");
    if (const size_t held = session_.count_of(hold.first, hold.second); held != count) {
      timeline_.fail("wrong locks {}: session #{} has {} of {}, but the model has {}", when,
                     caller_.diary().number, held, describe(Command(Lock{{hold.first}, hold.second})), count);
    }
  }
}

void BlockUser::check_commit() {
  timeline_.tally("blocks committed");
  for (const Step* step : standing()) {
    if (command_in<Update>(*step) != nullptr && !(step->result->ok() && has_sent_writes_))
      timeline_.fail("a block of session #{} committed without a write", caller_.diary().number);
  }
  if (!has_sent_check_) caller_.end_local_transaction(start_, reads_before_writes());
}

}  // namespace larch::sim
