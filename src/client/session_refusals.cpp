// A write that finds the disks full after its caller has given up. The caller was told that it may yet apply,
// and its later calls count on that.
#include <algorithm>

#include "client/session.h"

namespace larch::client {
namespace {

constexpr Duration kWaitForRoom = 200ms;

}  // namespace

// The refusals used up their numbers, so the writes go again under new ones. Returns false until every call
// that was sent has its reply.
bool Session::resend_refused_writes(Instant now) {
  const auto after_sent = calls_.begin() + static_cast<ptrdiff_t>(last_number_ - confirmed_);
  if (!std::all_of(calls_.begin(), after_sent, [](const Call& call) { return call.result.has_value(); }))
    return false;
  const auto was_refused = [](const Call& call) { return call.result->status == Status::unavailable; };
  if (!std::all_of(calls_.begin(), after_sent, was_refused)) {
    end(Phase::expired,
        Result::failure(Status::expired,
                        "the session ended: a write of unknown outcome was refused for want of "
                        "disk space, and a call that was pipelined behind it was not"));
    return true;
  }
  confirmed_ = last_number_;
  std::for_each(calls_.begin(), after_sent, [](Call& call) {
    call.number = {};
    if (call.refused_unheard) call.result.reset();
  });
  resume_at_ = now + kWaitForRoom;
  return true;
}

}  // namespace larch::client
