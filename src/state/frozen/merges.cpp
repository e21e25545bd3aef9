#include <algorithm>

#include "base/check.h"
#include "state/entry.h"
#include "state/merges/merges.h"

// Before format 4 nothing could write to a large merge's source or destination until it had been copied.
namespace larch::state {
namespace {

constexpr size_t kMostFreezingMerges = 8;

}  // namespace

bool Merges::freezes() const { return ledger_.format() < kFormat4; }

bool Merges::is_frozen(const Span& span) const {
  return std::ranges::any_of(jobs_, [&](const Job& job) {
    return overlaps_subtree(span, job.merge.source) || overlaps_subtree(span, job.merge.destination);
  });
}

bool Merges::is_frozen(std::span<const Update> updates) const {
  return std::ranges::any_of(updates, [this](const Update& update) { return is_frozen(span_of(update)); });
}

std::optional<Result> Merges::apply_freezing(const Merge& merge) {
  const Span source = Span::subtree(merge.source);
  auto job = find(merge, true);
  if (job == jobs_.end()) {
    const auto writes_source = [&](const Job& other) {
      return overlaps_subtree(source, other.merge.destination);
    };
    if (is_frozen(Span::subtree(merge.destination)) || std::ranges::any_of(jobs_, writes_source))
      return std::nullopt;
    Part first = read_part(writer_.pending(), source, {}, options_.small_merge);
    if (!all_fit(merge, first)) return too_long();
    if (!first.rest) {
      writer_.recorder().add_merge(merge, first.nodes);
      copy(merge, first);
      return Result{};
    }
    if (jobs_.size() >= std::min(kMostFreezingMerges, options_.max_large_merges)) return std::nullopt;
    job = jobs_.insert(
        job, {merge, writer_.extents().surely_fits(merge) ? Stage::fits : Stage::checking, *first.rest});
    jobs_changed_ = true;
  }
  if (job->needs_steps()) return std::nullopt;
  jobs_changed_ = true;
  if (job->stage == Stage::too_long) {
    jobs_.erase(job);
    return too_long();
  }
  *job = {merge, Stage::copying, source.begin};
  writer_.recorder().add_large_merge(merge, writer_.pending());
  return Result{};
}

void Merges::step_freezing(ClusterTime now) {
  LARCH_CHECK(kills_.all().empty() && purges_.empty());  // They came with later formats.
  const auto busy = static_cast<size_t>(std::ranges::count_if(jobs_, &Job::needs_steps));
  for (Job& job : jobs_) {
    if (!job.needs_steps()) continue;
    jobs_changed_ = true;
    const std::string end = Span::subtree(job.merge.source).end;
    Part part = read_part(writer_.pending(), {job.position, end}, {},
                          {options_.merge_step.nodes / busy, options_.merge_step.bytes / busy});
    if (job.stage == Stage::copying) {
      job.position = part.rest.value_or(end);
      copy(job.merge, part);
      continue;
    }
    job.position = part.rest.value_or(job.position);
    if (const bool fits = all_fit(job.merge, part); !fits || !part.rest) {
      job.stage = fits ? Stage::fits : Stage::too_long;
      job.deadline = now + kVerdictLife;
    }
  }
  drop_copied();
}

}  // namespace larch::state
