#include "client/transaction/atomic_block.h"

#include <fmt/core.h>

#include <utility>

#include "tree/range_condition.h"

namespace larch {
namespace {

Result has_ended() { return Result::failure(Status::invalid, "the atomic block has ended"); }

Result failed_condition(size_t position) {
  return {Status::condition_failed, fmt::format("condition {} does not hold", position), position};
}

bool is_about_subtree(Test test) { return test == Test::exists || test == Test::absent; }

// `answer` is that of a Data if the condition is about a subtree, and else of a Get.
bool meets(const Result& answer, const Condition& condition) {
  if (is_about_subtree(condition.test)) return (answer.number != 0) == (condition.test == Test::exists);
  if (condition.test == Test::equals) return answer.value == condition.value;
  return answer.value.has_value() == (condition.test == Test::has_value);
}

}  // namespace

Result AtomicBlock::write(Command command) {
  if (ended_) return has_ended();
  try {
    add(std::move(command));
    return {};
  } catch (const Error& error) {
    return refuse(error);
  }
}

Result AtomicBlock::refuse(const Error& error) {
  if (ended_) return has_ended();
  Result refusal = Result::failure(error.status(), error.what());
  if (!failure_) failure_ = refusal;
  return refusal;
}

void AtomicBlock::add(Command command) {
  check(command);
  if (auto* update = std::get_if<Update>(&command)) {
    unsent_.add(std::move(*update));
  } else if (auto* group = std::get_if<Atomic>(&command)) {
    for (Condition& condition : group->conditions) require(std::move(condition), !group->updates.empty());
    for (Update& step : group->updates) unsent_.add(std::move(step));
  } else {
    throw Error(Status::invalid,
                "merge, lock and unlock can't be part of an atomic block; lock around the block");
  }
}

// The cluster tests conditions before any update, so one that earlier writes bear on is made into a read.
void AtomicBlock::require(Condition condition, bool sees_writes) {
  const bool subtree = is_about_subtree(condition.test);
  if (!sees_writes || condition.test == Test::same_answer || !unsent_.touches(condition.key, subtree))
    return expected_.push_back(std::move(condition));
  const size_t position = expected_.size() + tested_here_.size();
  tested_here_.push_back(position);
  Read read = subtree ? Read(Data{condition.key}) : Read(Get{condition.key});
  Callback test = [this, position, condition = std::move(condition)](Result answer) {
    if (failure_ || (answer.ok() && meets(answer, condition))) return;
    failure_ = answer.ok() ? failed_condition(position) : std::move(answer);
  };
  pursue(writes(), std::move(read), std::move(test), true);
}

void AtomicBlock::read_after(size_t writes, Read read, Callback done) {
  if (ended_) return done(has_ended());
  pursue(writes, std::move(read), unless_silenced(std::move(done)), true);
}

Callback AtomicBlock::unless_silenced(Callback done) {
  return [&session = session_, done = std::move(done)](Result result) {
    if (done && !session.is_silenced()) done(std::move(result));
  };
}

// One read may need several answers of the database. Each time that one arrives, it is evaluated afresh.
void AtomicBlock::pursue(size_t writes, Read read, Callback done, bool is_first) {
  auto outcome = evaluate(writes, read);
  if (auto* result = std::get_if<Result>(&outcome)) return done(std::move(*result));
  const Read& asked = std::get<Unasked>(outcome).read;
  Callback resume = [this, self = shared_from_this(), writes, asked, read = std::move(read),
                     done = std::move(done)](Result answer) mutable {
    --unanswered_;
    if (!answer.ok()) {
      if (!failure_) failure_ = answer;
      return done(std::move(answer));
    }
    learn(asked, std::move(answer));
    pursue(writes, std::move(read), std::move(done), false);
  };
  is_first ? session_.read(asked, std::move(resume))
           : session_.follow_up(asked, Place::kept, std::move(resume));
  ++unanswered_;
}

std::variant<Result, AtomicBlock::Unasked> AtomicBlock::evaluate(size_t writes, const Read& read) {
  const auto base = [this](const Read& asked) -> const Result& {
    const std::string name = codec::encode(asked);
    if (!answers_.contains(name)) {
      std::optional<Result> cached = session_.try_read(asked);
      if (!cached) throw Unasked{asked};  // NOLINT(hicpp-exception-baseclass): it is caught just below.
      learn(asked, std::move(*cached));
    }
    return answers_.at(name);
  };
  try {
    check(read);
    if (const auto* page = std::get_if<Page>(&read); page != nullptr && page->view)
      throw Error(Status::invalid, "an atomic block can't read a view");
    Result result = unsent_.evaluate(read, writes, base);
    if (nodes_observed_ <= kMaxConditionNodes) return result;
    return Result::failure(Status::limit,
                           fmt::format("an atomic block reads at most {} nodes", kMaxConditionNodes));
  } catch (const Unasked& unasked) {
    return unasked;
  } catch (const Error& error) {
    return Result::failure(error.status(), error.what());
  }
}

void AtomicBlock::learn(const Read& read, Result answer) {
  const auto [kept, is_new] = answers_.emplace(codec::encode(read), std::move(answer));
  if (!is_new) return;
  observed_.push_back(same_answer(read, kept->second));
  nodes_observed_ += RangeCondition::of(observed_.back()).nodes();
}

void AtomicBlock::commit(Callback done) {
  done = unless_silenced(std::move(done));
  if (std::exchange(ended_, true)) return done(has_ended());
  if (failure_) return done(*failure_);
  if (unanswered_ == 0) return session_.execute(group(), renumbering(std::move(done)));
  session_.await_turn([this, self = shared_from_this(), done = std::move(done)](Result turn) mutable {
    if (failure_ || !turn.ok()) return done(failure_.value_or(std::move(turn)));
    session_.follow_up(group(), Place::kept, renumbering(std::move(done)));
  });
}

Callback AtomicBlock::renumbering(Callback done) const {
  return [left_out = tested_here_, done = std::move(done)](Result result) {
    for (const size_t position : left_out) {
      if (result.status == Status::condition_failed && position <= result.number)
        result = failed_condition(result.number + 1);
    }
    done(std::move(result));
  };
}

Command AtomicBlock::group() {
  Atomic group{std::move(expected_), unsent_.updates()};
  group.conditions.insert(group.conditions.end(), observed_.begin(), observed_.end());
  return group;
}

}  // namespace larch
