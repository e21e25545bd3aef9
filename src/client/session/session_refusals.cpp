// A write that finds the disks full after its caller has given up. The caller was told that it may yet apply,
// and its later calls count on that.
#include <fmt/core.h>

#include <algorithm>

#include "client/loop/core.h"
#include "client/session/session.h"

namespace larch::client {
namespace {

constexpr Duration kWaitForRoom = 200ms;

Result ended_because(std::string_view cause) {
  return Result::failure(
      Status::expired,
      fmt::format("the session ended: a write of unknown outcome was refused for want of disk space, and {}",
                  cause));
}

}  // namespace

// Whether a close, or an unlock that has timed out, is held up. Neither may apply without the write, so the
// session ends instead, and its lease frees its locks and warns their next holders.
bool Session::must_let_go() const {
  const auto is_close = [](const Call& call) { return call.command<CloseSession>() != nullptr; };
  const auto is_due_unlock = [](const Call& call) { return call.is_unlock() && !call.result; };
  return std::ranges::any_of(calls_, is_close) ||
         (!locks_.empty() &&
          std::any_of(calls_.begin(), calls_.begin() + static_cast<ptrdiff_t>(orphans_), is_due_unlock));
}

// The refusals used up their numbers, so the writes go again under new ones. Returns false until every call
// that was sent has its reply.
bool Session::resend_refused_writes() {
  const auto after_sent = calls_.begin() + static_cast<ptrdiff_t>(last_number_ - confirmed_);
  if (!std::all_of(calls_.begin(), after_sent, [](const Call& call) { return call.result.has_value(); }))
    return false;
  const auto was_refused = [](const Call& call) {
    return call.result->status == Status::unavailable ||
           (call.command<Lock>() != nullptr && !call.result->ok());
  };
  if (!std::all_of(calls_.begin(), after_sent, was_refused)) {
    end(Phase::expired, ended_because("a call that was pipelined behind it was not"));
    return true;
  }
  // The first refusal may be from long ago.
  if (std::exchange(calls_.front().waited_for_room, true) && must_let_go()) {
    end(Phase::expired, ended_because("an unlock or a close could not wait for it"));
    return true;
  }
  confirmed_ = last_number_;
  std::for_each(calls_.begin(), after_sent, [](Call& call) {
    call.number = {};
    if (call.refused_unheard) call.result.reset();
  });
  resume_at_ = core_.now() + kWaitForRoom;
  return true;
}

}  // namespace larch::client
