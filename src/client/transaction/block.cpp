// A block's reads, writes and lock calls, each in its turn.
#include "client/transaction/block.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "tree/transaction/guesses.h"

namespace larch {
namespace {

using Database = Transaction::Database;

// One of the largest values. With its reads and updates, a commit must fit in one request.
constexpr size_t kMostConditionBytes = 1280 << 10;

const Increment* increment_in(const Command& command) {
  const auto* update = std::get_if<Update>(&command);
  return update != nullptr ? std::get_if<Increment>(update) : nullptr;
}

bool is_one_brief_lock(const Commit& commit) {
  return commit.locks.size() == 1 && std::holds_alternative<BriefLock>(commit.locks.front()) &&
         codec::size_of(commit) == codec::size_of(Commit{.locks = commit.locks});
}

}  // namespace

struct Block::Task {
  Kind kind;
  Work work;
  Callback done;
  std::optional<Result> result;           // Once the work is done.
  std::map<std::string, Result> answers;  // By the encoded read.
};

Result Block::has_ended() { return Result::failure(Status::invalid, "the atomic block has ended"); }

// None if it needs an answer that isn't at hand.
template <class Attempt>
std::optional<Result> Block::attempt(Kind kind, const Attempt& work, const Task* task) {
  missed_.reset();
  // The session has written beside the block, and the claim's answers may be older than that.
  if (session_.writes_made() != writes_at_retry_) transaction_.reads().forget_brought();
  const auto database = [&](const Read& read) -> Result {
    // A copy often comes with an answer, and is cheaper to check.
    std::optional<Result> answer = session_.try_read(read);
    if (!answer && task != nullptr && !task->answers.empty()) {
      if (const auto known = task->answers.find(codec::encode(read)); known != task->answers.end())
        answer = known->second;
    }
    if (!answer) missed_ = read;
    if (answer && answer->ok() && !instant_.is_torn()) {
      if (std::optional<Claim> more = growth_.lacking(read, *answer, now_())) {
        missed_ = *std::move(more);
        return {Status::retry};
      }
    }
    if (answer && answer->ok()) instant_.on_answer(read, *answer);
    return std::move(answer).value_or(Result{Status::retry});
  };
  std::optional<Result> result;
  try {
    result = work(database);
  } catch (const Error& error) {
    result = Result::failure(error.status(), error.what());
  }
  if (missed_) return std::nullopt;
  note(kind, *result);
  return result;
}

// None if the cluster must first check it. A write that tells nothing needs no check.
std::optional<Result> Block::if_of_one_instant(Kind kind, Result& result) {
  const bool tells = result.ok() && (kind == Kind::read || result.value || !result.nodes.empty());
  std::optional<Result> verdict = tells ? instant_.verdict() : Result();
  if (!verdict) return std::nullopt;
  // A loop that began this level again after a conflict would never end. Python knows these words.
  if (!verdict->ok() && !levels_.empty() && levels_.back().began_torn)
    verdict =
        Result::failure(Status::invalid, "only the outermost transaction can try again after a conflict");
  note(kind, *verdict);
  return std::move(verdict->ok() ? result : *verdict);
}

// A read that was aborted or given up counts too, since its caller may not have waited to see that.
void Block::note(Kind kind, const Result& result) {
  if (result.ok() || failure_ || kind == Kind::control) return;
  if (kind == Kind::write || (result.status != Status::invalid && result.status != Status::limit))
    failure_ = result;
}

// Behind a lock call that may have failed, only the session's queue can tell whether a call is aborted.
bool Block::has_turn_at_once() const { return unanswered_ == 0 && !session_.has_lock_in_doubt(); }

void Block::run(Kind kind, Work work, Callback done, std::optional<Read> likely_read) {
  done = unless_silenced(std::move(done));
  if (!is_open_) return done(has_ended());
  std::optional<Result> result;
  if (has_turn_at_once()) {
    result = attempt(kind, work);
    if (std::optional<Result> told = result ? if_of_one_instant(kind, *result) : std::nullopt)
      return done(std::move(*told));
    likely_read = std::move(missed_);
    if (likely_read) instant_.before_lone_read();
  }
  // Asking now for what it will probably need lets a run of calls share one trip.
  Callback resume = resuming(
      std::make_shared<Task>(Task{kind, std::move(work), std::move(done), std::move(result)}), likely_read);
  try {
    likely_read ? session_.read(std::move(*likely_read), std::move(resume))
                : session_.await_turn(std::move(resume));
  } catch (const Error& no_room) {
    note(Kind::write, Result::failure(no_room.status(), no_room.what()));
    throw;
  }
  ++unanswered_;
}

Callback Block::resuming(std::shared_ptr<Task> task, std::optional<Read> asked) {
  return [this, self = shared_from_this(), task = std::move(task), asked = std::move(asked),
          additions = growth_.additions()](Result answer) {
    std::optional<Result>& result = task->result;
    if (!answer.ok() && task->kind != Kind::control) {
      note(task->kind, result.emplace(std::move(answer)));
    } else if (!result) {
      if (const Claim* more = asked ? std::get_if<Claim>(&*asked) : nullptr) growth_.on_added(*more);
      // An answer from before its node was claimed may be stale.
      if (additions != growth_.additions()) {
        task->answers.clear();
      } else if (asked) {
        task->answers.emplace(codec::encode(*asked), std::move(answer));
      }
      result = attempt(task->kind, task->work, task.get());
    }
    if (!result) return session_.follow_up(missed_.value(), Place::kept, resuming(task, missed_));
    std::optional<Result> told = if_of_one_instant(task->kind, *result);
    if (!told) return instant_.check(resuming(task, std::nullopt));
    --unanswered_;
    task->done(std::move(*told));
  };
}

Callback Block::unless_silenced(Callback done) {
  return [&session = session_, done = std::move(done)](Result result) {
    if (done && !session.is_silenced()) done(std::move(result));
  };
}

std::optional<Result> Block::try_read(const Read& read) {
  if (!is_open_) return has_ended();
  if (!has_turn_at_once()) return std::nullopt;
  std::optional<Result> result =
      attempt(Kind::read, [&](Database database) { return answer(read, database); });
  return result ? if_of_one_instant(Kind::read, *result) : std::nullopt;
}

void Block::read(Read read, Callback done) {
  std::optional<Read> likely;
  if (is_plain(read)) likely = read;
  run(
      Kind::read, [this, read = std::move(read)](Database database) { return answer(read, database); },
      std::move(done), std::move(likely));
}

std::optional<Result> Block::try_execute(Command& command) {
  if (!is_open_) return has_ended();
  auto* update = std::get_if<Update>(&command);
  if (!has_turn_at_once() || update == nullptr) return std::nullopt;
  // Its sum tells the old value, and once it has been added, it is too late to wait for a check.
  if (const Increment* increment = increment_in(command)) {
    std::optional<Result> old = try_read(Get{increment->key});
    if (!old || instant_.is_torn()) return old;
  }
  const bool may_wait = needs_old_value(*update);
  return attempt(Kind::write, [&](Database database) {
    return write(may_wait ? Update(*update) : std::move(*update), database);
  });
}

void Block::execute(Command command, Callback done) {
  execute(std::move(command), std::move(done), [this](Entry entry, Callback then, bool /*is_commit*/) {
    return enqueue_plainly(std::move(entry), std::move(then));
  });
}

void Block::execute(Command command, Callback done, Enqueue enqueue) {
  if (auto* asked = std::get_if<Lock>(&command); asked != nullptr && is_open_)
    return lock(std::move(*asked), unless_silenced(std::move(done)), enqueue);
  if (auto* commit = std::get_if<Commit>(&command);
      commit != nullptr && is_one_brief_lock(*commit) && is_open_)
    return hold(std::move(std::get<BriefLock>(commit->locks.front()).lock), std::move(done), enqueue);
  may_splice_ = may_splice_ || std::ranges::any_of(updates_of(command), client::BlindSplices::is_splice);
  std::optional<Read> likely;
  if (const Increment* increment = increment_in(command)) likely = Get{increment->key};
  run(Kind::write, work_of(std::move(command)), std::move(done), std::move(likely));
}

uint64_t Block::enqueue_plainly(Entry entry, Callback done) {
  std::visit(Overloaded{[&](Command& command) { session_.execute(std::move(command), std::move(done)); },
                        [&](std::monostate /*turn*/) { session_.await_turn(std::move(done)); },
                        [&](Result& failure) { done(std::move(failure)); }},
             entry);
  return 0;
}

Block::Work Block::work_of(Command command) {
  return std::visit(
      Overloaded{
          [this](Update& update) -> Work {
            return [this, update = std::move(update)](Database database) { return write(update, database); };
          },
          [this](Merge& merge) -> Work {
            return [this, merge = std::move(merge), progress = Transaction::MergeProgress()](
                       Database database) mutable { return transaction_.merge(merge, database, progress); };
          },
          [this](Atomic& group) -> Work {
            return [this, group = std::move(group), step = size_t{0},
                    sums_before = std::optional<size_t>()](Database database) mutable -> Result {
              const size_t conditions = group.conditions.size();
              if (!sums_before) sums_before = sums_.packed.size();
              for (; step < conditions + group.updates.size(); ++step) {
                Result result = step < conditions
                                    ? require(group.conditions[step], !group.updates.empty(), database)
                                    : write(group.updates[step - conditions], database);
                if (!result.ok()) return result;
              }
              return {.nodes = {sums_.packed.substr(*sums_before)}};
            };
          },
          [this](Unlock& unlock) -> Work {
            return
                [this, unlock = std::move(unlock), holder = client::current_holder()](Database /*unasked*/) {
                  check(Command(unlock));
                  locks_.unlock(unlock, holder);
                  return Result();
                };
          },
          [](auto& /*other*/) -> Work {
            return [](Database /*unasked*/) {
              return Result::failure(
                  Status::invalid,
                  "an atomic block takes only reads, writes, and lock calls that give names");
            };
          }},
      command);
}

Result Block::answer(const Read& read, Database database) {
  return transaction_.read(read, database, [this](const Query& query) { return session_.edge_of(query); });
}

Result Block::splice(const Update& update, Database database) {
  Result result = splices_.write(update, transaction_, database);
  for (const Key& key : splices_.take_looks()) {
    const auto on_look = [weak = weak_from_this(), key](const Result& look) {
      if (const auto self = weak.lock()) self->splices_.on_look(key, look);
    };
    try {
      session_.read(Get{key}, on_look);
    } catch (const Error& no_room) {
      on_look(Result::failure(no_room.status(), no_room.what()));
    }
  }
  return result;
}

void Block::settle_splices() {
  if (splices_.is_settled() && !(std::exchange(may_splice_, false) && unanswered_ > 0)) return;
  run(
      Kind::write, [this](Database database) { return splices_.settle(transaction_, database); }, nullptr);
}

Result Block::write(Update update, Database database) {
  if (client::BlindSplices::is_splice(update)) return splice(update, database);
  std::optional<Key> counter;
  if (const auto* increment = std::get_if<Increment>(&update)) counter = increment->key;
  Result result = transaction_.write(std::move(update), database);
  if (counter && result.ok()) sums_.add({counter->bytes, true, result.value.value()});
  return result;
}

// The cluster tests conditions before any update, so one that earlier writes bear on is made into a read. So
// is one that the commit has no room for.
Result Block::require(const Condition& condition, bool sees_writes, Database database) {
  check(condition);
  const bool is_of_stored = !sees_writes || !transaction_.bears_on(condition);
  const size_t bytes = condition_bytes_ + codec::size_of(condition);
  if (is_of_stored && bytes <= kMostConditionBytes) {
    condition_bytes_ = bytes;
    Result result = transaction_.expect(condition);
    if (result.ok()) positions_.push_back(conditions_++);
    return result;
  }
  Transaction::Snapshot no_writes;
  Result answer = is_of_stored ? transaction_.read_as_of(no_writes, question_of(condition), database)
                               : transaction_.read(question_of(condition), database);
  if (!answer.ok()) return answer;
  if (!is_met(condition, answer)) note(Kind::write, failed_condition(conditions_));
  ++conditions_;
  return {};
}

Result Block::failed_condition(size_t position) {
  return {Status::condition_failed, fmt::format("condition {} does not hold", position), position};
}

void Block::add(Increment increment, Callback done) {
  run(
      Kind::write,
      [this, increment = std::move(increment)](Database /*unasked*/) { return transaction_.add(increment); },
      std::move(done));
}

Result Block::refuse(const Error& error) {
  if (!is_open_) return has_ended();
  Result refusal = Result::failure(error.status(), error.what());
  // In its turn, so that it falls in the right level and try.
  run(
      Kind::write, [refusal](Database /*unasked*/) { return refusal; }, nullptr);
  return refusal;
}

void Block::lock(Lock lock, Callback done, Enqueue enqueue) {
  const bool is_checked = waits_.has_last_try_waited() && lock.timeout > 0ms;
  if (is_checked) check_before_wait(lock);
  waits_.shorten(lock);
  const auto call = std::make_shared<uint64_t>();
  Callback note_grant = [this, self = shared_from_this(), lock, call, is_checked,
                         holder = client::current_holder(), done = std::move(done)](Result grant) {
    --unanswered_;
    waits_.on_answer(lock, grant.status);
    if (is_checked && checked_reads_ && grant.status == Status::lock_timeout) has_timed_out_ = true;
    // Reads must hold under a later lock too, and an open walk can see more without a further read.
    if (grant.ok() || !walks_.empty()) checked_reads_.reset();
    if (grant.ok()) {
      locks_.on_granted(lock, grant, *call, holder, session_);
      transaction_.on_lock(lock);
      if (!transaction_.reads().has_claimed(lock)) claim_after_lock();
    }
    done(std::move(grant));
  };
  *call = enqueue(std::move(lock), std::move(note_grant), false);
  ++unanswered_;
}

// A claim won't wait for a lasting holder, can't pass on a warning, and has only the last try's first names.
// So then it is locked after all.
void Block::hold(Lock lock, Callback done, Enqueue enqueue) {
  const client::ReadSet& reads = transaction_.reads();
  if (!reads.found_taken(lock) && (!has_met_holder_ || reads.has_claimed(lock))) {
    return run(
        Kind::write,
        [this, lock](Database /*unasked*/) {
          checked_reads_.reset();
          return transaction_.lock_at_commit(lock);
        },
        std::move(done));
  }
  Callback keep_to_end = [this, unlock = Unlock{lock.names, lock.mode},
                          done = unless_silenced(std::move(done))](Result grant) {
    grant.ok() ? locks_.keep_to_end(unlock) : note(Kind::write, grant);
    done(std::move(grant));
  };
  const client::ActingFor scope(client::current_scope());
  this->lock(std::move(lock), std::move(keep_to_end), enqueue);
}

Block::WalkId Block::open_walk() {
  const WalkId walk = next_walk_++;
  const auto open = [this, walk](Database /*unasked*/) {
    walks_.emplace(walk, transaction_.snapshot());
    return Result();
  };
  run(Kind::control, open, nullptr);
  return walk;
}

void Block::read_page(WalkId walk, Page page, Callback done) {
  const auto work = [this, walk, page, is_first = true](Database database) mutable {
    const auto open = walks_.find(walk);
    if (open == walks_.end()) return has_ended();
    client::ReadSet& reads = transaction_.reads();
    if (std::exchange(is_first, false)) {
      reads.cut_page(walk, {});
      reads.end_page(walk);
    }
    return reads.for_walk(walk, [&] { return transaction_.read_as_of(open->second, page, database); });
  };
  run(Kind::read, work, std::move(done), std::move(page));
}

bool Block::cut_page(WalkId walk, std::optional<Span> seen) {
  if (!is_open_ || !walks_.contains(walk)) return false;
  instant_.before_walk_goes_on(walk);
  transaction_.reads().cut_page(walk, std::move(seen));
  return true;
}

void Block::close_walk(WalkId walk) {
  walks_.erase(walk);
  transaction_.reads().end_page(walk);
}

}  // namespace larch
