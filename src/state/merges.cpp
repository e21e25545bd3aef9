#include "state/merges.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "state/merged_reader.h"

namespace larch::state {
namespace {

constexpr ClusterTime kVerdictLife = 5s;

Result too_long() {
  return Result::failure(
      Status::limit, fmt::format("the merge would make a key of over {} bytes or {} subscripts", kMaxKeyBytes,
                                 kMaxSubscripts));
}

}  // namespace

Merges::Merges(const Options& options, Ledger& ledger, const Rows& rows, TreeWriter& writer)
    : options_(options), ledger_(ledger), writer_(writer), jobs_(rows.only<std::vector<Job>>(Table::merges)) {
  list_in_effect();
}

std::optional<Result> Merges::merge(const Merge& merge) {
  if (merge.source == merge.destination) return Result{};
  const auto same = std::find_if(jobs_.begin(), jobs_.end(), [&](const Job& job) {
    return job.merge.source == merge.source && job.merge.destination == merge.destination;
  });
  if (same != jobs_.end()) return claim_verdict(same);
  if (collides(merge)) return std::nullopt;

  Part first = read_part(merge, merge.source.bytes, options_.small_merge);
  if (!all_fit(merge, first)) return too_long();
  if (!first.rest) {
    copy(merge, first);
    return Result{};
  }
  if (jobs_.size() >= options_.max_large_merges) return std::nullopt;
  const bool fits = writer_.extents().surely_fits(merge);
  jobs_.push_back({merge, fits ? Stage::fits : Stage::checking, *first.rest});
  save();
  return claim_verdict(std::prev(jobs_.end()));
}

bool Merges::blocks(const Command& command) const {
  if (jobs_.empty()) return false;
  const std::vector<Span> spans = spans_written(command);
  return std::any_of(spans.begin(), spans.end(), [this](const Span& span) { return frozen(span); });
}

void Merges::step(ClusterTime now) {
  const auto busy = static_cast<size_t>(
      std::count_if(jobs_.begin(), jobs_.end(), [](const Job& job) { return job.needs_steps(); }));
  if (busy == 0) return;
  const Budget share{options_.merge_step.nodes / busy, options_.merge_step.bytes / busy};
  for (auto job = jobs_.begin(); job != jobs_.end();) {
    const bool done = job->needs_steps() && advance(*job, share, now);
    changed_ = changed_ || done;
    job = done ? jobs_.erase(job) : std::next(job);
  }
  save();
}

void Merges::drop_unclaimed_verdicts(ClusterTime now) {
  if (std::erase_if(jobs_, [&](const Job& job) { return !job.needs_steps() && job.deadline <= now; }) > 0)
    save();
}

std::vector<Span> Merges::spans_needing_steps() const {
  std::vector<Span> spans;
  for (const Job& job : jobs_) {
    if (!job.needs_steps()) continue;
    spans.push_back(Span::subtree(job.merge.source));
    spans.push_back(Span::subtree(job.merge.destination));
  }
  return spans;
}

void Merges::check_invariants() const {
  LARCH_CHECK(jobs_.size() <= options_.max_large_merges);
  for (const Job& job : jobs_) {
    LARCH_CHECK(!collides(job.merge, &job) && job.position.starts_with(job.merge.source.bytes));
  }
}

// Reads at least one node, if there is one.
Merges::Part Merges::read_part(const Merge& merge, const std::string& position, Budget budget) {
  Part part;
  size_t bytes = 0;
  const auto cursor = writer_.pending().cursor({position, Span::subtree(merge.source).end});
  for (bool found = cursor->seek(position); found; found = cursor->next()) {
    if (!part.nodes.empty() && (part.nodes.size() >= budget.nodes || bytes >= budget.bytes)) {
      part.rest = cursor->key();
      break;
    }
    part.nodes.emplace_back(cursor->key(), cursor->value());
    bytes += cursor->key().size() + cursor->value().size();
  }
  return part;
}

bool Merges::all_fit(const Merge& merge, const Part& part) {
  return std::all_of(part.nodes.begin(), part.nodes.end(),
                     [&](const auto& node) { return fits_after(merge, node.first); });
}

void Merges::copy(const Merge& merge, Part& part) {
  for (auto& [key, value] : part.nodes)
    writer_.put(moved(key, merge.source, merge.destination), std::move(value));
}

std::optional<Result> Merges::claim_verdict(std::vector<Job>::iterator job) {
  if (job->needs_steps()) return std::nullopt;
  const bool fits = job->stage == Stage::fits;
  if (fits) {
    *job = {job->merge, Stage::copying, job->merge.source.bytes};
    changed_ = true;
  } else {
    jobs_.erase(job);
  }
  save();
  return fits ? Result{} : too_long();
}

// Merges may share a source, and nothing else.
bool Merges::collides(const Merge& merge, const Job* except) const {
  const Span source = Span::subtree(merge.source);
  return frozen(Span::subtree(merge.destination), except) ||
         std::any_of(jobs_.begin(), jobs_.end(), [&](const Job& job) {
           return &job != except && source.overlaps(Span::subtree(job.merge.destination));
         });
}

bool Merges::frozen(const Span& span, const Job* except) const {
  return std::any_of(jobs_.begin(), jobs_.end(), [&](const Job& job) {
    return &job != except && (span.overlaps(Span::subtree(job.merge.source)) ||
                              span.overlaps(Span::subtree(job.merge.destination)));
  });
}

bool Merges::advance(Job& job, Budget budget, ClusterTime now) {
  Part part = read_part(job.merge, job.position, budget);
  if (part.rest) job.position = *part.rest;
  if (job.stage == Stage::copying) {
    copy(job.merge, part);
    return !part.rest;
  }
  const bool fits = all_fit(job.merge, part);
  if (!fits || !part.rest) {
    job.stage = fits ? Stage::fits : Stage::too_long;
    job.deadline = now + kVerdictLife;
  }
  return false;
}

void Merges::save() {
  ledger_.put(Table::merges, OnlyRow{}, jobs_);
  list_in_effect();
}

void Merges::list_in_effect() {
  in_effect_.clear();
  for (const Job& job : jobs_) {
    if (job.stage == Stage::copying) in_effect_.push_back(job.merge);
  }
}

}  // namespace larch::state
