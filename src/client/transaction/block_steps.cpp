// A block's levels, and its ends.
#include <utility>

#include "client/transaction/block.h"

namespace larch {

// A step's result, which is told once all that the step has sent is answered.
struct Block::Ending {
  Result result;
  Callback done;
  size_t awaited = 1;

  void count_down() {
    if (--awaited == 0) done(std::move(result));
  }
  static Callback awaiting(const std::shared_ptr<Ending>& ending, Callback first = nullptr) {
    ++ending->awaited;
    return [ending, first = std::move(first)](Result answer) {
      if (first) first(std::move(answer));
      ending->count_down();
    };
  }
};

std::shared_ptr<Block::Ending> Block::ending_with(Callback done) {
  ++unanswered_;
  Callback last = [self = shared_from_this(), done = unless_silenced(std::move(done))](Result result) {
    --self->unanswered_;
    done(std::move(result));
  };
  return std::make_shared<Ending>(Ending{.done = std::move(last)});
}

void Block::take(BlockStep step, Callback done) {
  take(step, std::move(done), [this](Entry entry, Callback then, bool /*is_commit*/) {
    enqueue_plainly(std::move(entry), std::move(then));
  });
}

void Block::take(BlockStep step, Callback done, Enqueue enqueue) {
  const bool needs_it_open = step != BlockStep::check && step != BlockStep::retry;
  if (needs_it_open && !is_open_)
    return unless_silenced(std::move(done))(step == BlockStep::roll_back ? Result() : has_ended());
  if (step == BlockStep::commit || step == BlockStep::roll_back) is_open_ = false;
  if (step == BlockStep::retry) is_open_ = true;

  const auto send = [&](Entry entry, Callback then) {
    const bool is_commit = step == BlockStep::commit && then;
    enqueue(std::move(entry), std::move(then), is_commit);
  };
  const bool has_turn = unanswered_ == 0;
  const std::shared_ptr<Ending> ending = ending_with(std::move(done));
  if (has_turn) {
    carry_out(step, next_walk_, ending, send);
    return ending->count_down();
  }
  send(std::monostate(), [this, step, ending, next_walk = next_walk_](const Result& turn) {
    if (step == BlockStep::commit) note(Kind::write, turn);
    carry_out(step, next_walk, ending, [this, &turn](Entry entry, Callback then) {
      auto* command = std::get_if<Command>(&entry);
      if (std::holds_alternative<std::monostate>(entry)) return then(turn);
      // A turn that failed has told the barrier by itself, and may have no place any more.
      if (command == nullptr && !turn.ok()) return then(std::get<Result>(std::move(entry)));
      if (command == nullptr)
        return session_.fail_in_place(std::get<Result>(std::move(entry)), std::move(then));
      session_.follow_up(std::move(*command), Place::kept, std::move(then));
    });
    ending->count_down();
  });
}

void Block::drop() {
  if (!is_open_) return;
  // Unlike a turn, this needs no room in the queue.
  take(BlockStep::roll_back, nullptr, [this](const Entry& /*turn*/, Callback then, bool /*is_commit*/) {
    session_.follow_up(Read(Data{Key::of("%")}), Place::last, std::move(then));
  });
}

void Block::carry_out(BlockStep step, WalkId next_walk, const std::shared_ptr<Ending>& ending, Send send) {
  switch (step) {
    case BlockStep::begin_level:
      transaction_.begin_level();
      levels_.push_back({locks_.mark(), sums_.packed.size(), next_walk, std::exchange(failure_, {})});
      return;
    case BlockStep::keep_level:
    case BlockStep::undo_level:
      return end_level(step == BlockStep::keep_level, ending);
    case BlockStep::check:
      return request(
          transaction_.check_requests([this](const Provenance& of) { return session_.restamp(of); }),
          Ending::awaiting(ending, [ending](Result verdict) { ending->result = std::move(verdict); }), send);
    case BlockStep::commit:
      return commit(ending, send);
    case BlockStep::roll_back:
      return roll_back(ending);
    case BlockStep::retry:
      return retry(ending);
  }
}

void Block::end_level(bool keep, const std::shared_ptr<Ending>& ending) {
  if (levels_.empty()) {
    ending->result = Result::failure(Status::invalid, "the atomic block has no level to end");
    return note(Kind::write, ending->result);
  }
  Level level = std::move(levels_.back());
  levels_.pop_back();
  std::optional<Result> failure = std::exchange(failure_, std::move(level.failure));
  if (keep && !failure) return transaction_.commit_level();
  if (keep) {
    ending->result = std::move(*failure);
    note(Kind::write, ending->result);
  }
  transaction_.roll_back(levels_.size());
  positions_.resize(transaction_.expectations());
  sums_.packed.resize(level.sums);
  walks_.erase(walks_.lower_bound(level.first_walk), walks_.end());
  release(locks_.undo(level.locks), ending);
}

void Block::commit(const std::shared_ptr<Ending>& ending, Send send) {
  if (!levels_.empty())
    note(Kind::write, Result::failure(Status::invalid, "a level of the atomic block has not ended"));
  const auto restamp = [this](const Provenance& of) { return session_.restamp(of); };
  Callback judge =
      Ending::awaiting(ending, [this, ending](Result verdict) { on_verdict(std::move(verdict), ending); });
  std::vector<Command> requests;
  try {
    // A condition that failed here may have met a state that never was, which is only a conflict.
    if (failure_ && failure_->status == Status::condition_failed)
      requests = transaction_.check_requests(restamp);
    if (!failure_) requests = transaction_.commit_requests(restamp);
  } catch (const Error& too_large) {
    failure_ = Result::failure(too_large.status(), too_large.what());
  }
  std::vector<Unlock> certain = locks_.take_certain();
  if (requests.empty() && failure_) {
    send(*failure_, std::move(judge));
  } else if (requests.empty()) {  // It still takes its place, so that a failed lock aborts it.
    send(std::monostate(), std::move(judge));
  } else {
    request(std::move(requests), std::move(judge), send);
  }
  release(std::move(certain), ending);
}

void Block::on_verdict(Result verdict, const std::shared_ptr<Ending>& ending) {
  if (failure_ && verdict.status != Status::conflict) {
    verdict = *failure_;
  } else if (verdict.status == Status::condition_failed && verdict.number < positions_.size()) {
    verdict = failed_condition(positions_[verdict.number]);
  }
  may_have_applied_ |= verdict.ok() || verdict.status == Status::outcome_unknown;
  if (verdict.ok()) {
    verdict = {.nodes = {std::exchange(sums_, {}).packed + verdict.nodes.packed}};
    transaction_ = {};
    release(locks_.take_committed(), ending);
  }
  ending->result = std::move(verdict);
  roll_back(ending);
}

// What may have applied keeps its locks.
void Block::roll_back(const std::shared_ptr<Ending>& ending) {
  is_running_ = false;
  walks_.clear();
  levels_.clear();
  release(locks_.take_certain(), ending);
  if (!may_have_applied_) release(locks_.undo({}), ending);
  if (std::exchange(has_claim_, false)) session_.follow_up(Read(Claim{}), Place::last, nullptr);
}

void Block::retry(const std::shared_ptr<Ending>& ending) {
  has_claim_ = false;  // The new one takes its place.
  roll_back(ending);
  is_running_ = true;
  failure_.reset();
  if (may_have_applied_) {
    ending->result =
        Result::failure(Status::invalid, "the atomic block may have applied, so it can't be retried");
    return note(Kind::write, ending->result);
  }
  sums_ = {};
  conditions_ = 0;
  positions_.clear();
  has_claim_ = true;
  await_claim(transaction_.restart(BootClock::now() - began_), Place::kept, ending);
}

// It only improves the chances, so its failure is none of the block's.
void Block::await_claim(Claim claim, Place place, const std::shared_ptr<Ending>& ending) {
  session_.follow_up(Read(std::move(claim)), place, Ending::awaiting(ending, [this](const Result& answer) {
                       transaction_.on_claimed(answer);
                       began_ = BootClock::now();
                     }));
}

// A wait for a lock outdates the claim's answers, or ends it. Then every try would lose to the lock's holder.
void Block::claim_after_lock() {
  if (!has_claim_ || unanswered_ > 0) return;
  if (std::optional<Claim> claim = transaction_.claim_again()) {
    const std::shared_ptr<Ending> ending = ending_with(nullptr);
    await_claim(std::move(*claim), Place::last, ending);
    ending->count_down();
  }
}

void Block::request(std::vector<Command> requests, Callback done, Send send) {
  if (requests.empty()) return done({});
  has_claim_ = false;
  for (Command& part : std::span(requests).first(requests.size() - 1)) send(std::move(part), nullptr);
  send(std::move(requests.back()), std::move(done));
}

void Block::release(std::vector<Unlock> unlocks, const std::shared_ptr<Ending>& ending) {
  for (Unlock& unlock : unlocks)
    session_.follow_up(Command(std::move(unlock)), Place::last, Ending::awaiting(ending));
}

void Block::give_back(Unlock unlock, Callback done) {
  check(Command(unlock));
  const bool has_turn = unanswered_ == 0;
  const auto act = [this, unlock = std::move(unlock),
                    ending = ending_with(std::move(done))](const Result& /*turn*/) {
    locks_.give_back(unlock);
    if (!is_running_) release(locks_.take_certain(), ending);
    ending->count_down();
  };
  has_turn ? act({}) : session_.await_turn(act);
}

}  // namespace larch
