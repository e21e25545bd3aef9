#include "gtm/library/transactions/transactions.h"

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "base/planted.h"
#include "gtm/library/engine/errors.h"
#include "gtm/library/locks/lock_commands.h"
#include "gtm/library/transactions/long_turn.h"
#include "gtm/library/transactions/time_limit.h"
#include "tree/reader.h"
#include "tree/spans.h"
#include "wire/news_messages.h"

namespace larch::gtm {
namespace {

// From this try on, the engine shuts every other writer out of its local files, and expects no conflict.
constexpr uint32_t kLastTry = 3;
constexpr Duration kLongWait = 300ms;  // For a lock. It has ended any turn.
constexpr int kMostRenewals = 4;

}  // namespace

Transactions::Transactions(Process& process, Runs& runs) : process_(process), runs_(runs) {
  rewind::keep(*this);
}

void Transactions::save() {
  LARCH_CHECK(!is_open() && !shared_.has_writes() && !has_turn_);
  locks_at_checkpoint_ = locks_;
}

void Transactions::restore() {
  rewind_time_limit(runs_.has_met_write());
  levels_.clear();
  locks_ = locks_at_checkpoint_;
}

void Transactions::catch_up() {
  const Interpreter& interpreter = process_.interpreter();
  const size_t level = interpreter.transaction_level();
  const bool was_committing = std::exchange(awaits_local_commit_, false);
  // A transaction that can't be restarted is undone all the same, and then only its tries are counted.
  const bool has_restarted = interpreter.restarts() != restarts_ || interpreter.tries() > tries_;
  restarts_ = interpreter.restarts();
  tries_ = interpreter.tries();
  if (level == 0 && was_committing) return end();
  if (level > 0 && has_restarted) {
    restart();
    if (restarts_ == 0) claim_.reset();  // What follows is an error trap.
  } else if (level < levels_.size()) {
    roll_back(level);
  }
}

void Transactions::restart() {
  undo(0);
  levels_.resize(1);
  if (runs_.is_open()) {
    runs_.run().roll_back(0);
    return runs_.run().begin_level();
  }
  end_try();
  const Duration took = BootClock::now() - began_;
  last_work_ = took - std::exchange(lock_waits_, {});
  claim_ = shared_.restart(took);
  claim_->takes_uncommitted = false;  // The program could act on a write that is then lost.
  // One that outlasts its turns would only hold up the others.
  if (lost_.are_any() && !has_reached_commit_ && took < kLongestClaim) {
    lost_.widen(*claim_);
    guessed_claim_ = claim_->writes;
  }
  began_ = BootClock::now();
}

void Transactions::on_conflict(const Key& culprit) {
  LARCH_CHECK(is_awaited());
  lost_.on_loss(BootClock::now());
  if (lost_.is_hopeless(BootClock::now()))
    throw Error(Status::limit, "this transaction has met a conflict in every try for five minutes");
  if (!runs_.is_guarding()) return allow_restart();
  runs_.lose_guarded(culprit);
  restart();
  throw Runs::Leave();
}

void Transactions::begin(uintptr_t depth, uintptr_t place, bool can_restart) {
  follow_engine();
  if (process_.interpreter().transaction_level() != levels_.size()) return;
  restore_time_limit();
  if (!is_open()) runs_.before_transaction(can_restart);
  if (runs_.is_open()) {
    runs_.run().begin_level();
  } else if (is_open()) {
    shared_.begin_level();
  }
  if (!is_open()) {
    restarts_ = tries_ = 0;
    first_depth_ = depth;
    handlers_.begin_transaction();
    log_.reset();
    if (!can_restart) log_.emplace();
    spend_time_limit(place);
    runs_.note_time_limit();
    began_ = BootClock::now();
    remembers_until_ = began_ + wire::kLongestTrustInNews;
    lock_waits_ = {};
  }
  levels_.push_back(locks_.holds);
}

// Whether M code has been entered anew since the transaction began, by a call-in or a trigger. The engine may
// then refuse to end it, but only after the hook has run. M's own calls leave the C stack alone.
bool Transactions::is_called_in(uintptr_t depth) const {
  constexpr uintptr_t kLeastFrames = 256;
  return depth != 0 && (first_depth_ == 0 || depth + kLeastFrames < first_depth_);
}

bool Transactions::commit(uintptr_t depth) {
  follow_engine();
  if (!is_open()) return true;
  LARCH_CHECK(levels_.size() == (runs_.is_open() ? runs_.run().level() : shared_.level() + 1));
  if (runs_.is_open()) {
    levels_.pop_back();
    runs_.run().commit_level();
    if (!is_open()) {
      pause_time_limit();
      runs_.after_transaction();
    }
    return true;
  }
  if (levels_.size() > 1) {
    levels_.pop_back();
    shared_.commit_level();
    return true;
  }
  if (is_called_in(depth))
    throw Error(Status::invalid, "a call-in or a trigger can't commit a transaction that began outside it");
  // The engine may yet find a conflict in that file, and restart what Larch has applied.
  const bool has_used_file = process_.interpreter().has_used_file();
  if (has_used_file && shared_.has_writes()) {
    throw Error(Status::invalid, "a transaction that changes Larch's nodes can't use a local file too");
  }
  // Nothing could keep those nodes as they are until the file's commit.
  if (!shared_.reads().empty() && process_.interpreter().has_changed_file())
    throw Error(Status::invalid, "a transaction that changes a local file can't read Larch's nodes too");
  has_reached_commit_ = true;
  leave_turn_if_outgrown();
  // A holder of a name that was given back may have read what this would replace.
  if (has_updates() && !unseen_locks_.take_back(locks_.holds.all().size())) {
    // In a large file, somebody may always hold a name below those.
    if (unseen_locks_.needs_ancestors() && lost_.is_last_try()) {
      throw Error(Status::limit,
                  "this transaction has unlocked too many names to take back, and their parents are busy");
    }
    on_conflict({});
    return false;
  }
  const bool wrote = shared_.has_writes();
  if (runs_.owes_output() && wrote) {
    // No conflict can be hidden once that has left. So the reads are checked in a turn that lasts to the
    // commit.
    if (client::ReadSet reads = shared_.reads(); !reads.empty()) take_turn_for(reads);
    if (!succeeds(Step::check)) return false;
    let_output_out();
  }
  if (!succeeds(Step::commit)) return false;
  if (runs_.owes_output() && !wrote && !has_used_file) let_output_out();
  awaits_local_commit_ = has_used_file;
  if (!has_used_file) end();
  return true;
}

// A try holds nothing for a device that has gone, so the next one meets its error at the WRITE.
void Transactions::let_output_out() {
  if (runs_.find_device_gone()) on_conflict({});
  runs_.end_guard();
}

// For all that this try has read and written. The copy of its reads is left ready for another try.
void Transactions::take_turn_for(client::ReadSet& reads) {
  Claim claim = reads.next_try(shared_.writes().updates(), kLongestClaim);
  claim.questions.clear();
  claim.locks.clear();
  claim.takes_uncommitted = false;
  has_turn_ = true;
  reads.on_claimed(or_throw(process_.read(claim)));
}

// What a try remembers serves only until the program's next input, and no longer than news is trusted: the
// answers that came with its turn, and the gaps that it has stepped over.
void Transactions::before_answer() {
  if (claim_) return take_turn();
  const uint64_t inputs = process_.inputs();
  const bool had_input = std::exchange(inputs_, inputs) != inputs && !planted(Bug::remember_past_input);
  const Span& gaps = shared_.writes().around_seen_empty();
  if (gaps.empty() && !shared_.reads().has_brought()) return;
  if (!had_input && BootClock::now() < remembers_until_) return;
  remembers_until_ = BootClock::now() + wire::kLongestTrustInNews;
  shared_.reads().forget_brought();
  if (!gaps.empty()) instant_.doubt(gaps);
}

// Not at the restart itself, which may be in the engine's error handler.
void Transactions::take_turn() {
  std::optional<Claim> claim = std::exchange(claim_, std::nullopt);
  if (!claim || (claim->reads.empty() && claim->writes.empty())) return;
  has_turn_ = true;
  inputs_ = process_.inputs();
  const Result turn = or_throw(process_.read(*claim));
  // Where inputs can't be seen, there may be one after any call.
  remembers_until_ = BootClock::now() + (process_.sees_inputs() ? wire::kLongestTrustInNews : 0s);
  shared_.on_claimed(turn);
  instant_.on_turn(turn.provenance.as_of);
  began_ = BootClock::now();
  lock_waits_ = {};
  if (lost_.are_any() && guessed_claim_.empty() && 2 * last_work_ > kLongestClaim)
    begin_long_turn(began_ + 2 * last_work_);
  if (!log_) return;
  for (const Read& question : ReadList::unpack(claim->questions, kMaxClaimedReads)) {
    if (const Result* answer = shared_.reads().brought(question)) log_->add(question, *answer);
  }
}

// A file's fourth try shuts out every writer. This one shuts out those of each global as it comes to it.
void Transactions::grow_turn(const Span& next) {
  if (!lost_.is_last_try() || !has_turn_ || BootClock::now() >= began_ + kLongestClaim) return;
  const Span global = client::global_at(next);
  if (global.empty() || is_within_one(guessed_claim_, global) || std::ranges::count(grown_to_, global) > 0)
    return;
  grown_to_.push_back(global);
  const Result answer = or_throw(process_.read(Claim{.reads = {global}, .writes = {global}}));
  if (!answer.value || codec::decode<wire::Claimed>(*answer.value).is_early) return;
  guessed_claim_.push_back(global);
  guessed_claim_ = united(std::move(guessed_claim_));
}

// A holder's commit passes later turns, so one beyond its claim would spoil those.
void Transactions::leave_turn_if_outgrown() {
  const auto is_claimed = [this](const Update& each) { return is_within_one(guessed_claim_, span_of(each)); };
  if (!guessed_claim_.empty() && !std::ranges::all_of(shared_.writes().updates(), is_claimed)) leave_turn();
}

void Transactions::leave_turn() {
  if (std::exchange(has_turn_, false) && !process_.is_exiting()) process_.send(Read(Claim{}));
}

// So no way out of a try needs a check, be it a rollback, an error or a loop that never ends. But a handler
// must reach its end, so as on a file, it may read a later instant.
void Transactions::check_reads() {
  const size_t reads = shared_.reads().count();
  const bool would_show = !runs_.is_guarding();
  if (planted(Bug::read_across_instants)) return;
  const bool is_owed = std::exchange(owes_check_, false) && !would_show;
  if ((!is_owed && !instant_.needs_check(reads)) || (would_show && handlers_.may_be_running())) return;
  if (!is_owed && instant_.prefers_check_of_news(reads) && (surroundings_are_old() || news_is_old()))
    return instant_.on_news_passed(false);
  // A restart would be an error, or might abandon a handler. So a lost try goes on for as long as it can.
  if (would_show && (log_ || handlers_.have_any_run())) {
    if (verdict_on(Step::check).ok()) return instant_.on_all_held(reads);
    if (instant_.doubts_only_news(reads) && news_is_old()) return instant_.on_news_passed(true);
  }
  if (!would_show && handlers_.may_be_running()) {
    const Result verdict = verdict_on(Step::check);
    if (verdict.ok()) return instant_.on_all_held(reads);
    // A signal in that wait may have ended the guard, and the restart would then show after all.
    if (runs_.is_guarding()) on_conflict(verdict.key);
    return;
  }
  if (!succeeds(Step::check)) throw EngineError::restart();
  instant_.on_all_held(shared_.reads().count());
}

bool Transactions::news_is_old() {
  return unless_error(checks_.test_unwritten(instant_.news(), instant_.date_of_news(), instant_.term())).ok();
}

bool Transactions::surroundings_are_old() {
  std::optional<Span> span = instant_.surroundings();
  if (!span) return false;
  const Result verdict = checks_.test_quickly({*span}, instant_.date_of_news(), instant_.term());
  verdict.ok() ? instant_.on_unwritten(*std::move(span)) : instant_.on_written(verdict.key);
  return verdict.ok();
}

Result Transactions::unless_error(Result verdict) const {
  return verdict.status == Status::conflict ? verdict : checked(std::move(verdict));
}

Result Transactions::verdict_on(Step step) {
  const bool is_at_floor = process_.has_reached_floor();
  if (step == Step::check)
    return unless_error(
        checks_.verdict_on(shared_.check_requests(is_at_floor, process_.restamp(), Transaction::Turn::kept)));
  std::vector<Command> requests = shared_.commit_requests(is_at_floor, process_.restamp());
  if (requests.empty()) return {};
  has_turn_ = false;
  return unless_error(process_.execute_all(std::move(requests)));
}

bool Transactions::succeeds(Step step) {
  for (int renewals = 0;; ++renewals) {
    const Result verdict = verdict_on(step);
    if (verdict.ok()) return true;
    if (!runs_.is_guarding() && renewals < kMostRenewals && renew_reads()) continue;
    on_conflict(verdict.key);
    return false;
  }
}

// A conflict would be an error, though it may have changed no answer. If each read gives the same now, in a
// turn, the try may as well have made them now.
bool Transactions::renew_reads() {
  if (!log_ || !log_->is_whole()) return false;
  client::ReadSet reads = shared_.reads();
  take_turn_for(reads);
  const bool agree = log_->all_agree([&](const Read& read) {
    Result answer = or_throw(process_.read(read));
    reads.add(read, answer);
    return answer;
  });
  if (agree || planted(Bug::renew_changed_reads)) {
    shared_.reads() = std::move(reads);
    instant_.on_read_again(shared_.reads().count());
  }
  return agree || planted(Bug::renew_changed_reads);
}

void Transactions::roll_back_by_command(long level, uintptr_t depth) {
  follow_engine();
  if (level < 0) level += std::ssize(levels_);
  if (level < 0 || level >= std::ssize(levels_)) return;  // The engine raises an error.
  if (level == 0 && is_called_in(depth)) return;          // If it agrees, catch_up() will see that.
  roll_back(level);
}

void Transactions::roll_back(size_t level) {
  if (level == 0) runs_.end_guard();  // As in end().
  undo(level);
  levels_.resize(level);
  if (level == 0) pause_time_limit();
  if (runs_.is_open()) {
    runs_.run().roll_back(level);
    return runs_.after_rollback();
  }
  if (level == 0) return end();
  shared_.roll_back(level - 1);
}

// Back to the TSTART that left that level.
void Transactions::undo(size_t level) {
  locks_.grants.clear();
  const std::vector<Key> dropped = locks_.holds.restore(levels_[level]);
  if (!process_.is_exiting() && !planted(Bug::keep_rolled_back_locks)) runs_.give_back(dropped);
}

void Transactions::end_try() {
  instant_.end_try();
  handlers_.begin_try();
  guessed_claim_.clear();
  grown_to_.clear();
  owes_check_ = false;
  if (log_) log_.emplace();
  end_long_turn();
  unseen_locks_.end_try();
}

void Transactions::end() {
  LARCH_CHECK(!runs_.is_open());
  levels_.clear();
  shared_ = {};
  claim_.reset();
  lost_.end_transaction();
  has_reached_commit_ = false;
  log_.reset();
  runs_.end_guard();  // Its output leaves before its locks go.
  end_try();
  leave_turn();
}

void Transactions::before_exit() {
  follow_engine();
  if (is_open()) roll_back(0);
}

// The engine would count a restart from its last try as the program's fault, or as its own.
void Transactions::allow_restart() {
  uint32_t& tries = process_.interpreter().tries();
  tries_ = tries = std::min(tries, kLastTry - 1);
}

Result Transactions::checked(Result result) const {
  if (result.status == Status::limit && result.flag)
    throw EngineError::too_large(process_.engine(), result.value.value_or(""));
  return or_throw(std::move(result));
}

Result Transactions::ask(const Read& read) {
  Result answer = process_.prefer_copy(read, process_.read(read));
  if (!answer.ok()) return answer;
  instant_.on_answer(read, answer);
  if (log_) log_->add(read, answer);
  return answer;
}

Result Transactions::read(const Read& read, bool may_begin_run) {
  if (is_awaited()) before_answer();
  if (!guessed_claim_.empty()) grow_turn(reach_of(read));
  Result result = is_awaited() ? shared_.read(read, std::bind_front(&Transactions::ask, this),
                                              std::bind_front(&Process::edge_of, &process_))
                               : runs_.read(read, may_begin_run);
  if (!result.ok()) or_throw(Result(result));
  if (is_awaited()) {
    check_reads();
  } else if (is_open()) {
    instant_.note(result.provenance.vintage);  // It may be tried again, with awaited calls.
  }
  return result;
}

// A run or a transaction would hear of a refusal only at its commit. So the servers are asked at once, with a
// write that can never apply.
void Transactions::check_right_to_write(const Key& key) {
  if (!process_.is_limited()) return;
  Atomic test{{{key, Test::has_value}, {key, Test::no_value}}, {Zkill{key}}};
  if (!process_.foresees_refusal(test)) return;
  if (Result result = process_.execute(std::move(test)); result.status != Status::condition_failed)
    or_throw(std::move(result));
}

Result Transactions::update(Update update) {
  check_right_to_write(key_of(update));
  if (!is_awaited()) return or_throw(runs_.update(std::move(update)));
  before_answer();
  if (!guessed_claim_.empty()) grow_turn(span_of(update));
  const bool reads = std::holds_alternative<Increment>(update);
  Result result = shared_.write(std::move(update), std::bind_front(&Transactions::ask, this));
  if (reads) check_reads();
  return checked(std::move(result));
}

void Transactions::update_all(std::vector<Update> updates) {
  const auto in_level_of = [&](auto& owner) {
    const size_t outer = owner.level();
    owner.begin_level();
    try {
      for (Update& each : updates) update(std::move(each));
    } catch (const Error&) {
      owner.roll_back(outer);
      throw;
    }
    owner.commit_level();
  };
  is_awaited() ? in_level_of(shared_) : in_level_of(runs_.run());
}

Result Transactions::lock(const std::vector<Key>& names, const LockWait& wait) {
  const Duration timeout = lock_time_left();
  const bool is_timed = timeout > 0s && timeout != Duration::max();
  // If it has waited for a berth, its timeout is running already.
  const bool was_in_run = runs_.is_open() && !runs_.is_berths_own_lock();
  const auto end_timeout = [this] {
    process_.cancel_lock_timer();
    process_.interpreter().out_of_time() = 1;
  };
  if (process_.foresees_refusal(Lock{names})) runs_.cut("call");
  if (const auto status = runs_.lock(names, timeout)) {
    if (status == Status::lock_timeout) end_timeout();
    return {status == Status::ok ? Status::ok : Status::lock_timeout};
  }
  // That run's commit took time, and the holder may have been waiting for it.
  if (is_timed && was_in_run && !planted(Bug::time_lock_from_checkpoint) && make_lock_again()) {
    restart_lock_timeout();
    return {Status::lock_timeout};
  }
  if (!is_open()) return runs_.lock_waits().wait(names, wait).value_or(Result{Status::lock_timeout});
  const Instant asked = BootClock::now();
  if (is_timed && lost_.has_waited_for(names)) end_timeout();
  Result result = unseen_locks_.lock(names, wait, /*may_lose=*/!log_ && !lost_.are_any(), [this] {
    if (runs_.owes_output()) runs_.end_guard();
  });
  shared_.reads().forget_brought();  // Those answers may be from the middle of the last holder's work.
  if (is_timed && !result.ok() && wait.has_timed_out()) lost_.on_lock_timeout(names);
  if (const Duration waited = BootClock::now() - asked; waited >= kLongWait) {
    lock_waits_ += waited;
    // The last holder has probably changed what this try read. To go on would only hold up the others.
    owes_check_ |= !shared_.reads().empty();
  }
  if (result.ok()) shared_.on_lock({.names = names, .timeout = timeout > 0s ? Timeout() : Timeout(0ms)});
  return result;
}

void Transactions::check_may_update() const {
  if (process_.interpreter().transaction_level() != levels_.size())
    throw Error(Status::invalid,
                "outside TSTART, a trigger on a local file can't change or lock Larch's nodes");
}

// The program may be waiting for somebody who needs a name that it has unlocked.
void Transactions::before_wait() { unseen_locks_.before_wait(); }

void Transactions::before_restart() {
  follow_engine();
  // If it can't be restarted, neither counter would move in the last try.
  if (is_open() && restarts_ == 0) allow_restart();
}

}  // namespace larch::gtm
