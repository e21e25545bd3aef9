#include "server/leader/merge_driver.h"

#include <utility>

namespace larch::server {
namespace {

// A write that meets a step of a merge waits for it, so few should.
constexpr int kPauseFactorBesideWrites = 5;
// So that one applies while the next commits. Each more would lengthen every other session's wait by a step.
constexpr size_t kHurriedStepsInFlight = 3;

}  // namespace

void MergeDriver::on_applied(Instant now, const state::Outcome& outcome) {
  needs_steps_ = !outcome.merging.empty();
  hurried_ = outcome.merges_hurried;
  for (; !unapplied_.empty() && proposer_.has_applied(unapplied_.front()); unapplied_.pop_front())
    next_step_ = now + pause_;
}

Instant MergeDriver::poll(Instant now, bool may_step) {
  if (!needs_steps_ || !may_step || !proposer_.first_entry_applied() ||
      unapplied_.size() >= (hurried_ ? kHurriedStepsInFlight : 1))
    return kNever;
  if (!hurried_ && now < next_step_) return next_step_;
  const InputNumber previous = std::exchange(last_step_, proposer_.add(now, {{}, state::MergeStep{}}));
  unapplied_.push_back(last_step_);
  const bool others_write = last_step_ != previous + 1;
  pause_ = options_.merge_pause * (others_write ? kPauseFactorBesideWrites : 1);
  return hurried_ ? now : kNever;
}

}  // namespace larch::server
