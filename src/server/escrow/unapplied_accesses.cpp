#include "server/escrow/unapplied_accesses.h"

#include <algorithm>

#include "base/check.h"
#include "base/parts.h"
#include "base/planted.h"

namespace larch::server {
namespace {

// Any earlier ones are awaited unseen, or each of a burst would look at all the rest.
constexpr size_t kMostSharers = 64;
constexpr size_t kWindow = 1 << 14;  // It grows while more than these are wanted.

}  // namespace

UnappliedAccesses::UnappliedAccesses(LatestWrites& writes, Term term)
    : writes_(writes), term_(term), merged_(kWindow), shared_locks_(kWindow), exclusive_locks_(kWindow) {
  for (WriteWindow* window : {&merged_, &shared_locks_, &exclusive_locks_}) window->settle_through({});
}

UnappliedAccesses::Conflicts UnappliedAccesses::add(InputNumber input, const wire::Request& request,
                                                    bool wants_receipt) {
  LARCH_CHECK(input > applied_ && (calls_.empty() || calls_.back().input < input));
  const Command& command = request.command;
  Conflicts conflicts{barrier_};
  // An earlier copy of this call decides its answer, and may have been logged as a refusal, with no accesses.
  Latest& latest = latest_[request.session.id];
  if (latest.highest >= request.number) conflicts.awaited = std::max(barrier_, latest.input);
  latest = {input, std::max(latest.highest, request.number)};
  if (wants_receipt) {
    for (const Access& access : accesses_of(command))
      find_conflicts(input, request.session.id, access, conflicts);
  }
  const auto* wait = std::get_if<Lock>(&command);
  calls_.push_back({input, request.session.id, applied_, wait != nullptr && wait->timeout != 0ms});
  // An earlier call that only reads what a later one writes may come after it instead, unless it has been
  // told. Then the keepers hold it, and refuse that one. So reads are not filed.
  const auto file = [&](WriteWindow& window, const Key& root) {
    window.add(input, {request.session.id}, Span::subtree(root), false);
  };
  const auto file_names = [&](const auto& call) {
    for (const Key& name : call.names)
      file(call.mode == LockMode::shared ? shared_locks_ : exclusive_locks_, name);
  };
  for_each_part<Lock>(command, file_names);
  // Only for speed: a lock that waits for the unlock before it is then found free.
  if (const auto* unlock = std::get_if<Unlock>(&command)) file_names(*unlock);
  if (const auto* merge = std::get_if<Merge>(&command)) file(merged_, merge->source);
  // Its merges may reach beyond its cover.
  if (const auto* commit = std::get_if<Commit>(&command); commit != nullptr && commit->parts > 0)
    file(merged_, {});
  return conflicts;
}

void UnappliedAccesses::find_conflicts(InputNumber input, SessionId session, const Access& access,
                                       Conflicts& found) {
  // Without a window, among the latest writes.
  const auto search = [&](WriteWindow* window, Access::Kind kind) {
    const bool are_sharers = !conflict(kind, access.kind);
    size_t sharers = 0;
    // One that has applied, and been forgotten, only goes uncounted as a rival.
    InputNumber needless = forgotten_;
    const auto visit = [&](const WriteWindow::Seen& seen) {
      if (seen.input == input) return;
      const bool is_anothers = seen.writer.session != session;
      // A session's calls keep their order. But a preview sees only what has applied.
      const bool is_in_the_way =
          is_anothers ? conflict(kind, access.kind) : access.kind == Access::Kind::read;
      // A replay skips a lock that overlaps a wait, even if both are shared.
      if (is_in_the_way ||
          (are_sharers && ((is_anothers && may_wait(seen.input)) || ++sharers > kMostSharers)))
        found.awaited = std::max(found.awaited, seen.input);
      found.is_contested |= is_in_the_way && is_anothers;
      if (found.is_contested || are_sharers) needless = std::max(needless, found.awaited);
    };
    size_t steps_left = SIZE_MAX;
    window != nullptr ? window->search(access.span, needless, steps_left, visit)
                      : writes_.search(access.span, term_, needless, steps_left, visit);
    looks_ += SIZE_MAX - steps_left;
  };
  if (!access.is_lock()) {
    if (access.kind == Access::Kind::read && planted(Bug::preview_past_write)) return;
    search(nullptr, Access::Kind::write);
    search(&merged_, Access::Kind::write);
  } else if (!planted(Bug::preview_past_lock)) {
    search(&shared_locks_, Access::Kind::shared_lock);
    search(&exclusive_locks_, Access::Kind::exclusive_lock);
  }
}

bool UnappliedAccesses::may_wait(InputNumber input) const {
  const auto call = std::ranges::lower_bound(calls_, input, {}, &Call::input);
  LARCH_CHECK(call != calls_.end() && call->input == input);
  return call->may_wait;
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
  for (WriteWindow* window : {&merged_, &shared_locks_, &exclusive_locks_})
    window->settle_through(forgotten_);
}

}  // namespace larch::server
