#include "sim/actors/caller.h"

#include "sim/describe.h"

namespace larch::sim {
namespace {

bool timed_out_early(const Command& command, const Result& result, Duration waited) {
  const auto* lock = std::get_if<Lock>(&command);
  return lock != nullptr && result.status == Status::lock_timeout &&
         (!lock->timeout || waited < shortened_for_drift(*lock->timeout));
}

}  // namespace

Caller::Caller(Timeline& timeline, History& history, client::Core& core, const std::string& process,
               SessionOptions options)
    : timeline_(timeline), history_(history), diary_(history.open_diary()) {
  options.owner = {.machine = process, .user = std::to_string(diary_.number)};
  options.on_state = [this](SessionState state) {
    if (state == SessionState::live) history_.check_live(diary_);
    if (state == SessionState::in_doubt) timeline_.tally("sessions in doubt");
  };
  session_ = core.open(std::move(options));
  diary_.session = session_.get();
}

Caller::~Caller() { diary_.session = nullptr; }

bool Caller::ended() const {
  return session_->state() == SessionState::expired || session_->state() == SessionState::closed;
}

// The library does that only for a write that stands refused unheard: if a later request has applied, or if
// it was refused again while the caller was trying to free its locks.
static bool may_be_ended_by_library(const Diary& diary, size_t writes_before_letting_go) {
  for (size_t i = 0; i < diary.writes.size(); ++i) {
    const Diary::Write& write = diary.writes[i];
    if (!write.unknown || !write.no_room) continue;
    if (write.no_room < diary.last_not_refused || (write.refusals > 1 && i < writes_before_letting_go))
      return true;
  }
  return false;
}

void Caller::check_status(const Result& result) {
  const bool false_expiry = result.status == Status::expired && diary_.expired == Time::max() &&
                            session_->state() != SessionState::closed;
  if (false_expiry && result.value.value_or("").find("for want of disk space") != std::string::npos) {
    // That later request may be a lock call which was granted ahead of the log.
    history_.add_check({[&diary = diary_, writes = writes_before_letting_go_] {
                          return may_be_ended_by_library(diary, writes);
                        },
                        [number = diary_.number, result] {
                          return fmt::format("session #{} was told {}", number, describe(result));
                        }});
  } else if (false_expiry || result.status == Status::retry || result.status == Status::invalid ||
             result.status == Status::unknown_session) {
    timeline_.fail("session #{} was told {}", diary_.number, describe(result));
  }
}

Callback Caller::checking(const Read& read, const Callback& done, Place place) {
  if (timeline_.tracing()) timeline_.trace("session #{} asks {}", diary_.number, describe(read));
  History::Start start = history_.begin_read();
  start.jumps_queue = place == Place::kept;
  return [this, start, writes = diary_.writes.size(), read, done](Result result) {
    check_status(result);
    if (result.ok()) acknowledge(writes);
    if (!result.provenance.is_guess) history_.end_read(diary_, start, read, result);
    done(std::move(result));
  };
}

Callback Caller::checking_unleased(const Read& read, const Callback& done) {
  if (timeline_.tracing()) timeline_.trace("session #{} asks {}, unleased", diary_.number, describe(read));
  return [this, start = history_.begin_read(), read, done](Result result) {
    check_status(result);
    if (result.ok() && !result.provenance.is_guess) history_.end_unleased_read(diary_, start, {read, result});
    done(std::move(result));
  };
}

void Caller::read(const Read& read, const Callback& done) {
  const Callback checked = checking(read, done);
  if (std::optional<Result> cached = session_->try_read(read)) {
    timeline_.tally("reads from a client's cache");
    return checked(std::move(*cached));
  }
  session_->read(read, checked);
}

void Caller::execute(const Command& command, const Callback& done) { send(command, Deferral::no, done); }

void Caller::defer(const Command& command, const Callback& done) { send(command, Deferral::yes, done); }

void Caller::commit(const Commit& commit, Attempt attempt, const Callback& done) {
  session_->execute(commit, sending(commit, std::move(attempt), done));
}

Callback Caller::sending(const Command& command, Attempt attempt, const Callback& done) {
  if (timeline_.tracing()) timeline_.trace("session #{} asks {}", diary_.number, describe(command));
  const auto* commit = std::get_if<Commit>(&command);
  if (commit == nullptr) {
    if (frees_locks(command)) History::begin_unlock(diary_, command);
    return checking(command, done, std::move(attempt));
  }
  for (const LockStep& step : commit->locks) {
    if (const auto* unlock = std::get_if<Unlock>(&step)) History::begin_unlock(diary_, *unlock);
    if (std::holds_alternative<UnlockAll>(step)) History::begin_unlock(diary_, UnlockAll{});
  }
  const Callback keeping = [this, start = history_.begin_lock(diary_),
                            kept = client::QueuedCall{command}.locks_taken(), done](Result result) {
    if (result.ok()) history_.on_kept(diary_, start, kept, result);
    done(std::move(result));
  };
  return checking(command, keeping, std::move(attempt));
}

void Caller::end_local_transaction(const History::Start& start, const std::vector<Observation>& observed) {
  timeline_.tally("read-only transactions that took no trip");
  history_.end_reads(diary_, start, observed);
}

void Caller::end_failed_try(const std::vector<Observation>& observed) {
  if (observed.size() < 2) return;
  timeline_.tally("failed tries of blocks with several reads");
  const auto has_instant = [&history = history_, observed] {
    for (Version version = history.versions(); version-- > 0;) {
      const auto is_true = [&](const Observation& each) {
        return history.answers(version, each.read, each.answer);
      };
      if (std::ranges::all_of(observed, is_true)) return true;
    }
    return false;
  };
  history_.add_check({has_instant, [session = diary_.number] {
                        return fmt::format("a block of session #{} had answers of no instant", session);
                      }});
}

void Caller::send(const Command& command, Deferral deferral, const Callback& done) {
  // Some programs use only execute(), where a covered lock is answered in its turn.
  const bool tries = deferral == Deferral::yes || diary_.number % 2 == 0;
  Command taken = command;
  if (std::optional<Result> result = tries ? try_execute(taken, deferral) : std::nullopt)
    return done(std::move(*result));
  session_->execute(command, sending(command, {}, done));
}

std::optional<Result> Caller::try_execute(Command& command, Deferral deferral) {
  const Command asked = command;
  std::optional<Result> result = session_->try_execute(command, deferral);
  if (!result) return result;
  if (timeline_.tracing()) timeline_.trace("session #{} asks {}", diary_.number, describe(asked));
  if (frees_locks(asked)) History::begin_unlock(diary_, asked);
  check_status(*result);
  const auto* lock = std::get_if<Lock>(&asked);
  lock != nullptr ? on_lock_answered(history_.begin_lock(diary_), *lock, *result) : on_accepted(asked);
  return result;
}

Callback Caller::checking(const Command& command, const Callback& done, Attempt attempt) {
  const GrantWatch::Start start = history_.begin_lock(diary_);
  const size_t earlier_writes = diary_.writes.size();
  if (writes_tree(command)) diary_.writes[history_.begin_write(diary_, command)].attempt = std::move(attempt);
  if (std::holds_alternative<CloseSession>(command)) writes_before_letting_go_ = earlier_writes;
  const Time began = timeline_.now();
  return [this, command, earlier_writes, start, began, done](Result result) {
    check_status(result);
    if (timed_out_early(command, result, timeline_.now() - began))
      timeline_.fail("{} of session #{} timed out early", describe(command), diary_.number);
    // One that the log has failed also comes after them.
    const bool failed_in_log =
        result.status == Status::limit && writes_tree(command) && diary_.writes[earlier_writes].effect;
    if (result.ok() || result.status == Status::condition_failed || result.status == Status::conflict ||
        failed_in_log)
      acknowledge(earlier_writes);
    if (writes_tree(command)) history_.end_write(diary_, earlier_writes, result);
    if (frees_locks(command) && result.ok()) history_.end_unlock(diary_);
    if (frees_locks(command) && result.status == Status::outcome_unknown)
      writes_before_letting_go_ = std::max(writes_before_letting_go_, earlier_writes);
    if (const auto* asked = std::get_if<Lock>(&command)) on_lock_answered(start, *asked, result);
    done(std::move(result));
  };
}

void Caller::on_accepted(const Command& command) {
  for (const Update& update : updates_of(command)) {
    deferred_.push_back(history_.begin_write(diary_, update));
    diary_.doomed = diary_.doomed || must_fail(update);
  }
}

void Caller::on_lock_answered(const GrantWatch::Start& start, const Lock& lock, const Result& result) {
  const bool was_sent = std::exchange(locks_answered_, diary_.locks_sent) != diary_.locks_sent;
  if (!result.ok() || (lock.is_berth.value && grants_berth(result))) return;
  was_sent ? history_.on_granted(diary_, start, lock, result)
           : history_.on_covered(diary_, start, lock, result);
}

void Caller::barrier(const Callback& done) {
  session_->barrier([this, writes = diary_.writes.size(), done](Result result) {
    check_status(result);
    if (result.ok()) {
      timeline_.tally("barriers");
      acknowledge(writes);
    }
    done(std::move(result));
  });
}

void Caller::acknowledge(size_t writes) {
  for (; !deferred_.empty() && deferred_.front() < writes; deferred_.pop_front())
    history_.end_write(diary_, deferred_.front(), {});
}

}  // namespace larch::sim
