#include "server/leader/merge_driver.h"

#include <utility>

namespace larch::server {
namespace {

// A write that meets a step of a merge waits for it, so few should.
constexpr int kPauseFactorBesideWrites = 5;

}  // namespace

void MergeDriver::on_applied(Instant now, bool needs_steps) {
  needs_steps_ = needs_steps;
  if (next_step_ == kNever && proposer_.has_applied(last_step_)) next_step_ = now + pause_;
}

Instant MergeDriver::poll(Instant now, bool has_room_to_grow) {
  if (!needs_steps_ || !has_room_to_grow || !proposer_.first_entry_applied()) return kNever;
  if (now < next_step_) return next_step_;
  const InputNumber previous = std::exchange(last_step_, proposer_.add(now, {{}, state::MergeStep{}}));
  const bool others_write = last_step_ != previous + 1;
  pause_ = options_.merge_pause * (others_write ? kPauseFactorBesideWrites : 1);
  return next_step_ = kNever;
}

}  // namespace larch::server
