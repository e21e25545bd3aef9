#include "state/merges/merges.h"

// Merges out of hidden nodes, by which a large transaction takes effect at once and is copied afterwards.
namespace larch::state {

std::optional<Result> Merges::apply(SessionId session, Atomic&& atomic, const std::vector<Merge>& staged,
                                    ClusterTime now, Advice advice) {
  for (const Merge& merge : staged) {
    if (!kills_.any_in(merge.destination) && make_way(merge, now)) continue;
    queue_.add(session, merge, now);
    return std::nullopt;
  }
  if (!staged.empty()) advice.is_short_of_space = false;  // It would leave running kills in their way.
  std::optional<Result> result = apply(session, std::move(atomic), now, advice);
  if (!result || !result->ok()) return result;
  for (const Merge& merge : staged) adopt(merge, now);
  return result;
}

// It can't be refused any more, so without a place among the jobs it is copied whole.
void Merges::adopt(const Merge& merge, ClusterTime now) {
  const Span source = Span::subtree(merge.source);
  const bool has_place = jobs_.size() < options_.max_large_merges;
  Part first =
      read_part(writer_.pending(), source, {}, has_place ? allowance(now) : Budget{SIZE_MAX, SIZE_MAX});
  charge(first.used, now);
  check_again(Span::subtree(merge.destination), false);
  if (first.rest) {
    jobs_.push_back({merge, Stage::copying, source.begin});
    jobs_changed_ = true;
    writer_.recorder().add_large_merge(merge, writer_.pending());
  } else {
    writer_.recorder().add_merge(merge, first.nodes);
    copy(merge, first);
    writer_.pending().clear(source);
  }
}

}  // namespace larch::state
