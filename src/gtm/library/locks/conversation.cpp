#include "gtm/library/locks/conversation.h"

#include <algorithm>
#include <utility>

#include "gtm/library/engine/errors.h"
#include "gtm/library/locks/lock_commands.h"

namespace larch::gtm {

using gnp::lock_reply;
using gnp::LockReply;

namespace {

Result foreign_database(std::string_view file) { return Result::failure(Status::invalid, why_not_own(file)); }

// GT.M counts a name's repeats in one byte.
void check_repeats() {
  constexpr size_t kMost = 256;
  if (lock_repeats_a_name_over(kMost))
    throw Error(Status::limit, "one command may give a name at most 256 times");
}

}  // namespace

std::string error_reply(const Error& error) {
  if (const auto* own = dynamic_cast<const EngineError*>(&error))
    return gnp::error_reply(own->code(), own->what());
  return gnp::error_reply(Result::failure(error.status(), error.what()));
}

std::string Conversation::answer(std::string_view frame) {
  transactions_.follow_engine();
  if (std::exchange(locks_.command, lock_command_number()) != lock_command_number()) {
    locks_.grants.clear();
    locks_.error.clear();
  }
  std::string reply = reply_to(frame);
  if (!gnp::is_error(reply)) return reply;
  process_.cancel_lock_timer();  // See gnp::may_be_timed.
  if (!gnp::is_lock_list(frame) && !gnp::may_be_timed(frame)) return reply;
  // GT.M asks the command's other regions all the same, and takes nothing back.
  locks_.error = reply;
  undo_grants();
  return reply;
}

std::string Conversation::reply_to(std::string_view frame) try {
  gnp::Request request = gnp::parse(frame);
  return std::visit([this](auto& held) { return this->handle(held); }, request);
} catch (const Error& error) {
  locks_.parts.clear();
  return error_reply(error);
}

std::string Conversation::handle(const gnp::Hello& /*hello*/) { return gnp::hello_reply(); }

std::string Conversation::handle(gnp::Goodbye /*goodbye*/) { return {}; }

std::string Conversation::handle(gnp::AwaitLock /*request*/) {
  throw Error(Status::invalid, "no LOCK was told to wait");
}

// GT.M crashes if a region fails to open at the process's first reference, and that is an extended one. So a
// region that is not ours opens, and its connection's requests are refused. YottaDB's regions share one.
std::string Conversation::handle(const gnp::OpenRegion& request) {
  if (!process_.settings().is_own_database(request.file)) {
    if (process_.engine().is_yottadb()) return gnp::error_reply(foreign_database(request.file));
    refusal_ = foreign_database(request.file);
  }
  return gnp::region_reply(next_region_++);
}

void Conversation::check_region() const {
  if (refusal_) or_throw(Result(*refusal_));
}

std::string Conversation::handle(gnp::Reference /*request*/) {
  check_region();
  throw Error(Status::invalid, "this engine has reached Larch in an unknown way");
}

std::string Conversation::handle(gnp::LockRequest& request) {
  if (request.kind == gnp::LockRequest::Kind::more_follow) {
    locks_.parts = whole_list(request.names);
    return {};
  }
  request.names = whole_list(request.names);
  check_region();
  check_repeats();
  transactions_.check_may_update();
  if (!locks_.error.empty()) return locks_.error;
  request_ = std::move(request);
  return lock_reply(acquire(/*may_wait=*/true) ? LockReply::granted : LockReply::refused);
}

std::vector<gnp::LockName> Conversation::whole_list(const std::vector<gnp::LockName>& last_part) {
  locks_.parts.insert(locks_.parts.end(), last_part.begin(), last_part.end());
  return std::exchange(locks_.parts, {});
}

bool Conversation::acquire(bool may_wait) {
  const LockWait wait{lock_has_timed_out, [&] { return !may_wait || lock_must_yield(); },
                      end_of_lock_timeout()};
  const std::vector<Key> lacking = locks_.holds.lacking(request_.names);
  Result result = lacking.empty() ? process_.confirm_locks(wait) : transactions_.lock(lacking, wait);
  if (result.status == Status::lock_timeout || (!result.ok() && lock_error_makes_way())) {
    on_lock_refused();
    return false;
  }
  if (result.status == Status::cancelled && wait.must_yield() && make_lock_again()) return false;
  or_throw(std::move(result));
  locks_.grants.push_back(locks_.holds.grant(request_.claim, request_.names));
  return true;
}

std::string Conversation::handle(gnp::CancelLock request) {
  if (request.serial == request_.serial) undo_grants();
  return lock_reply(LockReply::released);
}

std::string Conversation::handle(gnp::SuspendLock /*request*/) {
  undo_grants();
  return lock_reply(LockReply::suspended);
}

// The engine may hold a local name by now, which the holder of these may want. So it is not to wait.
std::string Conversation::handle(gnp::ResumeLock /*request*/) try {
  if (locks_.error.empty() && acquire(/*may_wait=*/false)) return lock_reply(LockReply::granted);
  on_failure_after_local_wait();
  return locks_.error.empty() ? lock_reply(LockReply::refused) : locks_.error;
} catch (const Error&) {
  on_failure_after_local_wait();
  throw;
}

// An error here would leave the engine with some of its local names.
void Conversation::undo_grants() {
  if (locks_.grants.empty()) return;
  if (!runs_.is_open()) process_.pass_on_warning();
  std::vector<Key> dropped;
  for (; !locks_.grants.empty(); locks_.grants.pop_back())
    std::ranges::move(locks_.holds.undo(locks_.grants.back()), std::back_inserter(dropped));
  runs_.give_back(dropped);
}

std::string Conversation::handle(const gnp::Release& request) {
  const std::vector<gnp::LockName> names = whole_list(request.names);
  check_region();
  check_repeats();
  if (const gnp::Holds* old = old_locks();
      old != nullptr && locks_.holds.would_undercut(*old, request.claim, names))
    throw EngineError::old_lock(process_.engine());
  locks_.grants.clear();
  unlock(transactions_.on_unlock(locks_.holds.release(request.claim, names)));
  return lock_reply(LockReply::released);
}

// GT.M expects no reply when it has lost a connection to another server, and so gives up every lock.
std::string Conversation::handle(gnp::ReleaseAll request) try {
  if (const gnp::Holds* old = old_locks(); old != nullptr && !old->empty())
    throw EngineError::old_lock(process_.engine());
  locks_.grants.clear();
  std::vector<Key> names = transactions_.on_unlock(locks_.holds.release_all(request.claim));
  // The timeout of that LOCK has yet to start.
  if (request.claim != gnp::Claim::mark && is_unlock_before_lock() && !process_.is_exiting())
    runs_.give_back(std::exchange(names, {}));
  unlock(names);
  return request.answered ? lock_reply(LockReply::released) : "";
} catch (const Error&) {
  if (request.answered) throw;
  return {};
}

// As on a local file, a transaction can't free a lock that was taken before it.
const gnp::Holds* Conversation::old_locks() const {
  if (process_.is_exiting()) return nullptr;
  if (!locks_.holds.empty()) transactions_.check_may_update();
  return transactions_.old_locks();
}

void Conversation::unlock(const std::vector<Key>& names) {
  if (process_.is_exiting()) return process_.free_locks_at_exit();
  if (names.empty() && process_.state() == SessionState::expired) or_throw(gnp::expiry());
  if (runs_.unlock(names)) return;
  for (auto part = names.begin(); part != names.end();) {
    const auto end = part + std::min<ptrdiff_t>(names.end() - part, kMaxLockNames);
    Result result = process_.execute(Unlock{{std::exchange(part, end), end}});
    if (!result.ok() && lock_error_makes_way()) return;
    or_throw(std::move(result));
  }
}

}  // namespace larch::gtm
