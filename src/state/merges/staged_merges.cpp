#include "state/merges/merges.h"

#include <set>

// Merges out of hidden nodes, by which a large transaction takes effect at once and is copied afterwards.
namespace larch::state {

std::optional<Result> Merges::apply(SessionId session, Atomic&& atomic, std::vector<Merge> staged,
                                    ClusterTime now, Advice advice) {
  std::set<std::string, std::less<>> busy;  // Only to spare each of very many globals a look at every job.
  bool are_all_busy = false;
  for (const Job& job : jobs_) {
    are_all_busy |= job.merge.destination.empty();
    busy.emplace(job.merge.source.name());
    busy.emplace(job.merge.destination.name());
  }
  std::vector<Span> near_jobs;
  for (const Merge& merge : staged) {
    const bool is_busy = are_all_busy || busy.contains(merge.destination.name());
    if (is_busy) near_jobs.push_back(Span::subtree(merge.destination));
    if (has_places_for(1) && !kills_.any_in(merge.destination) && (!is_busy || make_way(merge, now)))
      continue;
    queue_.add(session, merge, now);
    return std::nullopt;
  }
  if (staged.size() > 1 && !has_places_for(staged.size())) {
    staged.resize(1);
    auto& [destination, source] = staged.front();
    source.bytes.resize(source.bytes.size() - destination.bytes.size());
    destination = {};  // The whole tree.
  }
  if (!staged.empty()) advice.is_short_of_space = false;  // It would leave running kills in their way.
  std::optional<Result> result = apply(session, std::move(atomic), now, advice);
  if (!result || !result->ok()) return result;
  for (const Span& written : near_jobs) check_again(written, false);
  for (const Merge& merge : staged) adopt(merge, now);
  return result;
}

bool Merges::has_places_for(size_t staged) const {
  return ledger_.format() < kFormat7 || jobs_.size() + staged <= options_.max_large_merges;
}

// A job that only lies between a transaction's sets is not in their way.
bool Merges::passes_by(const Merge& merge, const Merge& running) {
  if (!is_hidden(merge.source) || ledger_.format() < kFormat7) return false;
  return std::ranges::none_of(std::array{&running.source, &running.destination}, [&](const Key* root) {
    const Span sets = source_of(merge, Span::subtree(*root));
    return !sets.empty() && writer_.pending().cursor(sets)->seek(sets.begin);
  });
}

// Before format 7 it may have no place among the jobs, and is then copied whole.
void Merges::adopt(const Merge& merge, ClusterTime now) {
  const Span source = Span::subtree(merge.source);
  const bool has_place = jobs_.size() < options_.max_large_merges;
  Part first =
      read_part(writer_.pending(), source, {}, has_place ? allowance(now) : Budget{SIZE_MAX, SIZE_MAX});
  charge(first.used, now);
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
