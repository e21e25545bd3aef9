#include "state/merges/merges.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "tree/spans.h"

namespace larch::state {
namespace {

constexpr size_t kJobsThatHurry = 4;
constexpr size_t kTurnsInHurriedStep = 8;
constexpr size_t kBytesThatCostANode = 1024;
constexpr size_t kMostPartsMeasured = 16;  // Large ones, in one request. Each is a small merge's reading.

bool is_one_node(const Span& span) {
  return span.end.size() == span.begin.size() + 1 && span.end.back() == '\0' &&
         span.end.starts_with(span.begin);
}

void spend(Budget& budget, Budget used) {
  budget.nodes -= std::min(budget.nodes, used.nodes);
  budget.bytes -= std::min(budget.bytes, used.bytes);
}

bool share_source(const Merge& one, const Merge& other) {
  return one.source.contains(other.source) || other.source.contains(one.source);
}

bool only_removes(const Update& update) {
  return std::holds_alternative<Kill>(update) || std::holds_alternative<Zkill>(update);
}

}  // namespace

Merges::Merges(const Options& options, Ledger& ledger, const Rows& rows, TreeWriter& writer)
    : options_(options),
      ledger_(ledger),
      writer_(writer),
      jobs_(rows.only<Jobs>(Table::merges)),
      kills_(ledger, rows, writer.pending()),
      purges_(options, ledger, rows, writer),
      queue_(ledger, rows),
      paid_until_(rows.only<ClusterTime>(Table::copy_ration)) {
  const auto detours = rows.only<std::vector<Detours>>(Table::merge_detours);
  for (size_t job = 0; job < detours.size(); ++job) jobs_.at(job).detours = detours[job];
}

std::optional<Result> Merges::apply(SessionId session, const Merge& merge, ClusterTime now) {
  std::optional<Result> result = try_merge(session, merge, now);
  if (!result) queue_.add(session, merge, now);
  return result;
}

std::optional<Result> Merges::try_merge(SessionId session, const Merge& merge, ClusterTime now) {
  if (merge.source == merge.destination) return Result{};
  if (freezes()) return apply_freezing(merge);
  if (kills_.any_in(merge.source) || kills_.any_in(merge.destination)) return std::nullopt;
  if (const auto checked = find(merge, false); checked != jobs_.end()) return claim_verdict(checked, now);
  return make_way(merge, now) ? start(session, merge, now) : std::nullopt;
}

std::optional<Result> Merges::apply(SessionId session, Update&& update, ClusterTime now,
                                    const Advice& advice) {
  if (is_idle()) return writer_.apply(std::move(update));
  if (advice.is_short_of_space && std::holds_alternative<Kill>(update))
    return apply(session, Atomic{.updates = {std::move(update)}}, now, advice);
  if (!make_way(session, {&update, 1}, now, advice)) return std::nullopt;
  forget_killed(killed_by({&update, 1}));
  return writer_.apply(std::move(update));
}

std::optional<Result> Merges::apply(SessionId session, Atomic&& atomic, ClusterTime now,
                                    const Advice& advice) {
  if (is_idle()) return writer_.apply(std::move(atomic), writer_.pending(), advice, {});
  std::optional<std::vector<Span>> spared = make_way(session, atomic.updates, now, advice);
  if (!spared) return std::nullopt;
  return apply_sparing(*std::move(spared), std::move(atomic), advice);
}

Result Merges::apply_sparing(std::vector<Span> spared, Atomic&& atomic, const Advice& advice) {
  const std::vector<Span> killed = killed_by(atomic.updates);
  const Running merges = running_for_tests(advice);
  MergedReader tree(writer_.pending(), merges);
  Result result = writer_.apply(std::move(atomic), tree, advice, spared);
  if (!result.ok()) return result;
  if (!spared.empty()) {
    for (const Span& span : killed) kills_.drop_within(span);
  }
  for (Span& span : spared) kills_.add(std::move(span));
  forget_killed(killed);
  return result;
}

Result Merges::too_long() {
  return Result::failure(
      Status::limit, fmt::format("the merge would make a key of over {} bytes or {} subscripts", kMaxKeyBytes,
                                 kMaxSubscripts));
}

// Passes at least one node or mark, if there is one.
Merges::Part Merges::read_part(Reader& tree, const Span& span, MarksId skipped, Budget budget) {
  Part part;
  const auto add = [&](std::string_view key, std::string_view value) {
    part.nodes.emplace_back(key, value);
    part.used.bytes += key.size() + value.size();
  };
  if (is_one_node(span) && !skipped) {
    if (const auto value = tree.get(span.begin)) add(span.begin, *value);
    part.used.nodes = 1;
    return part;
  }
  Marks marks(tree, skipped);
  const auto cursor = tree.cursor(span);
  for (bool found = cursor->seek(span.begin); found; ++part.used.nodes) {
    if (part.used.nodes > 0 && (part.used.nodes >= budget.nodes || part.used.bytes >= budget.bytes)) {
      part.rest = cursor->key();
      break;
    }
    const Span* done = marks.covering(cursor->key());
    if (done == nullptr) add(cursor->key(), cursor->value());
    found = done == nullptr ? cursor->next() : cursor->seek(done->end);
  }
  return part;
}

bool Merges::all_fit(const Merge& merge, const Part& part) {
  return std::ranges::all_of(part.nodes, [&](const auto& node) { return fits_after(merge, node.first); });
}

void Merges::copy(const Merge& merge, Part& part) {
  const auto in_destination = [&](const auto& node) {
    return moved(node.first, merge.source, merge.destination);
  };
  // All at once is much quicker, unless far more kills lie between them.
  size_t most_kills = 2 * part.nodes.size();
  const bool are_uncovered =
      purges_.empty() || part.nodes.empty() ||
      purges_.settle({in_destination(part.nodes.front()), in_destination(part.nodes.back()) + '\0'},
                     most_kills);
  for (auto& node : part.nodes) {
    std::string copied = in_destination(node);
    if (!are_uncovered) purges_.uncover(copied);
    writer_.put(std::move(copied), std::move(node.second));
  }
}

Merges::Jobs::iterator Merges::find(const Merge& merge, bool with_copying) {
  return std::ranges::find_if(jobs_, [&](const Job& job) {
    return job.merge.source == merge.source && job.merge.destination == merge.destination &&
           (with_copying || job.stage != Stage::copying);
  });
}

size_t Merges::sharers_of_source(const Merge& merge) const {
  return static_cast<size_t>(
      std::ranges::count_if(jobs_, [&](const Job& job) { return share_source(job.merge, merge); }));
}

bool Merges::has_place_for(const Merge& merge) const {
  return jobs_.size() < options_.max_large_merges &&
         (ledger_.format() < kFormat5 || sharers_of_source(merge) < options_.max_merges_of_one_source);
}

bool Merges::takes_place_of(const Merge& merge, const Merge& other) const {
  return jobs_.size() + 1 >= options_.max_large_merges ||
         (share_source(merge, other) && sharers_of_source(other) + 1 >= options_.max_merges_of_one_source);
}

// Only to requests that were refused before it, so no two wait for each other.
bool Merges::must_give_way(SessionId session, const Merge& merge, ClusterTime now) const {
  if (queue_.has_writer_ahead(session, merge)) return true;
  const Merge* overdue = queue_.overdue_merge_ahead(session, now);
  return overdue != nullptr &&
         (takes_place_of(merge, *overdue) || !std::ranges::all_of(in_way_of(*overdue, merge), &Span::empty));
}

std::optional<Result> Merges::start(SessionId session, const Merge& merge, ClusterTime now) {
  const Span source = Span::subtree(merge.source);
  Part first = read_part(writer_.pending(), source, {}, allowance(now));
  if (!all_fit(merge, first)) return too_long();
  charge(first.used, now);
  if (first.rest && (!has_place_for(merge) || must_give_way(session, merge, now))) return std::nullopt;
  const bool fits = !first.rest || writer_.extents().surely_fits(merge);
  if (!first.rest && ledger_.format() >= kFormat5) {
    check_again(merge, first);
  } else if (fits) {
    check_again(Span::subtree(merge.destination), false);
  }
  if (first.rest) {
    jobs_.push_back({merge, fits ? Stage::copying : Stage::checking, source.begin});
    jobs_changed_ = true;
    if (fits) record_large(merge);
  } else {
    writer_.recorder().add_merge(merge, first.nodes);
    for (const auto& [key, value] : first.nodes)
      writer_.writes().add_result(moved(key, merge.source, merge.destination), value);
    copy(merge, first);
  }
  return fits ? std::optional(Result{}) : std::nullopt;
}

void Merges::record_large(const Merge& merge) {
  writer_.recorder().add_large_merge(merge, writer_.pending());
  writer_.writes().add(Writes::Kind::some_sets, Span::subtree(merge.destination));
}

std::optional<Result> Merges::claim_verdict(Jobs::iterator job, ClusterTime now) {
  if (job->stage == Stage::checking) return std::nullopt;
  jobs_changed_ = true;
  const Merge merge = job->merge;
  if (job->stage == Stage::too_long) {
    const Running merges = running();
    if (fits_after(merge, job->position) || !MergedReader(writer_.pending(), merges).get(job->position)) {
      *job = {merge, Stage::checking, merge.source.bytes};
      return std::nullopt;
    }
    jobs_.erase(job);
    return too_long();
  }
  job->deadline = now + kVerdictLife;
  if (!make_way(merge, now)) return std::nullopt;
  LARCH_CHECK(find(merge, false) != jobs_.end());
  *find(merge, false) = {merge, Stage::copying, merge.source.bytes};
  record_large(merge);
  check_again(Span::subtree(merge.destination), false);
  return Result{};
}

void Merges::check_more(Job& job, ClusterTime now) {
  LARCH_CHECK(job.stage == Stage::checking);
  const Running merges = running();
  MergedReader tree(writer_.pending(), merges);
  const std::string end = Span::subtree(job.merge.source).end;
  const Part part = read_part(tree, {job.position, end}, {}, options_.merge_step);
  const auto misfit =
      std::ranges::find_if(part.nodes, [&](const auto& node) { return !fits_after(job.merge, node.first); });
  const bool fits = misfit == part.nodes.end();
  job.position = fits ? part.rest.value_or(end) : misfit->first;
  if (fits && part.rest) return;
  job.stage = fits ? Stage::fits : Stage::too_long;
  job.deadline = now + kVerdictLife;
}

// A write may put a key that won't fit into a source that has been read.
void Merges::check_again(const Span& written, bool is_node) {
  for (Job& job : jobs_) {
    if (job.stage == Stage::copying || job.stage == Stage::too_long ||
        !overlaps_subtree(written, job.merge.source) || (is_node && fits_after(job.merge, written.begin)))
      continue;
    job.stage = Stage::checking;
    job.position = std::min(job.position, std::max(written.begin, job.merge.source.bytes));
    jobs_changed_ = true;
  }
}

// By its keys, or a stream of small merges into a source would keep its check from ever ending.
void Merges::check_again(const Merge& merge, const Part& whole) {
  if (std::ranges::all_of(jobs_, [](const Job& job) { return job.stage == Stage::copying; })) return;
  for (const auto& [key, value] : whole.nodes)
    check_again(Span::node(Key{moved(key, merge.source, merge.destination)}), true);
}

// What requests copy themselves holds up all that are behind them, so it is rationed by cluster time.
Budget Merges::allowance(ClusterTime now) const {
  if (paid_until_ < now + options_.copy_burst) return options_.small_merge;
  return {options_.small_merge.nodes / options_.rationed_share,
          options_.small_merge.bytes / options_.rationed_share};
}

void Merges::charge(Budget used, ClusterTime now) {
  const auto nodes = static_cast<int64_t>(used.nodes + used.bytes / kBytesThatCostANode);
  paid_until_ =
      std::min(std::max(paid_until_, now) + nodes * options_.copy_cost, now + 2 * options_.copy_burst);
  paid_changed_ = true;
}

std::optional<std::vector<Span>> Merges::make_way(SessionId session, std::span<const Update> updates,
                                                  ClusterTime now, const Advice& advice) {
  std::vector<Span> spared;
  if (freezes()) return is_frozen(updates) ? std::nullopt : std::optional(spared);
  const bool may_spare = advice.is_short_of_space && std::ranges::all_of(updates, only_removes);
  Budget for_kills = allowance(now);
  Budget for_nodes = options_.small_merge;
  const auto kills_copy_of = [&](const Job& job) {
    return std::ranges::any_of(updates, [&](const Update& update) {
      return std::holds_alternative<Kill>(update) && key_of(update).contains(job.merge.destination);
    });
  };
  bool clear = true;
  for (Job& job : jobs_) {
    if (job.stage != Stage::copying) continue;
    const bool copy_is_killed = kills_copy_of(job);
    for (const Update& update : updates) {
      const Key& key = key_of(update);
      if (std::holds_alternative<Kill>(update)) {
        if (copy_is_killed || (!key.contains(job.merge.source) && !job.merge.source.contains(key))) continue;
        if (may_spare && spare(job, span_of(update), spared)) continue;
        clear = settle_or_want(job, common(span_of(update), Span::subtree(job.merge.source)), for_kills, now);
      } else if (job.merge.source.contains(key) || job.merge.destination.contains(key)) {
        if (updates.size() == 1) for_nodes = options_.small_merge;  // A lone update is never refused.
        const Span node = Span::node(key);
        clear = settle_or_want(job, job.merge.source.contains(key) ? node : source_of(job.merge, node),
                               for_nodes, now);
      }
      if (!clear) break;
    }
    if (!clear) break;
  }
  drop_copied();
  if (!clear) {
    queue_.add(session, updates, now);
    return std::nullopt;
  }
  for (const Update& update : updates) {
    if (std::holds_alternative<Kill>(update)) continue;
    check_again(Span::node(key_of(update)), true);
    kills_.uncover(key_of(update));
    purges_.uncover(key_of(update).bytes);
  }
  return united(std::move(spared));
}

bool Merges::make_way(const Merge& merge, ClusterTime now) {
  Budget budget = allowance(now);
  const size_t allowed = budget.nodes;
  bool clear = purges_.settle(Span::subtree(merge.source), budget.nodes);
  if (budget.nodes < allowed) charge({allowed - budget.nodes}, now);
  for (Job& job : jobs_) {
    if (job.stage != Stage::copying || passes_by(merge, job.merge)) continue;
    for (const Span& span : in_way_of(merge, job.merge))
      clear = settle_or_want(job, span, budget, now) && clear;
  }
  drop_copied();
  return clear;
}

// False if the job's part of that span has to be settled. Places are few, so they are kept for large parts.
bool Merges::spare(Job& job, const Span& killed, std::vector<Span>& spared) {
  Span part = common(killed, Span::subtree(job.merge.source));
  Budget nothing;
  settle(job, part, nothing);
  if (part.empty() || std::ranges::any_of(spared, [&](const Span& span) { return covers(span, part); }))
    return true;
  if (kills_.all().size() - kills_.count_within(killed) + spared.size() >= options_.max_running_kills)
    return false;
  if (spared.size() < kMostPartsMeasured &&
      !read_part(writer_.pending(), part, job.detours.marks, options_.small_merge).rest)
    return false;
  spared.push_back(std::move(part));
  return true;
}

bool Merges::settle_or_want(Job& job, Span span, Budget& budget, ClusterTime now) {
  const Budget before = budget;
  settle(job, span, budget);
  if (budget.nodes != before.nodes) charge({before.nodes - budget.nodes, before.bytes - budget.bytes}, now);
  if (span.empty()) return true;
  if (job.detours.wanted.empty()) job.detours.wanted = std::move(span);
  jobs_changed_ = true;
  return false;
}

// Leaves in `span` the part that the budget didn't reach.
void Merges::settle(Job& job, Span& span, Budget& budget) {
  LARCH_CHECK(job.stage == Stage::copying);  // Else it has not applied.
  span.begin = std::max(span.begin, job.position);
  if (span.empty()) return;
  if (Marks marks(writer_.pending(), job.detours.marks); const Span* done = marks.covering(span.begin)) {
    span.begin = done->end;
    if (job.position >= done->begin) mark_done(job, {job.position, span.begin});
  }
  if (span.empty() || budget.nodes == 0 || budget.bytes == 0) return;
  Part part = read_part(writer_.pending(), span, is_one_node(span) ? MarksId{} : job.detours.marks, budget);
  spend(budget, {std::max<size_t>(part.used.nodes, 1), part.used.bytes});
  copy(job.merge, part);
  const std::string reached = part.rest.value_or(span.end);
  mark_done(job, {std::exchange(span.begin, reached), reached});
}

void Merges::mark_done(Job& job, const Span& span) {
  if (span.empty() || span.end <= job.position) return;
  if (span.begin <= job.position) {
    job.position = span.end;
    jobs_changed_ = true;
    return;
  }
  for (MarksId free{1}; !job.detours.marks; ++free) {
    if (std::ranges::any_of(jobs_, [&](const Job& other) { return other.detours.marks == free; })) continue;
    job.detours.marks = free;
    jobs_changed_ = true;
  }
  add_mark(writer_.pending(), job.detours.marks, span);
}

std::vector<Span> Merges::killed_by(std::span<const Update> updates) {
  std::vector<Span> killed;
  for (const Update& update : updates) {
    if (std::holds_alternative<Kill>(update)) killed.push_back(span_of(update));
  }
  return killed;
}

void Merges::forget_killed(const std::vector<Span>& killed) {
  for (Job& job : jobs_) {
    for (const Span& span : killed) {
      if (job.stage == Stage::copying && overlaps_subtree(span, job.merge.destination))
        mark_done(job, source_of(job.merge, span));
    }
  }
  drop_copied();
}

void Merges::drop_copied() {
  std::erase_if(jobs_, [this](const Job& job) {
    if (job.is_copied()) drop_marks(writer_.pending(), job.detours.marks);
    if (job.is_copied() && is_hidden(job.merge.source))
      writer_.pending().clear(Span::subtree(job.merge.source));
    return job.is_copied();
  });
}

// Jobs take turns, and every other turn is kept for one that somebody waits for.
void Merges::step(ClusterTime now) {
  if (freezes()) return step_freezing(now);
  for (size_t turns = is_hurried() ? kTurnsInHurriedStep : 1; turns > 0; --turns) {
    auto job = turns % 2 == 0 ? std::ranges::find_if(jobs_, &Job::is_awaited) : jobs_.end();
    if (job == jobs_.end()) job = std::ranges::find_if(jobs_, &Job::needs_steps);
    if (job == jobs_.end()) return;
    Budget budget = options_.merge_step;
    if (job->stage == Stage::checking) {
      check_more(*job, now);
    } else if (job->is_awaited()) {
      settle(*job, job->detours.wanted, budget);
    } else {
      Span left{job->position, Span::subtree(job->merge.source).end};
      settle(*job, left, budget);
    }
    jobs_changed_ = true;
    std::rotate(job, std::next(job), jobs_.end());
    drop_copied();
  }
}

void Merges::begin_entry(ClusterTime now) {
  queue_.begin_entry(now);
  kills_.sweep([this](const Span& killed) {
    return std::ranges::any_of(jobs_, [&](const Job& job) {
      return job.stage == Stage::copying &&
             killed.overlaps({job.position, Span::subtree(job.merge.source).end});
    });
  });
  // Verdicts that nobody has claimed.
  if (std::erase_if(jobs_, [&](const Job& job) { return !job.needs_steps() && job.deadline <= now; }) > 0)
    jobs_changed_ = true;
}

Running Merges::running() const {
  Running all{.kills = kills_.all()};
  for (const Job& job : jobs_) {
    if (job.stage == Stage::copying) all.merges.push_back({job.merge, job.position, job.detours.marks});
  }
  purges_.add_to(all);
  return all;
}

Running Merges::running_for_tests(const Advice& advice) const {
  Running all = running();
  if (!advice.is_deposit) all.most_kills_passed = options_.most_kills_passed;
  return all;
}

std::optional<Running> Merges::save() {
  if (std::exchange(paid_changed_, false)) ledger_.put(Table::copy_ration, OnlyRow{}, paid_until_);
  const bool purges_changed = purges_.save();
  const bool kills_changed = kills_.save() || purges_changed;
  if (!std::exchange(jobs_changed_, false)) return kills_changed ? std::optional(running()) : std::nullopt;
  LARCH_CHECK(std::ranges::none_of(jobs_, &Job::is_copied));
  ledger_.put(Table::merges, OnlyRow{}, jobs_);
  std::vector<Detours> detours;
  // A span that has been served is empty but not blank, and only a restart would blank it.
  for (const Job& job : jobs_)
    detours.push_back({job.detours.marks, job.detours.wanted.empty() ? Span{} : job.detours.wanted});
  // So that the rows don't depend on whether a commit came just before the format was raised.
  if (std::ranges::any_of(detours, [](const Detours& each) { return each.marks || !each.wanted.empty(); })) {
    ledger_.put(Table::merge_detours, OnlyRow{}, detours);
  } else if (!freezes()) {
    ledger_.erase(Table::merge_detours, OnlyRow{});
  }
  return running();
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

std::vector<Front> Merges::fronts() const {
  std::vector<Front> fronts;
  for (const Job& job : jobs_) {
    if (!job.needs_steps()) continue;
    const std::string name = codec::encode(job.merge) + codec::encode(job.stage);
    fronts.push_back({name, {job.position, Span::subtree(job.merge.source).end}});
    if (!job.detours.wanted.empty()) fronts.push_back({name + "wanted", job.detours.wanted});
  }
  return fronts;
}

Budget Merges::reach_of(size_t hurried_steps) const {
  const size_t turns = hurried_steps * kTurnsInHurriedStep;
  return {turns * options_.merge_step.nodes, turns * options_.merge_step.bytes};
}

bool Merges::is_hurried() const {
  return jobs_.size() >= std::min(kJobsThatHurry, options_.max_large_merges) ||
         std::ranges::any_of(jobs_, &Job::is_awaited) || !kills_.all().empty() || !queue_.empty();
}

void Merges::check_invariants() const {
  LARCH_CHECK(jobs_.size() <= options_.max_large_merges);
  for (const Job& job : jobs_) {
    LARCH_CHECK(!job.is_copied() && job.position >= job.merge.source.bytes);
    LARCH_CHECK(job.stage == Stage::copying || (!job.detours.marks && job.detours.wanted.empty()));
    LARCH_CHECK(!job.detours.marks || std::ranges::count(jobs_, job.detours.marks, [](const Job& other) {
                                        return other.detours.marks;
                                      }) == 1);
  }
}

}  // namespace larch::state
