#include "gtm/library/conversation.h"

#include <algorithm>
#include <utility>

namespace larch::gtm {

using gnp::lock_reply;
using gnp::LockReply;

std::string Conversation::answer(std::string_view frame) {
  std::string reply = reply_to(frame);
  if (gnp::is_error(reply)) process_.cancel_lock_timer();  // See gnp::may_be_timed.
  return reply;
}

std::string Conversation::reply_to(std::string_view frame) try {
  gnp::Request request = gnp::parse(frame);
  return std::visit([this](auto& held) { return this->handle(held); }, request);
} catch (const Error& error) {
  parts_.clear();
  return gnp::error_reply(Result::failure(error.status(), error.what()));
}

std::string Conversation::handle(const gnp::Hello& /*hello*/) { return gnp::hello_reply(); }

std::string Conversation::handle(gnp::Goodbye /*goodbye*/) { return {}; }

std::string Conversation::handle(gnp::AwaitLock /*request*/) {
  throw Error(Status::invalid, "no LOCK was told to wait");
}

std::string Conversation::handle(const gnp::OpenRegion& request) {
  if (std::ranges::count(process_.settings().databases, request.file) == 0)
    return gnp::error_reply(gnp::unknown_database(request.file));
  return gnp::region_reply(next_region_++);
}

std::string Conversation::handle(const gnp::ReadRequest& request) {
  return gnp::read_reply(request, process_.read(request.read));
}

std::string Conversation::handle(gnp::UpdateRequest& request) {
  if (const auto refusal = process_.refusal_in_transaction()) return gnp::error_reply(*refusal);
  return gnp::update_reply(request.kind, process_.execute(std::move(request.update)));
}

std::string Conversation::handle(gnp::LockRequest& request) {
  attempt_ = {};
  if (request.kind == gnp::LockRequest::Kind::more_follow) {
    parts_ = whole_list(request.names);
    return {};
  }
  request.names = whole_list(request.names);
  if (const auto refusal = process_.refusal_in_transaction()) return gnp::error_reply(*refusal);
  attempt_.request = std::move(request);
  return acquire();
}

std::vector<gnp::LockName> Conversation::whole_list(const std::vector<gnp::LockName>& last_part) {
  parts_.insert(parts_.end(), last_part.begin(), last_part.end());
  return std::exchange(parts_, {});
}

// Only a LOCK that has a timeout is ever refused.
std::string Conversation::acquire() {
  const gnp::LockRequest& request = attempt_.request;
  std::vector<Key> lacking = holds_.lacking(request.names);
  if (!lacking.empty()) {
    Result result = process_.lock(std::move(lacking), LockMode::exclusive,
                                  [this] { return process_.lock_has_timed_out(); });
    if (result.status == Status::lock_timeout) return lock_reply(LockReply::refused);
    or_throw(std::move(result));
  } else if (process_.session().state() != SessionState::live) {
    // The names are held only if the session still is, and any read finds that out.
    or_throw(process_.read(Get{Key::of("%")}));
  }
  attempt_.grant = holds_.grant(request.claim, request.names);
  return lock_reply(LockReply::granted);
}

std::string Conversation::handle(gnp::CancelLock request) {
  if (request.serial == attempt_.request.serial) undo_grant();
  return lock_reply(LockReply::released);
}

std::string Conversation::handle(gnp::SuspendLock /*request*/) {
  undo_grant();
  return lock_reply(LockReply::suspended);
}

std::string Conversation::handle(gnp::ResumeLock /*request*/) { return acquire(); }

void Conversation::undo_grant() {
  const auto grant = std::exchange(attempt_.grant, std::nullopt);
  if (!grant) return;
  process_.session().cancel_lock();  // Passes on any warning that came with it.
  unlock(holds_.undo(*grant));
}

std::string Conversation::handle(const gnp::Release& request) {
  const std::vector<gnp::LockName> names = whole_list(request.names);
  check_may_unlock();
  attempt_ = {};
  unlock(holds_.release(request.claim, names));
  return lock_reply(LockReply::released);
}

// GT.M expects no reply when it has lost a connection to another server, and so gives up every lock.
std::string Conversation::handle(gnp::ReleaseAll request) try {
  if (request.answered) check_may_unlock();
  attempt_ = {};
  unlock(holds_.release_all(request.claim));
  return request.answered ? lock_reply(LockReply::released) : "";
} catch (const Error&) {
  if (request.answered) throw;
  return {};
}

// As on a local file, a transaction can't free a lock that was taken before it.
void Conversation::check_may_unlock() const {
  if (holds_.empty() || process_.is_exiting()) return;
  if (auto refusal = process_.refusal_in_transaction()) or_throw(std::move(*refusal));
}

void Conversation::unlock(const std::vector<Key>& names) {
  if (process_.is_exiting()) return;  // Closing the session frees them all at once.
  if (names.empty() && process_.session().state() == SessionState::expired) or_throw(gnp::expiry());
  for (auto part = names.begin(); part != names.end();) {
    const auto end = part + std::min<ptrdiff_t>(names.end() - part, kMaxLockNames);
    or_throw(process_.execute(Unlock{{std::exchange(part, end), end}}));
  }
}

}  // namespace larch::gtm
