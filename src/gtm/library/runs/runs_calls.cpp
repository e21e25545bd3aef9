// The program's reads and writes, in a run or outside one.
#include <algorithm>
#include <utility>

#include "base/planted.h"
#include "gtm/library/runs/runs.h"

namespace larch::gtm {
namespace {

// The servers copy a larger source more quickly by themselves, even if that takes one more trip.
uint32_t most_merged_nodes(Duration trip) {
  return static_cast<uint32_t>(std::clamp<int64_t>(trip / 10us, 256, 1024));
}

}  // namespace

Result Runs::read(const Read& read, bool may_begin) {
  // The rest of a report then needs no check, and can't be refused.
  if (is_open() && may_begin && early_.are_all_of_try() && !is_in_transaction_() &&
      !process_.would_read_early())
    cut("news");
  if (is_open()) return read_in_run(read);
  if (std::optional<Result> cached = process_.try_read(read)) return std::move(*cached);
  return read_uncached(read, may_begin);
}

std::optional<client::Memo::Answer> Runs::recall(const Read& read) {
  std::optional<client::Memo::Answer> answer = is_open() ? run_.recall(read) : std::nullopt;
  if (!answer) return answer;
  early_.on_answer(read);
  after_call();
  return answer;
}

Result Runs::read_uncached(const Read& read, bool may_begin) {
  check_failure();
  if (may_begin && !ledger_.awaits_read(rewind::cost_of_checkpoint()) && should_begin()) {
    const bool reads_early = early_.when() == Process::When::early;
    if (std::optional<Result> answer = reads_early ? std::nullopt : run_.read_unless_guessed(read))
      return std::move(*answer);
    owed_ = Owed::run;
    throw Leave();
  }
  return source_.read(read);
}

Result Runs::read_in_run(const Read& read) {
  Result result = run_.read(read);
  if (result.ok()) {
    drill_.falsify(read, result);
    early_.on_answer(read);
    after_call();
    return result;
  }
  if (result.status == Status::cancelled && owed_ == Owed::nothing) fall_back(1, "outage");
  cut(result.status == Status::retry ? "lock" : "error");
  return process_.read(read);
}

Result Runs::update(Update update) {
  auto* const sum = std::get_if<Increment>(&update);
  const Key& key = key_of(update);
  const bool is_scratch = process_.is_scratch(key);
  if (sum != nullptr && is_enabled() && !is_in_transaction_()) {
    if (!is_scratch && !planted(Bug::sum_passes_output)) makes_way_for_output();
    const bool seems_quiet =
        process_.has_own_job(key) || (is_open() && process_.try_read(Get{key}, Process::When::early));
    if (!counters_.take_if_quiet(key, seems_quiet)) return increment(std::move(*sum));
  }
  want(is_scratch);
  std::optional<Result> result = write_in_run(update);
  if (!result) return process_.execute(std::move(update));
  if (sum != nullptr) run_.on_sum(sum->key, result->value.value());
  return std::move(*result);
}

std::optional<Result> Runs::write_in_run(const Update& update) {
  if (!is_open()) return std::nullopt;
  Result result = run_.write(update);
  if (!result.ok()) {
    cut("error");
    return std::nullopt;
  }
  try_.has_changed = true;
  after_spared_wait();
  return result;
}

std::optional<std::string> Runs::replace(const Set& set, std::string_view old) {
  want(process_.is_scratch(set.key));
  std::optional<std::string> present = old.empty() ? std::nullopt : std::optional(std::string(old));
  // The get may have come before this run, whose commit checks only what it has read itself.
  for (bool must_read = is_open();; must_read = true) {
    if (must_read) present = or_throw(read(Get{set.key}, /*may_begin=*/false)).value;
    if (present.value_or("") != old) return present.value_or("");
    if (write_in_run(set)) return std::nullopt;
    Condition is_same{set.key, present ? Test::equals : Test::no_value, std::string(old)};
    Result result = process_.execute(Commit{.conditions = {std::move(is_same)}, .updates = {set}});
    if (result.status != Status::condition_failed) {
      or_throw(std::move(result));
      return std::nullopt;
    }
    // With no turn, a slow machine could lose for ever.
    or_throw(process_.read(Claim{.reads = {span_of(set)}, .writes = {span_of(set)}}));
  }
}

// The servers add it, so that those who share a counter needn't take turns.
Result Runs::increment(Increment increment) {
  check_failure();
  const bool ends_run = is_open();
  std::optional<Result> result = ends_run ? end("increment", increment) : process_.execute(Update(increment));
  if (!result) throw Leave();
  if (result->ok()) {
    counters_.on_sum(increment, result->value.value());
    if (!ends_run) run_.on_sum(increment.key, *result->value);
  }
  return std::move(*result);
}

Result Runs::merge(Merge merge) {
  if (is_open()) {
    const Result start = run_.read(Page{.root = merge.source, .limit = most_merged_nodes(ledger_.trip())});
    if (start.ok() && !start.flag && run_.merge(merge).ok()) {
      try_.has_changed = true;
      after_spared_wait();
      return {};
    }
    cut("merge");
  }
  return process_.execute(std::move(merge));
}

Result Runs::apply(Atomic group) {
  if (is_open()) {
    run_.begin_level();
    if (std::ranges::all_of(group.updates, [this](const Update& each) { return run_.write(each).ok(); })) {
      run_.commit_level();
      try_.has_changed = true;
      after_spared_wait();
      return {};
    }
    run_.roll_back(0);
    cut("error");
  }
  return process_.execute(std::move(group));
}

}  // namespace larch::gtm
