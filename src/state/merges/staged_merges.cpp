#include "state/merges/merges.h"

#include <iterator>
#include <set>

#include "tree/spans.h"

// Merges out of hidden nodes, by which a large transaction takes effect at once and is copied afterwards.
namespace larch::state {

std::optional<Result> Merges::apply(SessionId session, Atomic&& atomic, const Purge* purge,
                                    const StagedMerges& staged, ClusterTime now, Advice advice) {
  const auto wait_for = [&](const Merge& merge) {
    queue_.add(session, merge, now);
    return std::nullopt;
  };
  if (!staged.empty() && !has_places_for(1)) return wait_for(staged.begin()->second);
  // Making way costs a seek for each global, so very many wait for the end of a merge into the whole tree.
  if (staged.size() > options_.commit_step.nodes &&
      std::ranges::any_of(jobs_, [](const Job& job) { return job.merge.destination.empty(); }))
    return wait_for(staged.begin()->second);
  const std::vector<const Merge*> near = near_others(staged);
  for (const Merge* merge : near) {
    if (kills_.any_in(merge->destination) || !make_way(*merge, now)) return wait_for(*merge);
  }
  const bool joins_all = staged.size() > 1 && !has_places_for(staged.size());
  const std::vector<Update> kills = purge != nullptr ? near_merges(*purge->kills) : std::vector<Update>();
  if (purge != nullptr && !make_way_for_purge(session, kills, now)) return std::nullopt;
  if (!staged.empty()) advice.is_short_of_space = false;  // It would leave running kills in their way.
  std::optional<Result> result = apply(session, std::move(atomic), now, advice);
  if (!result || !result->ok()) return result;

  if (purge != nullptr) {
    forget_killed(killed_by(kills));
    purges_.start(*purge);
  }
  for (const Merge* merge : near) check_again(Span::subtree(merge->destination), false);
  if (joins_all) {
    Merge all = staged.begin()->second;
    all.source.bytes.resize(all.source.bytes.size() - all.destination.bytes.size());
    all.destination = {};  // The whole tree.
    adopt(all, now);
  } else {
    for (const auto& [global, merge] : staged) adopt(merge, now);
  }
  return result;
}

// In order, those that share a global with a job or a running kill. There may be too many to look at each.
std::vector<const Merge*> Merges::near_others(const StagedMerges& staged) const {
  std::set<std::string_view> busy;
  for (const Job& job : jobs_) busy.insert({job.merge.source.name(), job.merge.destination.name()});
  for (const RunningKill& kill : kills_.all())
    busy.insert(std::string_view(kill.left.begin).substr(0, kill.left.begin.find('\0')));
  std::vector<const Merge*> near;
  if (busy.contains("")) {
    for (const auto& [global, merge] : staged) near.push_back(&merge);
    return near;
  }
  for (const std::string_view global : busy) {
    if (const auto found = staged.find(global); found != staged.end()) near.push_back(&found->second);
  }
  return near;
}

std::vector<Update> Merges::near_merges(const KillSet& kills) const {
  std::vector<Update> near;
  for (const Span& span : united(spans_needing_steps())) {
    std::ranges::move(kills.within(span, options_.commit_step.nodes + 1 - near.size()),
                      std::back_inserter(near));
  }
  return near;
}

bool Merges::make_way_for_purge(SessionId session, std::span<const Update> near_merges, ClusterTime now) {
  if (near_merges.size() <= options_.commit_step.nodes)
    return purges_.has_place() && make_way(session, near_merges, now, {});
  queue_.add(session, near_merges, now);
  return false;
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
