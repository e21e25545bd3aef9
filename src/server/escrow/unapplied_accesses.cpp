#include "server/escrow/unapplied_accesses.h"

#include <algorithm>

#include "base/planted.h"

namespace larch::server {

InputNumber UnappliedAccesses::add(InputNumber input, const wire::Request& request, bool wants_receipt) {
  std::vector<Access> accesses = accesses_of(request.command);
  InputNumber awaited = barrier_;
  if (wants_receipt) {
    for (const Access& access : accesses) awaited = std::max(awaited, last_in_the_way(request, access));
  }
  // Only for speed: a lock that waits for the unlock before it is then found free.
  const auto* unlock = std::get_if<Unlock>(&request.command);
  if (unlock != nullptr) add_accesses(unlock->names, unlock->mode, accesses);

  calls_.push_back({input, request.session.id, request.number});
  for (Access& access : accesses) {
    // An earlier call that only reads what this one writes may come after it instead, unless it has been
    // told. Then the keepers hold it, and refuse this one.
    if (access.kind != Access::Kind::read) index_of(access.kind).add(input, std::move(access.span));
  }
  return awaited;
}

InputNumber UnappliedAccesses::last_in_the_way(const wire::Request& request, const Access& access) const {
  InputNumber last;
  const auto search = [&](const RecentWrites& index, Access::Kind kind) {
    index.for_each_input_after(applied_, access.span, [&](InputNumber input, const Span& span) {
      if (input <= last || !span.overlaps(access.span)) return;
      const Call& call = *std::ranges::lower_bound(calls_, input, {}, &Call::input);
      // A session's calls keep their order. But a preview sees only what has applied, and an earlier copy of
      // this very call would make it a repeat.
      const bool is_in_the_way = call.session == request.session.id
                                     ? access.kind == Access::Kind::read || call.number >= request.number
                                     : conflict(kind, access.kind);
      if (is_in_the_way) last = input;
    });
  };
  if (!access.is_lock()) {
    if (access.kind == Access::Kind::write || !planted(Bug::preview_past_write))
      search(writes_, Access::Kind::write);
  } else if (!planted(Bug::preview_past_lock)) {
    search(shared_locks_, Access::Kind::shared_lock);
    search(exclusive_locks_, Access::Kind::exclusive_lock);
  }
  return last;
}

RecentWrites& UnappliedAccesses::index_of(Access::Kind kind) {
  if (kind == Access::Kind::write) return writes_;
  return kind == Access::Kind::shared_lock ? shared_locks_ : exclusive_locks_;
}

void UnappliedAccesses::forget_through(InputNumber applied) {
  applied_ = applied;
  while (!calls_.empty() && calls_.front().input <= applied) calls_.pop_front();
  for (RecentWrites* index : {&writes_, &shared_locks_, &exclusive_locks_}) index->forget_through(applied);
}

}  // namespace larch::server
