// A block's levels, and its ends.
#include <utility>

#include "base/planted.h"
#include "client/transaction/block.h"

namespace larch {
namespace {

bool has_met_holder(const Result& verdict) {
  return verdict.status == Status::conflict && verdict.number == kLockIsTaken;
}

Result has_waited_in_vain() {
  return Result::failure(Status::lock_timeout,
                         "the transaction did not apply: try after try, what it had read changed while it "
                         "waited out a lock's timeout");
}

}  // namespace

// A step's result, which is told once all that the step has sent is answered.
struct Block::Ending {
  Result result;
  Callback done;
  // As of when it was made.
  WalkId next_walk = 0;
  uint64_t step = 0;
  Place place = Place::last;  // Its own, for what it sends.
  Outcome outcome = Outcome::undone;
  bool has_sent_unlocks = false;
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
  return std::make_shared<Ending>(Ending{.done = std::move(last), .next_walk = next_walk_, .step = steps_});
}

bool Block::is_outage(Status status) {
  return status == Status::unavailable || status == Status::outcome_unknown || status == Status::expired ||
         status == Status::unknown_session;
}

// For what happens whatever became of the earlier calls.
void Block::in_turn(Callback done, std::function<void(const std::shared_ptr<Ending>&)> act) {
  const bool has_turn = unanswered_ == 0;
  const std::shared_ptr<Ending> ending = ending_with(std::move(done));
  Callback then = [ending, act = std::move(act)](const Result& /*turn*/) {
    act(ending);
    ending->count_down();
  };
  if (has_turn) return then({});
  ending->place = Place::kept;
  session_.hold_place(Place::last, std::move(then));
}

std::function<void()> Block::hearing_of_next_step() {
  return [weak = weak_from_this(), step = steps_ + 1] {
    if (const auto self = weak.lock(); self && self->is_open_)
      self->in_turn(nullptr, [self, step](const auto& /*ending*/) { self->failed_levels_.erase(step); });
  };
}

void Block::take(BlockStep step, Callback done) {
  if (step == BlockStep::keep_level && done) {
    done = [hear = hearing_of_next_step(), tell = std::move(done)](Result result) {
      if (!result.ok()) hear();
      tell(std::move(result));
    };
  }
  take(step, std::move(done), [this](Entry entry, Callback then, bool /*is_commit*/) {
    return enqueue_plainly(std::move(entry), std::move(then));
  });
}

void Block::take(BlockStep step, Callback done, Enqueue enqueue) {
  ++steps_;
  if (step == BlockStep::roll_back || step == BlockStep::give_up) {
    if (!std::exchange(is_open_, false)) return unless_silenced(std::move(done))({});
    return in_turn(std::move(done), [this, step](const std::shared_ptr<Ending>& ending) {
      if (step == BlockStep::give_up) check_last_reads(ending);
      finish(ending);
    });
  }
  if (!is_open_ && step != BlockStep::check && step != BlockStep::retry)
    return unless_silenced(std::move(done))(has_ended());
  if (step == BlockStep::commit) {
    settle_splices();
    is_open_ = false;
  }
  if (step == BlockStep::retry) {
    is_open_ = true;
    writes_at_retry_ = session_.writes_made();
  }

  const auto send = [&](Entry entry, Callback then) {
    const bool is_commit = step == BlockStep::commit && then;
    enqueue(std::move(entry), std::move(then), is_commit);
  };
  const bool has_turn = unanswered_ == 0;
  const std::shared_ptr<Ending> ending = ending_with(std::move(done));
  if (has_turn) {
    carry_out(step, ending, send);
    return ending->count_down();
  }
  ending->place = Place::kept;
  send(std::monostate(), [this, step, ending](const Result& turn) {
    if (step == BlockStep::commit) note(Kind::write, turn);
    carry_out(step, ending, [this, &turn](Entry entry, Callback then) {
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

void Block::carry_out(BlockStep step, const std::shared_ptr<Ending>& ending, Send send) {
  if (step == BlockStep::commit) return commit(ending, send);
  if (step == BlockStep::retry) return retry(ending);
  if (step == BlockStep::check) return check_reads(Transaction::Turn::kept, ending, send);
  if (step != BlockStep::begin_level) return end_level(step == BlockStep::keep_level, ending);
  transaction_.begin_level();
  levels_.push_back({locks_.mark(), sums_.packed.size(), ending->next_walk, ending->step,
                     std::exchange(failure_, {}), instant_.is_torn()});
}

void Block::end_level(bool keep, const std::shared_ptr<Ending>& ending) {
  if (levels_.empty()) {
    ending->result = Result::failure(Status::invalid, "the atomic block has no level to end");
    return note(Kind::write, ending->result);
  }
  Level level = std::move(levels_.back());
  levels_.pop_back();
  note_failed_levels(level.first_step);
  std::optional<Result> failure = std::exchange(failure_, std::move(level.failure));
  if (keep && !failure) return transaction_.commit_level();
  if (keep) ending->result = failed_levels_[ending->step] = std::move(*failure);
  planted(Bug::keep_undone_writes) ? transaction_.commit_level() : transaction_.roll_back(levels_.size());
  positions_.resize(transaction_.expectations());
  sums_.packed.resize(level.sums);
  walks_.erase(walks_.lower_bound(level.first_walk), walks_.end());
  release(locks_.undo(level.locks), ending);
}

// The program went on as if those levels had been kept.
void Block::note_failed_levels(uint64_t from_step) {
  const auto first = failed_levels_.lower_bound(from_step);
  if (first != failed_levels_.end()) note(Kind::write, first->second);
  failed_levels_.erase(first, failed_levels_.end());
}

void Block::check_reads(Transaction::Turn turn, const std::shared_ptr<Ending>& ending, Send send) {
  const auto restamp = [this](const Provenance& of) { return session_.restamp(of); };
  for (Command& check : transaction_.check_requests(/*is_at_floor=*/true, restamp, turn)) {
    if (turn == Transaction::Turn::ended) has_claim_ = false;
    send(std::move(check), Ending::awaiting(ending, [this, ending, turn](Result verdict) {
           has_met_holder_ |= has_met_holder(verdict);
           if (verdict.status == Status::conflict && turn == Transaction::Turn::ended && waits_.is_hopeless())
             verdict = has_waited_in_vain();
           if (verdict.status == Status::outcome_unknown) {
             verdict =
                 Result::failure(Status::unavailable,
                                 "the transaction's reads could not be checked in time; it did not apply");
           }
           if (!verdict.ok()) ending->result = std::move(verdict);
         }));
  }
}

// A try that fails may have met a state that never was, which is only a conflict. No failed lock aborts this,
// since that lock's name may have come from such a read.
void Block::check_last_reads(const std::shared_ptr<Ending>& ending) {
  if (instant_.is_torn())
    ending->result = waits_.is_hopeless() ? has_waited_in_vain() : instant_.verdict().value();
  if (may_have_applied_ || instant_.is_torn() || was_checked_before_timeout()) return;
  check_in_place(Transaction::Turn::ended, ending);
}

void Block::check_in_place(Transaction::Turn turn, const std::shared_ptr<Ending>& ending) {
  check_reads(turn, ending, [&](Entry check, Callback then) {
    session_.follow_up(std::get<Command>(std::move(check)), ending->place, std::move(then));
  });
}

// A claim holds nobody back during a wait for a lock. So if the reads were judged only after its timeout,
// a busy node would make every try wait again.
void Block::check_before_wait(const Lock& lock) {
  const auto note_verdict = [this](const Result& verdict) {
    if (!verdict.ok()) checked_reads_.reset();
  };
  in_turn(note_verdict, [this, lock](const std::shared_ptr<Ending>& ending) {
    has_timed_out_ = false;
    // No wait is to come, and beside 0.8.0 a check would end the claim.
    if (has_claim_ && transaction_.reads().has_claimed(lock)) return checked_reads_.reset();
    checked_reads_ = transaction_.reads().count();
    check_in_place(Transaction::Turn::kept, ending);
  });
}

bool Block::was_checked_before_timeout() const {
  return has_timed_out_ && checked_reads_ == transaction_.reads().count();
}

void Block::commit(const std::shared_ptr<Ending>& ending, Send send) {
  if (!levels_.empty())
    note(Kind::write, Result::failure(Status::invalid, "a level of the atomic block has not ended"));
  note_failed_levels(0);
  if (instant_.is_torn()) note(Kind::write, instant_.verdict().value());  // A level may have swallowed that.
  std::vector<Command> requests;
  // A try that has only read takes effect at that check.
  const bool is_judged =
      was_checked_before_timeout() && !transaction_.has_writes() && transaction_.expectations() == 0;
  try {
    if (!failure_ && !is_judged)
      requests = transaction_.commit_requests(/*is_at_floor=*/true,
                                              [this](const Provenance& of) { return session_.restamp(of); });
  } catch (const Error& too_large) {
    failure_ = Result::failure(too_large.status(), too_large.what());
  }
  if (failure_) {
    const Result failure = ending->result = *failure_;
    if (!is_outage(failure.status)) check_last_reads(ending);
    send(failure, Ending::awaiting(ending));  // For the barrier.
    return finish(ending);
  }

  // Mostly the verdict changes nothing that is to be sent. Then the unlocks share its trip.
  const bool may_leave_claim = has_claim_ && (requests.empty() || session_.has_lock_in_doubt());
  auto unlocks = may_leave_claim ? std::nullopt : locks_.foresee_end();
  ending->has_sent_unlocks = unlocks.has_value();
  has_claim_ = may_leave_claim;
  // With nothing to send it still takes its place, so that a failed lock aborts it.
  Entry last = std::monostate();
  if (!requests.empty()) {
    last = std::move(requests.back());
    requests.pop_back();
  }
  for (Command& part : requests) send(std::move(part), nullptr);
  send(std::move(last), Ending::awaiting(ending, [this, ending](Result verdict) {
         on_verdict(std::move(verdict), ending);
         if (ending->has_sent_unlocks) finish(ending);
       }));
  if (unlocks) return release(std::move(*unlocks), ending);
  session_.hold_place(std::exchange(ending->place, Place::kept),
                      Ending::awaiting(ending, [this, ending](const Result& /*turn*/) { finish(ending); }));
}

void Block::on_verdict(Result verdict, const std::shared_ptr<Ending>& ending) {
  if (verdict.status == Status::condition_failed && verdict.number < positions_.size())
    verdict = failed_condition(positions_[verdict.number]);
  has_met_holder_ |= has_met_holder(verdict);
  if (verdict.status == Status::conflict && waits_.is_hopeless()) verdict = has_waited_in_vain();
  if (verdict.status == Status::outcome_unknown) ending->outcome = Outcome::unknown;
  if (verdict.ok()) {
    ending->outcome = Outcome::committed;
    const Nodes of_adds = transaction_.with_keys(std::move(verdict.nodes));
    verdict = {.nodes = {std::exchange(sums_, {}).packed + of_adds.packed}};
    transaction_ = {};
  }
  may_have_applied_ |= ending->outcome != Outcome::undone;
  ending->result = std::move(verdict);
}

// Every try ends here, behind whatever judges its reads.
void Block::finish(const std::shared_ptr<Ending>& ending) {
  is_running_ = false;
  walks_.clear();
  levels_.clear();
  failed_levels_.clear();
  auto due = locks_.end_try(ending->outcome);
  if (!ending->has_sent_unlocks) release(std::move(due), ending);
  if (std::exchange(has_claim_, false)) session_.follow_up(Read(Claim{}), ending->place, nullptr);
}

void Block::retry(const std::shared_ptr<Ending>& ending) {
  has_claim_ = false;  // The new one takes its place.
  finish(ending);
  is_running_ = true;
  failure_.reset();
  has_timed_out_ = false;
  waits_.next_try();
  if (may_have_applied_) {
    ending->result =
        Result::failure(Status::invalid, "the atomic block may have applied, so it can't be retried");
    return note(Kind::write, ending->result);
  }
  sums_ = {};
  splices_ = {};
  conditions_ = condition_bytes_ = 0;
  positions_.clear();
  has_claim_ = true;
  Claim claim = transaction_.restart(now_() - began_);
  growth_.after_try(instant_.is_torn(), claim);
  await_claim(std::move(claim), ending);
}

// It only improves the chances, so its failure is none of the block's.
void Block::await_claim(Claim claim, const std::shared_ptr<Ending>& ending) {
  claim.takes_uncommitted = false;  // The program could act on a write that is then lost.
  instant_.begin_try();
  session_.follow_up(Read(claim), ending->place,
                     Ending::awaiting(ending, [this, claim](const Result& answer) {
                       transaction_.on_claimed(answer);
                       instant_.on_turn(answer);
                       began_ = now_();
                       if (answer.ok()) growth_.on_turn(claim, began_);
                     }));
}

// A wait for a lock outdates the claim's answers, or ends it. Then every try would lose to the lock's holder.
void Block::claim_after_lock() {
  if (!has_claim_ || unanswered_ > 0) return;
  if (std::optional<Claim> claim = transaction_.claim_again()) {
    const std::shared_ptr<Ending> ending = ending_with(nullptr);
    await_claim(std::move(*claim), ending);
    ending->count_down();
  }
}

void Block::release(std::vector<client::BlockLocks::Step> steps, const std::shared_ptr<Ending>& ending) {
  for (auto& [command, holder] : steps) {
    const client::ActingFor asker(holder);
    session_.follow_up(std::move(command), ending->place, Ending::awaiting(ending));
  }
}

void Block::give_back(Unlock unlock, Callback done, uint64_t call) {
  check(Command(unlock));
  in_turn(std::move(done), [this, unlock = std::move(unlock), call,
                            holder = client::current_holder()](const std::shared_ptr<Ending>& ending) {
    locks_.give_back(unlock, call, holder);
    if (!is_running_) finish(ending);
  });
}

}  // namespace larch
