#include "client/session/session.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/loop/core.h"

namespace larch::client {
namespace {

// Cluster time may count up to one tick from before the renewal against the lease.
constexpr Duration kSureLease = shortened_for_drift(kSessionLease) - 250ms;
// No ping can name a session until its Open is answered, and a leader that is catching up on its log may
// take longer than a lease for that. A repeated Open renews it meanwhile.
constexpr Duration kOpenPeriod = 3s;
// A Cancel can pass its Lock inside the server, so it is repeated until the Lock is answered.
constexpr Duration kCancelPeriod = 100ms;
// Large replies share a budget on the servers, which an idle session must not hold on to.
constexpr Duration kConfirmDelay = 1s;
// So that a chain of callbacks that never waits can't starve other sessions.
constexpr size_t kMaxAnswersInTurn = 1024;
constexpr std::chrono::hours kLongestTimedWait{24 * 365};  // Keeps sums of times far from overflow.

template <class Request>
std::optional<Result> failed_check(const Request& request) {
  try {
    check(request);
    return std::nullopt;
  } catch (const Error& error) {
    return Result::failure(error.status(), error.what());
  }
}

Result expired() { return Result::failure(Status::expired, "the session's lease has expired"); }
Result closed() { return Result::failure(Status::expired, "the session is closed"); }
Result no_room() {
  return Result::failure(Status::limit,
                         fmt::format("a session may have {} calls unanswered", kMaxQueuedCalls));
}

}  // namespace

Session::Session(Core& core, SessionOptions options, uint64_t nonce, uint64_t secret)
    : core_(core),
      lasting_calls_(std::make_unique<SessionCalls>(*this, /*lasting=*/true)),
      options_(std::move(options)),
      nonce_(nonce),
      credentials_{.secret = secret} {
  if (options_.watch) {
    credentials_ = *options_.watch;
    phase_ = Phase::open;
  }
  const wire::Owner& owner = *options_.owner;
  if (std::max({owner.machine.size(), owner.user.size(), owner.program.size()}) > wire::kMaxOwnerText) {
    phase_ = Phase::expired;
    refusal_ = Result::failure(
        Status::limit, fmt::format("each name of an owner has at most {} bytes", wire::kMaxOwnerText));
  }
}

std::optional<Result> Session::refusal_of(const Work& work) {
  if (const auto* read = std::get_if<Read>(&work)) return failed_check(*read);
  const auto* command = std::get_if<Command>(&work);
  return command != nullptr ? refusal_of(*command) : std::nullopt;
}

std::optional<Result> Session::refusal_of(const Command& command) {
  if (std::holds_alternative<Batch>(command))
    return Result::failure(Status::invalid, "only the library makes batches");
  return failed_check(command);
}

void Session::check_process() const { core_.host_.check_process(); }

void Session::check_room(size_t calls) const {
  if (calls_.size() + calls > kMaxQueuedCalls) throw Error(Status::limit, no_room().value.value());
}

// An unlock must not be lost, and a lock must fail in its turn, so each has as much room again.
void Session::check_room_for(const Command& command) const {
  const bool is_urgent = frees_locks(command) || std::holds_alternative<Lock>(command);
  if (!is_urgent || calls_.size() >= 2 * kMaxQueuedCalls) check_room(1);
}

void Session::add(Work work, Callback done, Terms terms) {
  const auto* command = std::get_if<Command>(&work);
  if (!terms.stands_alone) command != nullptr ? check_room_for(*command) : check_room(1);
  just_warned_ = false;
  std::optional<Result> refusal = refusal_of(work);
  const bool is_lock = command != nullptr && std::holds_alternative<Lock>(*command);
  if (is_lock && calls_.size() >= kMaxQueuedCalls) refusal = no_room();

  Call& call = calls_.emplace_back(Call{std::move(work), std::move(done), std::move(refusal)});
  call.serial = ++last_serial_;
  call.stands_alone = terms.stands_alone;
  call.lasting = terms.lasting;
  if (terms.scope) join_scope(call, std::move(terms.scope));
  if (is_lock || call.is_unlock()) call.asker = {core_.thread(), std::move(terms.ticket)};
  if (is_lock) failed_locks_.before_lock(call.asker.thread);
  if (is_behind_failed_lock()) abort(call);
  core_.schedule(*this);
}

void Session::follow_up(larch::Call step, Place place, Callback done, bool lasting) {
  Work work = std::visit([](auto& held) { return Work(std::move(held)); }, step);
  if (place == Place::last || !open_place_)
    return add(std::move(work), std::move(done), {.stands_alone = true, .lasting = lasting});
  if (std::holds_alternative<Command>(work)) {
    // The reads that were answered along with the last one must not be of an earlier instant than this.
    for (Call& later : calls_) {
      if (!std::holds_alternative<Read>(later.work) || !later.result) break;
      if (later.result->ok()) later.result.reset();
    }
  }
  std::optional<Result> refusal = refusal_of(work);
  calls_.push_front({std::move(work), std::move(done), std::move(refusal)});
  calls_.front().serial = *std::exchange(open_place_, {});
  calls_.front().lasting = lasting;
  core_.schedule(*this);
}

std::optional<Result> Session::try_read(const Read& read) {
  if (!calls_.empty() || is_behind_failed_lock()) return std::nullopt;
  return read_copy(read);
}

std::optional<Result> Session::read_unguarded(const Read& read) const {
  const Instant until = idle_until_.load(std::memory_order_acquire);
  return until == Instant{} ? std::nullopt : core_.copies_.answer_until(until, read);
}

void Session::publish_idleness() {
  const bool idle = phase_ == Phase::open && calls_.empty() && failed_locks_.empty();
  idle_until_.store(idle ? sure_until_ : Instant{}, std::memory_order_release);
}

// Whatever puts a call ahead of a read, or shortens the lease, comes through here.
bool Session::mark_runnable() {
  publish_idleness();
  return !std::exchange(runnable_, true);
}

std::optional<Result> Session::read_copy(const Read& read) {
  const Instant now = core_.now();
  if (state_at(now) != SessionState::live) return std::nullopt;
  return core_.copies_.answer(now, read);
}

LogPoint Session::restamp(const Provenance& provenance) const {
  const Instant now = core_.now();
  return state_at(now) == SessionState::live ? core_.copies_.restamp(now, provenance) : LogPoint{};
}

void Session::abandon() {
  abandoning_ = true;
  end(Phase::closed, closed());
}

void Session::let_go() {
  let_go_ = true;
  // Nobody is left to use a lock that has no write behind it.
  for (size_t i = calls_.size(); i > orphans_; --i) {
    Call& call = calls_[i - 1];
    if (!call.result && (call.is_write() || call.holds_place_of_commit())) break;
    if (call.command<Lock>() != nullptr) cancel(call);
  }
  if (needs_close() && (!ended() || doomed_)) calls_.push_back({Command{CloseSession{}}});
  core_.schedule(*this);
}

void Session::release() {
  silence();
  released_ = true;
  let_go();
  if (!needs_close()) abandon();
}

// A session that never answered holds nothing. If it did open, its lease ends it.
bool Session::needs_close() const {
  const auto is_command = [](const Call& call) {
    return !call.result && (std::holds_alternative<Command>(call.work) || call.holds_place_of_commit());
  };
  return !options_.watch && (phase_ != Phase::opening || std::ranges::any_of(calls_, is_command));
}

SessionState Session::state() const { return state_at(core_.now()); }

SessionState Session::state_at(Instant now) const {
  if (phase_ == Phase::open) return now < sure_until_ ? SessionState::live : SessionState::in_doubt;
  if (phase_ == Phase::opening) return SessionState::opening;
  return phase_ == Phase::expired ? SessionState::expired : SessionState::closed;
}

bool Session::wants_renewal() const {
  return phase_ == Phase::open && !options_.watch && (silent_ || !options_.is_alive || options_.is_alive());
}

void Session::on_opened(Instant now, const wire::Opened& opened) {
  if (phase_ != Phase::opening || !open_in_flight_) return;
  open_in_flight_ = false;
  if (opened.status == Status::retry) {
    back_off(now);
  } else if (opened.status == Status::ok) {
    phase_ = Phase::open;
    credentials_.id = opened.session;
    cluster_ = core_.cluster_;
    sure_until_ = open_sent_ + kSureLease;
    backoff_.reset();
  } else {
    end(Phase::expired, Result::failure(opened.status, "the cluster refused to open the session"));
  }
  core_.schedule(*this);
}

void Session::on_reply(Instant now, wire::Reply&& reply) {
  if (reply.number <= confirmed_ || reply.number > last_number_ || abandoning_) return;
  Call& call = calls_[reply.number - confirmed_ - 1];
  if (call.result) return;
  call.in_flight = false;
  core_.schedule(*this);
  const Status status = reply.result.status;
  if (status == Status::retry) {
    window_ = std::max(window_ / 2, 1.0);
    back_off(now);
    return;
  }
  const bool caught_up = &call == &calls_.back();
  window_ = std::min<double>(window_ + (caught_up ? window_ : 1 / window_), wire::kRequestWindow);
  backoff_.reset();
  call.result = std::move(reply.result);
  call.refused_unheard = status == Status::unavailable && reply.number - confirmed_ <= orphans_;
  if (status == Status::expired || status == Status::unknown_session) end(Phase::expired, expired());
  if (call.command<CloseSession>() != nullptr) doomed_ = false;
  if (status != Status::ok && (call.scope == InScope::accepted || call.command<Batch>() != nullptr)) {
    doomed_ |= status != Status::expired && status != Status::unknown_session;
    end(Phase::expired,
        Result::failure(Status::expired, "the session ended when a deferred write or unlock failed: " +
                                             call.result->value.value_or(std::string(name_of(status)))));
  }
  if (status == Status::unknown_session && call.resent) {
    call.result =
        Result::failure(Status::outcome_unknown, "the session ended so long ago that it is forgotten");
  }
}

void Session::on_answers(Instant now, wire::Answers&& answers) {
  if (reads_in_flight_ == 0 || answers.tag != reads_tag_) return;
  const size_t asked = std::exchange(reads_in_flight_, 0);
  core_.schedule(*this);
  // An agent knows nothing of sessions, so once this one may have expired, the leader is asked instead.
  if (answers.cached && state_at(now) != SessionState::live) return;
  if (answers.status == Status::retry) {
    back_off(now);
  } else if (answers.status == Status::ok) {
    backoff_.reset();
    for (size_t i = 0; i < std::min(asked, answers.results.size()); ++i) {
      calls_[i].result = std::move(answers.results[i]);
      calls_[i].result->provenance.as_of = answers.as_of;
    }
  } else if (answers.status == Status::expired || answers.status == Status::unknown_session) {
    end(Phase::expired, expired());
  } else {
    calls_.front().result = Result::failure(answers.status, "the read was refused");
  }
}

void Session::on_renewed(Instant ping_sent) {
  sure_until_ = std::max(sure_until_, ping_sent + kSureLease);
  publish_idleness();
  if (reported_ == SessionState::in_doubt) core_.schedule(*this);
}

void Session::on_pause(Duration length) {
  sure_before_pause_ =
      std::max(sure_before_pause_, phase_ == Phase::opening ? open_sent_ + kSureLease : sure_until_);
  sure_until_ -= length;
  open_sent_ -= length;
  core_.schedule(*this);
}

void Session::on_ended() {
  // If it is closing, the reply to that tells how it ended.
  const bool closing =
      !calls_.empty() && calls_.front().number && calls_.front().command<CloseSession>() != nullptr;
  if (!closing) end(Phase::expired, expired());
}

void Session::on_lost() {
  open_in_flight_ = false;
  open_repeated_ = false;
  reads_in_flight_ = 0;
  resume_at_ = {};
  backoff_.reset();
  for (size_t i = 0; i < calls_.size() && calls_[i].number; ++i) calls_[i].in_flight = false;
  if (had_large_reply_) confirm_at_ = {};
  if (phase_ == Phase::opening || !calls_.empty() || had_large_reply_) core_.schedule(*this);
}

void Session::on_timer(Instant now) {
  if (timer_ > now) return;  // Overtaken by an earlier timer, which has set a later one.
  timer_ = kNever;
  core_.schedule(*this);
}

void Session::on_uncongested() {
  congested_ = false;
  core_.schedule(*this);
}

void Session::end(Phase phase, Result refusal) {
  if (!ended()) {
    phase_ = phase;
    refusal_ = std::move(refusal);
    reads_in_flight_ = 0;
  }
  core_.schedule(*this);
}

void Session::back_off(Instant now) {
  if (resume_at_ <= now) resume_at_ = now + backoff_.next(core_.random_);
}

void Session::run() {
  // Stays marked as runnable meanwhile, since calls that its callbacks make are sent below.
  if (abandoning_) drop_calls();
  if (tell_untold() || report_state() || deliver()) {
    runnable_ = false;
    core_.schedule(*this);
    // No call is sent or timed yet, as the next may be one that is answered here.
    if (!abandoning_) send_confirmation(core_.now());
    return;
  }
  Instant now = core_.now();
  const bool overdue = now >= give_up_time(now);
  if (overdue) {
    give_up();
    tell_untold();
    now = core_.now();
  }
  runnable_ = false;
  if (overdue || (abandoning_ && !calls_.empty()) || state_at(now) != reported_) core_.schedule(*this);
  if (!abandoning_) transmit(now);
  publish_idleness();
  set_timer(now);
}

bool Session::tell_untold() {
  while (!untold_.empty()) {
    Answer answer = std::move(untold_.front());
    untold_.pop_front();
    if (answer.failed_lock) failed_locks_.on_called_back(*answer.failed_lock);
    if (answer.done && !silent_) answer.done(std::move(answer.result));
    if (core_.turn_is_over()) return true;
  }
  return false;
}

bool Session::report_state() {
  const SessionState before = std::exchange(reported_, state());
  if (before == reported_ || !options_.on_state || silent_ || let_go_) return false;
  if (reported_ == SessionState::live) core_.expect_doubt(sure_until_);
  options_.on_state(reported_);
  return core_.turn_is_over();
}

bool Session::report_doubt(Instant now) {
  if (reported_ != SessionState::live || !options_.on_state || phase_ == Phase::closed) return false;
  if (now >= sure_until_) return report_state();
  core_.expect_doubt(sure_until_);
  return false;
}

bool Session::deliver() {
  for (size_t count = 0; count < kMaxAnswersInTurn; ++count) {
    if (answer_barriers()) return true;
    if (calls_.empty() || abandoning_) return false;
    const bool goes_again = calls_.front().refused_unheard && calls_.front().result && !ended();
    if (goes_again && !resend_refused_writes()) return false;
    if (!calls_.front().result) answer_locally(calls_.front());
    if (!calls_.front().result) return false;

    Call call = std::move(calls_.front());
    calls_.pop_front();
    waiting_since_ = kNever;
    if (call.number) confirmed_ = call.number;
    if (call.number && wire::is_large(*call.result)) {
      had_large_reply_ = true;
      confirm_at_ = std::min(confirm_at_, core_.now() + kConfirmDelay);
    }
    if (call.number && call.result->ok() && call.command<CloseSession>() != nullptr)
      end(Phase::closed, closed());
    on_scoped_call_ended(call, *call.result);
    const bool granted = call.number && call.command<Lock>() != nullptr && call.result->ok();
    if (granted)
      locks_.on_granted(*call.command<Lock>(), orphans_ > 0 ? nullptr : &*call.result, call.serial);
    const bool warns = granted && call.result->flag;
    if (orphans_ > 0) {
      --orphans_;
      undo_orphan(call);
      if (warns) {
        pass_on_warning();
        ++orphans_;
      }
      continue;
    }
    if (call.command<Lock>() != nullptr && call.result->ok()) note_warning(call);
    if (warns && (call.cancelling || silent_)) pass_on_warning();
    just_warned_ = warns && calls_.empty();
    if (call.command<Lock>() != nullptr && !call.result->ok()) {
      if (!call.failure_noted && !ended()) {
        note_failure(call);
        abort_from(calls_.begin());
      }
      failed_locks_.on_called_back(call.serial);
    }
    if (!std::holds_alternative<Command>(call.work)) open_place_ = call.serial;
    if (call.done && (call.lasting || !silent_)) call.done(std::move(*call.result));
    open_place_.reset();
    if (core_.turn_is_over()) break;
  }
  return true;
}

void Session::answer_locally(Call& call) {
  // What has a number may have applied before the end, and only the cluster knows.
  if (call.number) return;
  if (is_refused(call)) {
    call.result = refusal_;
  } else if (phase_ == Phase::open && std::holds_alternative<Turn>(call.work)) {
    call.result.emplace();
  } else if (call.behind_failure && !call.stands_alone && locks_.empty() && call.is_unlock()) {
    call.result = aborted();
  } else if (passes_count_limit(call)) {
    call.result = Result::failure(Status::limit, fmt::format("a lock's count is at most {}", kMaxLockCount));
  } else if (const auto* read = std::get_if<Read>(&call.work); read != nullptr && reads_in_flight_ == 0) {
    call.result = read_copy(*read);
  } else if (call.scope != InScope::accepted) {
    answer_if_covered(call);
  }
}

bool Session::passes_count_limit(const Call& call) const {
  const auto* lock = call.command<Lock>();
  return lock != nullptr && !call.number && locks_.would_pass_count_limit(*lock);
}

// Nothing is sent behind a lock call, so this is the next request.
void Session::pass_on_warning() {
  calls_.push_front({Command{PassOnWarning{}}});
  core_.schedule(*this);
}

// Gives back what was granted to a caller who has gone.
void Session::undo_orphan(const Call& call) {
  if (!call.result->ok()) return;
  const auto place = calls_.begin() + static_cast<ptrdiff_t>(last_number_ - confirmed_);
  if (const auto* lock = call.command<Lock>()) {
    calls_.insert(place, {Command{Unlock{lock->names, lock->mode}}});
    ++orphans_;
  } else if (call.command<OpenView>() != nullptr) {
    calls_.insert(place, {Command{CloseView{ViewId{call.result->number}}}});
    ++orphans_;
  }
}

Instant Session::give_up_time(Instant now) {
  if (!options_.give_up_after || (calls_.size() == orphans_ && (orphans_ == 0 || barriers_.empty())))
    return waiting_since_ = kNever;
  waiting_since_ = std::min(waiting_since_, now);
  Instant start = waiting_since_;
  const auto* lock = orphans_ == 0 && calls_.front().number ? calls_.front().command<Lock>() : nullptr;
  if (lock != nullptr && lock->timeout && *lock->timeout < kLongestTimedWait) {
    start += *lock->timeout;
  } else if (lock != nullptr) {
    // It may be waiting its turn for as long as the cluster is heard.
    start = std::max({start, sure_until_, sure_before_pause_});
  }
  return start + std::min<Duration>(*options_.give_up_after, kLongestTimedWait);
}

// Ends every unanswered call, so that none takes effect without the ones before it.
void Session::give_up() {
  if (released_) {
    abandon();
    return;
  }
  std::deque<Call> kept;
  for (size_t i = 0; i < calls_.size(); ++i) {
    Call& call = calls_[i];
    const bool is_lock = call.command<Lock>() != nullptr;
    const bool fails_as_lock = is_lock && i >= orphans_;
    if (fails_as_lock) note_failure(call);
    const bool keep =
        i < orphans_ || call.number || call.scope == InScope::accepted || (!call.result && gives_back(call));
    if (!keep) on_scoped_call_ended(call, call.result.value_or(given_up(false)));
    if (call.done || fails_as_lock) {
      const bool granted = is_lock || call.command<OpenView>() != nullptr;  // And so about to be undone.
      untold_.push_back({std::exchange(call.done, {}),
                         call.result && !granted ? *call.result : given_up(keep),
                         fails_as_lock ? std::optional(call.serial) : std::nullopt});
    }
    if (keep && is_lock) {
      call.cancelling = true;
      cancel_at_ = {};
    }
    if (keep) kept.push_back(std::move(call));
  }
  for (Barrier& barrier : std::exchange(barriers_, {})) {
    (barrier.scope ? *barrier.scope : missed_).on_barrier_given_up(barrier.after, missed_);
    untold_.push_back({std::move(barrier.done), given_up(true)});
  }
  calls_ = std::move(kept);
  orphans_ = calls_.size();
  reads_in_flight_ = 0;
  waiting_since_ = kNever;
}

Result Session::given_up(bool may_apply) const {
  const std::string cause = core_.trouble();
  if (may_apply)
    return Result::failure(Status::outcome_unknown, cause + "; the request may have applied, or may yet");
  return Result::failure(Status::unavailable, cause + "; the request did not apply");
}

void Session::drop_calls() {
  orphans_ = 0;
  for (Call& call : std::exchange(calls_, {})) {
    if (call.number && !call.result) {
      if (call.command<Lock>() != nullptr) core_.send(wire::Cancel{credentials_, call.number});
      call.result = Result::failure(Status::outcome_unknown, "the session was abandoned");
    }
    on_scoped_call_ended(call, call.result.value_or(refusal_));
    if (call.done) untold_.push_back({std::move(call.done), call.result.value_or(refusal_)});
  }
}

void Session::transmit(Instant now) {
  if (now < resume_at_) return;
  if (phase_ == Phase::opening) {
    send_open(now);
  } else if (!calls_.empty() && std::holds_alternative<Read>(calls_.front().work)) {
    send_reads(now);
  } else {
    send_requests(now);
  }
  send_confirmation(now);
}

void Session::send_open(Instant now) {
  if ((open_in_flight_ && now < repeat_open_at_) || !core_.can_send(*this)) return;
  open_repeated_ |= std::exchange(open_in_flight_, true);
  // An answer doesn't say which copy it is for, so the lease counts from the oldest that may be in flight.
  if (!open_repeated_) open_sent_ = now;
  repeat_open_at_ = now + kOpenPeriod;
  core_.send(wire::Open{.nonce = nonce_, .secret = credentials_.secret, .owner = *options_.owner});
  core_.expect_to_hear(now);
}

void Session::send_confirmation(Instant now) {
  if (now < confirm_at_ || !core_.can_send(*this)) return;
  confirm_at_ = kNever;
  core_.send(wire::confirmation(credentials_, confirmed_));
}

void Session::send_reads(Instant now) {
  if (reads_in_flight_ > 0 || calls_.front().result || ended() || !core_.can_send(*this)) return;
  wire::Reads batch{
      .session = credentials_, .tag = ++reads_tag_, .allow_cached = state_at(now) == SessionState::live};
  for (const Call& call : calls_) {
    const auto* read = std::get_if<Read>(&call.work);
    if (read == nullptr || call.result || batch.reads.size() == wire::kMaxReadsInMessage) break;
    batch.reads.push_back(*read);
  }
  reads_in_flight_ = batch.reads.size();
  core_.send(std::move(batch));
}

void Session::send_requests(Instant now) {
  restore_warnings_before_close();
  const size_t window = std::min(orphans_ > 0 ? orphans_ : calls_.size(), static_cast<size_t>(window_));
  for (size_t i = 0; i < window; ++i) {
    Call& call = calls_[i];
    const bool is_close = call.command<CloseSession>() != nullptr;
    if (!call.number && (!std::holds_alternative<Command>(call.work) || call.result || is_refused(call)))
      return;
    if (i > 0 && (is_close || (call.behind_failure && !call.number))) return;
    if (passes_count_limit(call)) return;  // It fails in its turn.
    // A write whose caller has gone may be refused, and must then still come first.
    if (orphans_ > 0 && !call.number && i > 0 && calls_[i - 1].command<PassOnWarning>() == nullptr) return;
    if (call.scope == InScope::accepted && !call.number && i + 1 == calls_.size() && now < hold_until_)
      return;
    if (!call.result && !call.in_flight) {
      if (!core_.can_send(*this)) return;
      send_request(call);
      if (call.cancelling) cancel_at_ = now;
    }
    if (call.cancelling && !call.result && now >= cancel_at_) {
      core_.send(wire::Cancel{credentials_, call.number});
      cancel_at_ = now + kCancelPeriod;
    }
    if (is_close || call.command<Lock>() != nullptr || call.command<RestoreWarning>() != nullptr) return;
  }
}

void Session::send_request(Call& call) {
  settle(call);
  call.resent = static_cast<bool>(call.number);
  if (!call.number) call.number = ++last_number_;
  call.in_flight = true;
  confirm_at_ = kNever;
  // The command is lent to the message, to save a copy.
  auto& command = std::get<Command>(call.work);
  wire::Message message = wire::Request{{}, credentials_, call.number, confirmed_, std::move(command)};
  core_.send(message);
  command = std::move(std::get<wire::Request>(message).command);
}

void Session::set_timer(Instant now) {
  Instant when = give_up_time(now);
  for (const Instant due :
       {resume_at_, cancel_at_, confirm_at_, batches_ > 0 ? hold_until_ : kNever,
        phase_ == Phase::open ? sure_until_ : kNever, phase_ == Phase::opening ? repeat_open_at_ : kNever}) {
    if (due > now) when = std::min(when, due);
  }
  if (when >= timer_) return;
  timer_ = when;
  core_.set_timer(*this, when);
}

}  // namespace larch::client
