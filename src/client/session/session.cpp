#include "client/session/session.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "client/loop/core.h"

namespace larch::client {
namespace {

// Large replies share a budget on the servers, which an idle session must not hold on to.
constexpr Duration kConfirmDelay = 1s;
// So that a chain of callbacks that never waits can't starve other sessions.
constexpr size_t kMaxAnswersInTurn = 1024;

template <class Request>
std::optional<Result> failed_check(const Request& request) {
  try {
    check(request);
    return std::nullopt;
  } catch (const Error& error) {
    return Result::failure(error.status(), error.what());
  }
}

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
      credentials_{.secret = secret},
      trail_(core.charts_, core.host_.now(), core.host_.wills()) {
  if (options_.watch) {
    credentials_ = *options_.watch;
    phase_ = Phase::open;
    trail_.on_opened(id(), *options_.owner);
  }
  const wire::Owner& owner = *options_.owner;
  // It goes as any later one does, since a repeated Open would not change it.
  set_label(std::exchange(options_.owner->label.value, {}));
  if (std::max({owner.machine.size(), owner.user.size(), owner.program.size()}) > wire::kMaxOwnerText) {
    phase_ = Phase::expired;
    refusal_ = Result::failure(
        Status::limit, fmt::format("each name of an owner has at most {} bytes", wire::kMaxOwnerText));
  }
}

Result Session::expired() { return Result::failure(Status::expired, "the session's lease has expired"); }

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
  if (is_lock) ++undecided_locks_;
  leave_line();

  Call call{std::move(work), std::move(done), std::move(refusal)};
  begin_wait();
  last_awaited_ = call.serial = ++last_serial_;
  call.stands_alone = terms.stands_alone;
  call.lasting = terms.lasting;
  call.holder = caller();
  LARCH_CHECK(!terms.floor || call.is_read());
  if (terms.floor) call.floor = std::make_shared<const Floor>(*terms.floor);
  if (call.is_write()) ++writes_made_;
  call.ticket = std::move(terms.ticket);
  if (terms.scope) join_scope(call, std::move(terms.scope));
  if (terms.refusal) call.result = std::move(terms.refusal);
  line_.on_made(call);
  enqueue(std::move(call));
}

void Session::enqueue(Call call) {
  Call& last = calls_.emplace_back(std::move(call));
  if (!ended() && failed_locks_.aborts(last)) abort(last);
  core_.schedule(*this);
}

void Session::follow_up(Work work, Place place, Callback done, bool lasting) {
  if (place == Place::last || !open_place_) {
    const uint64_t awaited = last_awaited_;
    add(std::move(work), std::move(done), {.stands_alone = true, .lasting = lasting});
    last_awaited_ = awaited;
    return;
  }
  std::optional<Result> refusal = refusal_of(work);
  keep_place(std::move(work), std::move(refusal), std::move(done), lasting);
}

void Session::keep_place(Work work, std::optional<Result> refusal, Callback done, bool lasting) {
  LARCH_CHECK(open_place_.has_value());
  Call call{std::move(work), std::move(done), std::move(refusal), open_place_->serial, open_place_->ticket};
  call.stands_alone = true;
  call.lasting = lasting;
  call.holder = caller().id ? caller() : open_place_->holder;
  if (call.is_write()) ++writes_made_;
  if (open_place_->is_given_up) return give_up_in_place(std::move(call));
  LARCH_CHECK(last_number_ == confirmed_ && reads_in_flight_ == 0);
  const auto position = calls_.begin() + open_place_->steps++;
  if (call.is_command()) ask_again_from(position);
  call.awaited_in = open_place_->scope;
  if (call.awaited_in) call.scope = InScope::awaited;
  calls_.insert(position, std::move(call));
  core_.schedule(*this);
}

// The reads that were answered along with the last one must not be of an earlier instant than what is ahead.
void Session::ask_again_from(std::deque<Call>::iterator later) {
  for (; later != calls_.end() && later->is_read() && later->result; ++later) {
    if (later->result->ok()) later->result.reset();
  }
}

std::optional<Result> Session::try_read(const Read& read, const Floor* floor) {
  if (!calls_.empty() || failed_locks_.remain() || is_caller_in_line()) return std::nullopt;
  return read_copy(read, floor);
}

std::optional<Result> Session::read_unguarded(const Read& read, const Floor* floor) const {
  const Instant until = idle_until_.load(std::memory_order_acquire);
  std::optional<Result> result =
      until == Instant{} ? std::nullopt : core_.copies_.answer_until(until, read, floor);
  if (result) meter_.on_read(read);
  if (result) trail_.on_read(read, *result);
  return result;
}

LogPoint Session::restamp_unguarded(const Provenance& provenance) const {
  return core_.copies_.restamp_until(idle_until_.load(std::memory_order_acquire), provenance);
}

void Session::publish_idleness() {
  const bool idle = phase_ == Phase::open && calls_.empty() && line_.empty() && !failed_locks_.remain() &&
                    !failed_locks_.any_put_by();
  idle_until_.store(idle ? lease_.sure_until() : Instant{}, std::memory_order_release);
}

// Whatever puts a call ahead of a read, or shortens the lease, comes through here.
bool Session::mark_runnable() {
  publish_idleness();
  return !std::exchange(runnable_, true);
}

std::optional<Result> Session::read_copy(const Read& read, const Floor* floor, const std::string* label) {
  const Instant now = core_.now();
  std::optional<Result> result =
      state_at(now) == SessionState::live ? core_.copies_.answer(now, read, floor) : std::nullopt;
  if (result) meter_.on_read(read);
  if (result) trail_.on_read(read, *result, label);
  return result;
}

LogPoint Session::restamp(const Provenance& provenance) const {
  const Instant now = core_.now();
  return state_at(now) == SessionState::live ? core_.copies_.restamp(now, provenance) : LogPoint{};
}

Vintage Session::newest_vintage() const { return core_.copies_.newest_vintage(); }

void Session::peek_at_answers(absl::FunctionRef<bool(const Read&, const Result&)> visit) const {
  for (const Call& call : calls_) {
    const auto* read = std::get_if<Read>(&call.work);
    if (read == nullptr || !call.result || !call.result->ok() || !visit(*read, *call.result)) return;
  }
}

Key Session::edge_of(const Query& query) const {
  const Key* edge = core_.rights_ ? core_.rights_->fence_of(query) : nullptr;
  return edge != nullptr ? *edge : Key();
}

void Session::abandon() {
  abandoning_ = true;
  end(Phase::closed, closed());
}

void Session::let_go() {
  let_go_ = true;
  // Nobody is left to use a lock that has no write behind it.
  for (size_t i = calls_.size(); i > 0; --i) {
    Call& call = calls_[i - 1];
    if (call.is_orphan || (!call.result && (call.is_write() || call.holds_place_of_commit()))) break;
    if (call.is<Lock>()) cancel(call);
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
    return !call.result && (call.is_command() || call.holds_place_of_commit());
  };
  return !options_.watch && (phase_ != Phase::opening || std::ranges::any_of(calls_, is_command));
}

SessionState Session::state() const { return state_at(core_.now()); }

SessionState Session::state_at(Instant now) const {
  if (phase_ == Phase::open) return now < lease_.sure_until() ? SessionState::live : SessionState::in_doubt;
  if (phase_ == Phase::opening) return SessionState::opening;
  return phase_ == Phase::expired ? SessionState::expired : SessionState::closed;
}

bool Session::wants_renewal() const {
  return phase_ == Phase::open && !options_.watch && (silent_ || !options_.is_alive || options_.is_alive());
}

void Session::on_renewed(Instant ping_sent) {
  lease_.on_renewed(ping_sent);
  publish_idleness();
  if (reported_ == SessionState::in_doubt) core_.schedule(*this);
}

void Session::on_pause(Duration length) {
  lease_.on_pause(length, phase_ == Phase::opening);
  trail_.on_pause(length);
  core_.schedule(*this);
}

void Session::on_ended() {
  // If it is closing, the reply to that tells how it ended.
  const bool closing = !calls_.empty() && calls_.front().number && calls_.front().is<CloseSession>();
  if (!closing) end(Phase::expired, expired());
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

void Session::run() {
  // Stays marked as runnable meanwhile, since calls that its callbacks make are sent below.
  if (ended()) move_line(core_.now());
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
  if (!abandoning_ && untold_.empty()) transmit(now);  // Those may yet put steps in their places.
  move_line(now);
  publish_idleness();
  set_timer(now);
  check_invariants();
}

// Each takes a constant time, since the queue may be long.
void Session::check_invariants() const {
  if (abandoning_) return;
  const size_t numbered = last_number_ - confirmed_;
  LARCH_CHECK(numbered <= wire::kRequestWindow && numbered <= calls_.size());
  LARCH_CHECK(numbered == 0 ||
              (calls_.front().number == confirmed_ + 1 && calls_[numbered - 1].number == last_number_));
  LARCH_CHECK(numbered == calls_.size() || !calls_[numbered].number);
  LARCH_CHECK(reads_in_flight_ == 0 || (numbered == 0 && reads_in_flight_ <= calls_.size()));
  LARCH_CHECK(calls_.empty() || !calls_.back().is_orphan || has_orphans());
  LARCH_CHECK(batches_ <= calls_.size() && (batches_ > 0 || unacknowledged_.bytes == 0));
  LARCH_CHECK(phase_ != Phase::opening || !last_number_);
}

bool Session::tell_untold() {
  while (!untold_.empty()) {
    Answer answer = std::move(untold_.front());
    untold_.pop_front();
    if (answer.failed_lock) failed_locks_.on_called_back(*answer.failed_lock);
    if (answer.place) open_place_ = {.serial = *answer.place, .is_given_up = true};
    if (answer.done && !silent_) answer.done(std::move(answer.result));
    open_place_.reset();
    if (core_.turn_is_over()) return true;
  }
  return false;
}

bool Session::report_state() {
  const SessionState before = std::exchange(reported_, state());
  if (before == reported_ || !options_.on_state || silent_ || let_go_) return false;
  if (reported_ == SessionState::live) core_.expect_doubt(lease_.sure_until());
  options_.on_state(reported_);
  return core_.turn_is_over();
}

bool Session::report_doubt(Instant now) {
  if (reported_ != SessionState::live || !options_.on_state || phase_ == Phase::closed) return false;
  if (now >= lease_.sure_until()) return report_state();
  core_.expect_doubt(lease_.sure_until());
  return false;
}

bool Session::deliver() {
  for (size_t count = 0; count < kMaxAnswersInTurn; ++count) {
    if (answer_barriers()) return true;
    if (calls_.empty() || abandoning_) return false;
    if (goes_again(calls_.front()) && !resend_refused_writes()) return false;
    if (step_aside()) continue;
    if (!calls_.front().result && !ended() && meets_anothers(calls_.front())) spare_anothers();
    if (!calls_.front().result) answer_locally(calls_.front());
    if (!calls_.front().result) return false;

    Call call = take_front();
    note_parts(call);
    if (call.is_orphan || call.is_dropped) undo_grant(call);
    just_warned_ = false;
    if (call.number && call.is<Lock>() && call.result->ok() && call.result->flag) note_warning(call);
    if (call.is_orphan) continue;
    if (call.is<Lock>()) --undecided_locks_;
    if (!call.result->ok() && call.is_lock_call()) {
      if (!ended()) on_lock_failed(call, calls_.begin());
      failed_locks_.on_called_back(call.serial);
    }
    if (call.is<Lock>()) line_.on_ended(call);
    if (!call.is_command()) open_place_ = {call.serial, call.ticket, call.awaited_in, call.holder};
    if (call.done && (call.lasting || !silent_)) call.done(std::move(*call.result));
    open_place_.reset();
    if (core_.turn_is_over()) break;
  }
  return true;
}

QueuedCall Session::take_out_front() {
  Call call = std::move(calls_.front());
  calls_.pop_front();
  waiting_since_ = kNever;
  return call;
}

// Takes out a call that has its result, and does what that means for the session.
QueuedCall Session::take_front() {
  Call call = take_out_front();
  const Result& result = call.result.value();
  on_scoped_call_ended(call, result);
  if (!call.number) return call;
  LARCH_CHECK(call.number == confirmed_ + 1);
  confirmed_ = call.number;
  if (wire::is_large(result)) {
    had_large_reply_ = true;
    confirm_at_ = std::min(confirm_at_, core_.now() + kConfirmDelay);
  }
  if (!result.ok()) return call;
  if (call.is<CloseSession>()) {
    will_.settle();
    end(Phase::closed, closed());
  }
  if (const auto* lock = call.command<Lock>();
      lock != nullptr && !(lock->is_berth.value && grants_berth(result))) {
    LARCH_CHECK(!locks_.has_rival(*lock, call.holder.id));
    locks_.on_granted(*lock, result, call.serial, call.is_orphan, call.holder);
    // Its caller may never see the grant.
    call.cancelling ? refusals_.on_failed(*lock, call.holder.id)
                    : refusals_.on_granted(call.holder.id, locks_);
  }
  if (call.lock_steps.empty()) return call;
  locks_.on_committed(call.lock_steps, Fence{result.number}, call.is_orphan, call.holder);
  line_.on_any_freed();
  return call;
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
  } else if (is_held_by_another(call) || starves_waiter(call)) {
    call.result = refusal_to_wait(call);
  } else if (const auto* read = std::get_if<Read>(&call.work); read != nullptr && reads_in_flight_ == 0) {
    call.result = read_copy(*read, call.floor.get(), &labels_.of(call.serial));
  } else if (call.scope != InScope::accepted) {
    answer_if_covered(call);
  }
}

bool Session::passes_count_limit(const Call& call) const {
  const auto* lock = call.command<Lock>();
  return lock != nullptr && !call.number && locks_.would_pass_count_limit(*lock);
}

void Session::set_timer(Instant now) {
  Instant when = give_up_time(now);
  for (const Instant due :
       {resume_at_, cancel_at_, confirm_at_, keep_turn_at_, line_.first_end(),
        batches_ > 0 ? hold_until_ : kNever, phase_ == Phase::open ? lease_.sure_until() : kNever,
        phase_ == Phase::opening ? lease_.open_due() : kNever}) {
    if (due > now) when = std::min(when, due);
  }
  if (when >= timer_) return;
  timer_ = when;
  core_.set_timer(*this, when);
}

}  // namespace larch::client
