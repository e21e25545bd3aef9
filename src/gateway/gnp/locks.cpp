#include "gateway/gnp/locks.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace larch::gnp {
namespace {

using gateway::Activity;

// GT.M hangs if a grant and the reply to its cancel reach it in one read.
constexpr Duration kPauseAfterCrossing = 25ms;
// GT.M raises BADSRVRNETMSG if one region's grant of a LOCK comes after another region's refusal.
constexpr Duration kRefusalDelay = 25ms;
// GT.M raises BADSRVRNETMSG if a reply lands just as its timer fires. The timeout is never sent, but nearly
// all are whole seconds, so no wait is answered this close to one.
constexpr Duration kTimerMargin = 30ms;
// For the same reason no wait is answered while its process is stopped, or just after: its timer fires as it
// wakes.
constexpr Duration kLookAgainIfStopped = 100ms;
// No pause is long enough for a process that is kept from its core, so replies also wait until it sleeps.
// But not for ever: the process that is seen may be a stranger with the same id.
constexpr Duration kLookAgainIfBusy = 1ms;
constexpr Duration kBusyPatience = 5s;

Instant clear_of_timer(Instant started, Instant now) {
  const auto second = std::chrono::round<std::chrono::seconds>(now - started);
  const bool near = second > 0s && std::chrono::abs(now - started - second) < kTimerMargin;
  return near ? started + second + kTimerMargin : now;
}

Result ended_by_stray_timer() {
  return Result::failure(Status::cancelled,
                         "the wait may have been ended by the timer of an earlier LOCK that failed");
}

}  // namespace

Locks::Locks(gateway::Peer& peer, AsyncSession& session, Finish finish)
    : peer_(peer), session_(session), finish_(std::move(finish)) {}

void Locks::handle(LockRequest request) {
  attempt_.reset();
  add_part(request.names);
  if (request.kind == LockRequest::Kind::more_follow) return finish_({});
  if (const auto fault = fault_of_list()) return refuse_list(*fault);
  request.names = std::exchange(parts_, {});
  attempt_ = Attempt{.request = std::move(request), .started = peer_.now()};
  try_now();
}

// Only enough of an overlong list is kept to know that it must be refused.
void Locks::add_part(const std::vector<LockName>& names) {
  // A frame of 256 names comes with the length of the frame before, and so ends with what is left of that.
  has_stale_part_ |= names.size() > 256 && !parts_.empty() && names.back().key == parts_.back().key;
  if (parts_.size() <= kMaxLockNames) parts_.insert(parts_.end(), names.begin(), names.end());
}

std::optional<Result> Locks::fault_of_list() const {
  if (parts_.size() > kMaxLockNames)
    return Result::failure(Status::limit, fmt::format("one LOCK takes at most {} names", kMaxLockNames));
  if (has_stale_part_)
    return Result::failure(Status::invalid, "GT.M has garbled this list of locks; split it");
  return std::nullopt;
}

void Locks::refuse_list(const Result& fault) {
  settle();
  finish_(error_reply(fault));
}

// Told `blocked` here, GT.M trips over its own next two messages and drops all its locks. So this waits;
// but not for ever, since GT.M ignores its timer meanwhile and keeps the LOCK's local names.
void Locks::handle(ResumeLock /*request*/) {
  if (!attempt_) return finish_(error_reply(Result::failure(Status::invalid, "there is no LOCK to resume")));
  attempt_->longest_wait = kDeadlockPatience;
  wait();
}

// The first reply can't wait: the client's timer doesn't end it, and its locks in other regions stay held.
// Nor can it be `refused` unless the timeout is 0, or an untimed LOCK would run on without the lock.
void Locks::try_now() {
  acquire(0ms, [this](const Result& result) {
    if (result.ok()) return finish_(lock_reply(LockReply::granted));
    if (result.status != Status::lock_timeout && result.status != Status::deadlock) {
      return finish_(error_reply(result));
    }
    if (attempt_->request.kind != LockRequest::Kind::immediate)
      return finish_(lock_reply(LockReply::blocked));
    finish_at(peer_.now() + (peer_.process().sessions.size() > 1 ? kRefusalDelay : 0ms),
              lock_reply(LockReply::refused));
  });
}

void Locks::acquire(std::optional<std::chrono::milliseconds> timeout, Callback done) {
  auto record = [this, done = std::move(done)](Result result) {
    const LockRequest& request = attempt_->request;
    if (result.ok() && !attempt_->grant) attempt_->grant = holds_.grant(request.claim, request.names);
    done(std::move(result));
  };
  std::vector<Key> lacking = holds_.lacking(attempt_->request.names);
  if (!lacking.empty()) {
    session_.execute(Lock{.names = std::move(lacking), .timeout = timeout}, std::move(record));
  } else if (session_.state() == SessionState::live) {
    record({});
  } else {
    // The names are held only if the session still is, and any read finds that out.
    session_.read(Get{Key::of("%")}, std::move(record));
  }
}

void Locks::handle(AwaitLock /*request*/) {
  if (!attempt_) return finish_({});  // Its cancel overtook it.
  // A client whose timer ran out before it was told to wait asks to wait all the same, and then cancels.
  if (peer_.now() - attempt_->started >= 1s) return wait_from(peer_.now() + kTimerMargin);
  wait();
}

void Locks::wait_from(Instant time) {
  wait_ = Wait::on_timer;
  peer_.at(time, [this] {
    if (wait_ == Wait::on_timer) wait();
  });
}

void Locks::wait() {
  wait_ = Wait::in_cluster;
  if (peer_.process().expired) return on_wait_ended(expiry());
  acquire(attempt_->longest_wait, [this](const Result& result) { on_wait_ended(result); });
}

void Locks::on_wait_ended(const Result& result) {
  if (std::exchange(wait_, Wait::on_timer) == Wait::interrupted) return drop_wait();
  const Instant now = peer_.now();
  if (result.status == Status::deadlock) {
    attempt_->deadlocked_since = attempt_->deadlocked_since.value_or(now);
    if (now - *attempt_->deadlocked_since < kDeadlockPatience) return wait_from(now + kDeadlockRetry);
  }
  end_wait_at(now, result);
}

void Locks::end_wait_at(Instant time, Result result) {
  when_client_can_read(time, [this, result = std::move(result)](Activity activity) {
    if (activity == Activity::stopped) return wait_again_once_awake();
    if (result.ok() && peer_.process().expired) return wait();
    wait_ = Wait::none;
    attempt_->answer_to_wait = result.ok() ? Answer::grant : Answer::error;
    finish_(result.ok() ? lock_reply(LockReply::granted) : error_reply(result));
  });
}

// Or is found stopped. The task is dropped if the wait is.
void Locks::when_client_can_read(Instant time, std::function<void(Activity)> task) {
  time = clear_of_timer(attempt_->started, time);
  unless_busy(time, time + kBusyPatience, [this, task = std::move(task)](Activity activity) {
    if (wait_ != Wait::on_timer) return;
    const Instant now = peer_.now();
    if (clear_of_timer(attempt_->started, now) > now) return when_client_can_read(now, task);
    task(activity);
  });
}

// The answer isn't kept, since the lease may end meanwhile, and a grant with it.
void Locks::wait_again_once_awake() {
  peer_.at(peer_.now() + kLookAgainIfStopped, [this, was_stopped = peer_.activity() == Activity::stopped] {
    if (wait_ == Wait::on_timer) was_stopped ? wait_again_once_awake() : wait();
  });
}

void Locks::interrupt() {
  if (wait_ == Wait::in_cluster) {
    wait_ = Wait::interrupted;
    session_.cancel_lock();
  } else if (wait_ == Wait::on_timer) {
    drop_wait();
  }
}

void Locks::drop_wait() {
  wait_ = Wait::none;
  finish_({});
}

// A grant that crossed the cancel has been ignored by the client, so it is taken back. An error that crossed
// it is read as its reply, and one more would be read as the reply to the next request.
void Locks::handle(CancelLock request) {
  const bool latest = attempt_ && attempt_->request.serial == request.serial;
  const Answer crossed = latest ? attempt_->answer_to_wait : Answer::none;
  // A cancel means that the one timer for locks has rung. If that was an earlier LOCK's, only an error keeps
  // this one from going on as if it were granted.
  const bool may_be_stray = latest && attempt_->request.kind == LockRequest::Kind::may_wait &&
                            std::exchange(peer_.process().may_have_stray_timer, false);
  std::vector<Key> names = latest ? undo_grant() : std::vector<Key>();
  settle();
  if (crossed == Answer::error && request.urgent) return unlock(std::move(names), "", finish_);
  std::string reply = lock_reply(LockReply::released);
  if (may_be_stray) reply = error_reply(ended_by_stray_timer());
  if (peer_.process().expired) reply = error_reply(expiry());
  if (crossed == Answer::none || (crossed == Answer::suspended && !request.urgent))
    return unlock(std::move(names), std::move(reply), finish_);
  unlock(std::move(names), std::move(reply),
         [this, time = peer_.now() + kPauseAfterCrossing](std::string last) {
           finish_once_grant_is_read(time, std::move(last));
         });
}

// The client's timer runs meanwhile, so this is a wait too, and a cancel can end it or cross its reply.
void Locks::handle(SuspendLock /*request*/) {
  if (!attempt_) return finish_(lock_reply(LockReply::suspended));
  attempt_->answer_to_wait = Answer::none;
  wait_ = Wait::in_cluster;
  unlock(undo_grant(), lock_reply(LockReply::suspended), [this](std::string reply) {
    if (std::exchange(wait_, Wait::on_timer) == Wait::interrupted) return drop_wait();
    end_suspending_at(peer_.now(), std::move(reply));
  });
}

void Locks::end_suspending_at(Instant time, std::string reply) {
  when_client_can_read(time, [this, reply = std::move(reply)](Activity activity) {
    if (activity == Activity::stopped) return end_suspending_at(peer_.now() + kLookAgainIfStopped, reply);
    wait_ = Wait::none;
    attempt_->answer_to_wait = reply == lock_reply(LockReply::suspended) ? Answer::suspended : Answer::error;
    finish_(reply);
  });
}

void Locks::handle(const Release& request) {
  add_part(request.names);
  if (const auto fault = fault_of_list()) return refuse_list(*fault);
  std::vector<Key> names = holds_.release(request.claim, parts_);
  settle();
  unlock(std::move(names), lock_reply(LockReply::released), finish_);
}

void Locks::handle(ReleaseAll request) {
  // GT.M has lost another connection. The program didn't ask for this.
  if (!request.answered && holds_any()) peer_.process().expired = true;
  settle();
  unlock(holds_.release_all(request.claim), request.answered ? lock_reply(LockReply::released) : "", finish_);
}

void Locks::settle() {
  attempt_.reset();
  drop_parts();
}

std::vector<Key> Locks::undo_grant() {
  if (!attempt_ || !attempt_->grant) return {};
  return holds_.undo(*std::exchange(attempt_->grant, std::nullopt));
}

void Locks::unlock(std::vector<Key> names, std::string reply, const Finish& finish) {
  if (names.empty()) return finish(std::move(reply));
  const auto part = names.end() - static_cast<ptrdiff_t>(std::min(names.size(), kMaxLockNames));
  Unlock command{.names = {std::make_move_iterator(part), std::make_move_iterator(names.end())}};
  names.erase(part, names.end());
  session_.execute(std::move(command),
                   [this, names = std::move(names), reply = std::move(reply), finish](const Result& result) {
                     if (result.ok()) return unlock(names, reply, finish);
                     finish(reply.empty() ? reply : error_reply(result));
                   });
}

void Locks::finish_at(Instant time, std::string reply) {
  if (time <= peer_.now()) return finish_(std::move(reply));
  peer_.at(time, [this, reply = std::move(reply)] { finish_(reply); });
}

void Locks::finish_once_grant_is_read(Instant time, std::string reply) {
  unless_busy(time, time + kBusyPatience, [this, reply = std::move(reply)](Activity activity) {
    if (activity == Activity::stopped)
      return finish_once_grant_is_read(peer_.now() + kLookAgainIfStopped, reply);
    finish_(reply);
  });
}

void Locks::unless_busy(Instant time, Instant patient_until, std::function<void(Activity)> task) {
  auto look = [this, patient_until, task = std::move(task)] {
    const Activity activity = peer_.activity();
    if (activity != Activity::busy || peer_.now() >= patient_until) return task(activity);
    unless_busy(peer_.now() + kLookAgainIfBusy, patient_until, task);
  };
  if (time <= peer_.now()) return look();
  peer_.at(time, std::move(look));
}

}  // namespace larch::gnp
