#include "agent/gnp/locks.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace larch::gnp {
namespace {

// GT.M raises BADSRVRNETMSG if one region's grant of a LOCK comes after another region's refusal.
constexpr Duration kRefusalDelay = 25ms;
// GT.M raises BADSRVRNETMSG if a reply lands just as its timer fires. The timeout is never sent, but nearly
// all are whole seconds, so no wait is answered this close to one.
constexpr Duration kTimerMargin = 30ms;
// For the same reason no wait is answered while its process is stopped, or just after: its timer fires as it
// wakes.
constexpr Duration kLookAgainIfStopped = 100ms;
// In GT.M a cycle of timed LOCKs ends with a timeout, which programs expect, and not with an error, which
// they don't. So a wait in a cycle is tried again, and fails only once it has outlasted the usual timeouts.
constexpr auto kDeadlockPatience = 10s;
constexpr Duration kDeadlockRetry = 50ms;

Instant clear_of_timer(Instant started, Instant now) {
  const auto second = std::chrono::round<std::chrono::seconds>(now - started);
  const bool near = second > 0s && std::chrono::abs(now - started - second) < kTimerMargin;
  return near ? started + second + kTimerMargin : now;
}

}  // namespace

Locks::Locks(gateway::Peer& peer, AsyncSession& session, Finish finish)
    : peer_(peer), session_(session), finish_(std::move(finish)) {}

void Locks::handle(LockRequest request) {
  peer_.note_locking();
  attempt_.reset();
  add_part(request.names);
  if (request.kind == LockRequest::Kind::more_follow) return finish_({});
  if (parts_.size() > kMaxLockNames) return refuse_long_list();
  request.names = std::exchange(parts_, {});
  attempt_ = Attempt{.request = std::move(request), .started = peer_.now()};
  try_now();
}

// Only enough of an overlong list is kept to know that it must be refused.
void Locks::add_part(const std::vector<LockName>& names) {
  if (parts_.size() <= kMaxLockNames) parts_.insert(parts_.end(), names.begin(), names.end());
}

void Locks::refuse_long_list() {
  settle();
  finish_(error_reply(
      Result::failure(Status::limit, fmt::format("one LOCK takes at most {} names", kMaxLockNames))));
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
  wait();
}

void Locks::wait() {
  wait_ = Wait::in_cluster;
  acquire(attempt_->longest_wait, [this](const Result& result) { on_wait_ended(result); });
}

void Locks::on_wait_ended(const Result& result) {
  if (std::exchange(wait_, Wait::on_timer) == Wait::interrupted) return drop_wait();
  const Instant now = peer_.now();
  if (result.status == Status::deadlock) {
    attempt_->deadlocked_since = attempt_->deadlocked_since.value_or(now);
    if (now - *attempt_->deadlocked_since < kDeadlockPatience) {
      return peer_.at(now + kDeadlockRetry, [this] {
        if (wait_ == Wait::on_timer) wait();
      });
    }
  }
  end_wait_at(clear_of_timer(attempt_->started, now),
              result.ok() ? lock_reply(LockReply::granted) : error_reply(result));
}

void Locks::end_wait_at(Instant time, std::string reply) {
  auto end = [this, reply = std::move(reply)] {
    if (wait_ != Wait::on_timer) return;
    if (peer_.stopped()) return wait_again_once_awake();
    wait_ = Wait::none;
    attempt_->wait_answered = true;
    finish_(reply);
  };
  if (time <= peer_.now()) return end();
  peer_.at(time, std::move(end));
}

// The answer isn't kept, since the lease may end meanwhile, and a grant with it.
void Locks::wait_again_once_awake() {
  peer_.at(peer_.now() + kLookAgainIfStopped, [this, was_stopped = peer_.stopped()] {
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

// A grant that crossed the cancel has been ignored by the client, so it is taken back.
void Locks::handle(CancelLock request) {
  const bool latest = attempt_ && attempt_->request.serial == request.serial;
  const bool crossed = latest && attempt_->wait_answered;
  std::vector<Key> names = latest ? undo_grant() : std::vector<Key>();
  settle();
  unlock(std::move(names), lock_reply(LockReply::released),
         crossed ? peer_.now() + kPauseAfterCrossing : Instant{});
}

void Locks::handle(SuspendLock /*request*/) {
  if (attempt_) attempt_->wait_answered = false;
  unlock(undo_grant(), lock_reply(LockReply::suspended));
}

void Locks::handle(const Release& request) {
  add_part(request.names);
  if (parts_.size() > kMaxLockNames) return refuse_long_list();
  std::vector<Key> names = holds_.release(request.claim, parts_);
  settle();
  unlock(std::move(names), lock_reply(LockReply::released));
}

void Locks::handle(ReleaseAll request) {
  // GT.M has lost another connection. The program didn't ask for this.
  if (!request.answered && holds_any()) peer_.process().expired = true;
  settle();
  unlock(holds_.release_all(request.claim), request.answered ? lock_reply(LockReply::released) : "");
}

void Locks::settle() {
  attempt_.reset();
  parts_.clear();
}

std::vector<Key> Locks::undo_grant() {
  if (!attempt_ || !attempt_->grant) return {};
  return holds_.undo(*std::exchange(attempt_->grant, std::nullopt));
}

void Locks::unlock(std::vector<Key> names, std::string reply, Instant not_before) {
  if (names.empty()) return finish_at(not_before, std::move(reply));
  const auto part = names.end() - static_cast<ptrdiff_t>(std::min(names.size(), kMaxLockNames));
  Unlock command{.names = {std::make_move_iterator(part), std::make_move_iterator(names.end())}};
  names.erase(part, names.end());
  session_.execute(std::move(command), [this, names = std::move(names), reply = std::move(reply),
                                        not_before](const Result& result) {
    if (result.ok()) return unlock(names, reply, not_before);
    finish_at(not_before, reply.empty() ? reply : error_reply(result));
  });
}

void Locks::finish_at(Instant time, std::string reply) {
  if (time <= peer_.now()) return finish_(std::move(reply));
  peer_.at(time, [this, reply = std::move(reply)] { finish_(reply); });
}

}  // namespace larch::gnp
