#include "server/escrow/unapplied_accesses.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"

namespace larch::server {
namespace {

// Any earlier ones are awaited unseen, or each of a burst would look at all the rest.
constexpr size_t kMostSharers = 64;

}  // namespace

UnappliedAccesses::Conflicts UnappliedAccesses::add(InputNumber input, const wire::Request& request,
                                                    bool wants_receipt) {
  LARCH_CHECK(input > applied_ && (calls_.empty() || calls_.back().input < input));
  std::vector<Access> accesses = accesses_of(request.command);
  Conflicts conflicts{barrier_};
  // An earlier copy of this call decides its answer, and may have been logged as a refusal, with no accesses.
  Latest& latest = latest_[request.session.id];
  if (latest.highest >= request.number) conflicts.awaited = std::max(barrier_, latest.input);
  latest = {input, std::max(latest.highest, request.number)};
  if (wants_receipt) {
    for (const Access& access : accesses) find_conflicts(request, access, conflicts);
  }
  // Only for speed: a lock that waits for the unlock before it is then found free.
  const auto* unlock = std::get_if<Unlock>(&request.command);
  if (unlock != nullptr) add_accesses(unlock->names, unlock->mode, accesses);

  const auto* lock = std::get_if<Lock>(&request.command);
  calls_.push_back({input, request.session.id, applied_, lock != nullptr && lock->timeout != 0ms});
  for (Access& access : accesses) {
    // An earlier call that only reads what this one writes may come after it instead, unless it has been
    // told. Then the keepers hold it, and refuse this one.
    if (access.kind != Access::Kind::read) index_of(access.kind).add(input, std::move(access.span));
  }
  return conflicts;
}

void UnappliedAccesses::find_conflicts(const wire::Request& request, const Access& access,
                                       Conflicts& found) const {
  const auto search = [&](const RecentWrites& index, Access::Kind kind) {
    const bool are_sharers = !conflict(kind, access.kind);
    size_t sharers = 0;
    InputNumber needless = forgotten_;
    index.for_each_input_after(needless, access.span, [&](InputNumber input, const Span& span) {
      ++looks_;
      if (!span.overlaps(access.span)) return;
      const auto at = std::ranges::lower_bound(calls_, input, {}, &Call::input);
      LARCH_CHECK(at != calls_.end() && at->input == input);
      const Call& call = *at;
      const bool is_anothers = call.session != request.session.id;
      // A session's calls keep their order. But a preview sees only what has applied.
      const bool is_in_the_way =
          is_anothers ? conflict(kind, access.kind) : access.kind == Access::Kind::read;
      // A replay skips a lock that overlaps a wait, even if both are shared.
      if (is_in_the_way || (is_anothers && call.may_wait) || (are_sharers && ++sharers > kMostSharers))
        found.awaited = std::max(found.awaited, input);
      found.is_contested |= is_in_the_way && is_anothers;
      if (found.is_contested || are_sharers) needless = std::max(needless, found.awaited);
    });
  };
  if (!access.is_lock()) {
    if (access.kind == Access::Kind::write || !planted(Bug::preview_past_write))
      search(writes_, Access::Kind::write);
  } else if (!planted(Bug::preview_past_lock)) {
    search(shared_locks_, Access::Kind::shared_lock);
    search(exclusive_locks_, Access::Kind::exclusive_lock);
  }
}

RecentWrites& UnappliedAccesses::index_of(Access::Kind kind) {
  if (kind == Access::Kind::write) return writes_;
  return kind == Access::Kind::shared_lock ? shared_locks_ : exclusive_locks_;
}

// Keepers apply a little later, so a call is remembered until one that was logged after that has applied too.
void UnappliedAccesses::on_applied(InputNumber applied) {
  LARCH_CHECK(applied >= applied_);
  applied_ = applied;
  const auto unapplied = std::ranges::upper_bound(calls_, applied, {}, &Call::input);
  if (unapplied == calls_.begin()) return;
  forgotten_ = std::prev(unapplied)->applied_before;
  for (; calls_.front().input <= forgotten_; calls_.pop_front()) {
    const auto latest = latest_.find(calls_.front().session);
    LARCH_CHECK(latest != latest_.end());
    if (latest->second.input == calls_.front().input) latest_.erase(latest);
  }
  for (RecentWrites* index : {&writes_, &shared_locks_, &exclusive_locks_}) index->forget_through(forgotten_);
}

}  // namespace larch::server
