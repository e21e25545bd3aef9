#include "state/transactions/commits.h"

#include <algorithm>
#include <iterator>

#include "base/overloaded.h"
#include "base/planted.h"
#include "state/locks/lock_table.h"

namespace larch::state {
namespace {

Result conflict(const char* why, Key key = {}, uint64_t kind = 0) {
  // A span's bound need not be a key.
  try {
    check_lock_name(key);
  } catch (const Error&) {
    key = {};
  }
  return {.status = Status::conflict, .value = why, .number = kind, .key = std::move(key)};
}

constexpr const char* kChanged = "what the transaction read has changed";
constexpr const char* kFreed = "another session has been using a lock that the run takes";

Result result_of(const Refusal& found) {
  if (found.is_for_rights()) return denial(found);
  if (found.cause == Refusal::Cause::too_slow)
    return Result::failure(Status::limit,
                           "the conditions take too long to test; make them reads of a transaction");
  if (found.cause == Refusal::Cause::written) return conflict(kChanged, found.key);
  if (found.cause == Refusal::Cause::lock_freed) return conflict(kFreed, found.key, kLockWasFreed);
  if (found.cause == Refusal::Cause::late)
    return conflict("the time that the run read from the clock had passed", {}, kRanLate);
  return conflict(found.cause == Refusal::Cause::too_old
                      ? "the transaction ran for too long beside other writes for its reads to be checked"
                      : "the leader changed while the transaction ran");
}

bool is_proven(Tables& tables, const Proof& proof, const Advice& advice) {
  if (planted(Bug::replay_unproven) || planted(Bug::refuse_replay)) return planted(Bug::replay_unproven);
  const Running merges = tables.merges.running_for_tests(advice);
  MergedReader tree(tables.tree.pending(), merges);
  return proof.holds(tree);
}

// The first that `is_free(lock, step)` refuses.
const Lock* first_blocked(const std::vector<LockStep>& steps, const auto& is_free) {
  bool after_unlock = false;
  for (const LockStep& step : steps) {
    const auto* brief = std::get_if<BriefLock>(&step);
    const Lock* lock = brief != nullptr ? &brief->lock : std::get_if<Lock>(&step);
    if (lock != nullptr && !is_free(*lock, LockTable::Step{after_unlock, brief != nullptr})) return lock;
    after_unlock |= lock == nullptr && !planted(Bug::relock_past_waiter);
  }
  return nullptr;
}

// Returns the first fencing number, which is above every earlier holder's and below every later one's.
Fence take_steps(Tables& tables, SessionId session, std::vector<LockStep>&& steps) {
  tables.locks->table()->end_berth(session);
  Fence first;
  for (LockStep& step : steps) {
    std::visit(
        Overloaded{[&](Lock& lock) {
                     const Fence fence = tables.locks->table()->take(session, std::move(lock), tables.now);
                     if (!first) first = fence;
                   },
                   [](const BriefLock& /*tested*/) {},
                   [&](const Unlock& unlock) { tables.locks->unlock(session, unlock); },
                   [&](const UnlockAll& /*all*/) { tables.locks->unlock_all(session, Freeing::unlocked); }},
        step);
  }
  return first;
}

std::optional<Result> apply_in_parts(Tables& tables, SessionId session, Commit&& commit, Advice advice) {
  StagedParts::Contents* const staged = tables.parts.find(session, commit.parts);
  if (staged == nullptr) return StagedParts::lost();
  // The leader has recalled, and told other transactions of, only the cover.
  if (!commit.updates.empty() || !tables.parts.is_covered(session, commit.cover))
    throw Error(Status::invalid, "a transaction in parts writes outside them, or outside its cover");
  if (const std::optional<Key> key = tables.parts.first_within(session, commit.forbidden.value))
    return denial({Refusal::Cause::may_not_write, *key});
  Nodes sums;
  try {
    if (!tables.parts.work_out_rest(session)) return std::nullopt;
    sums = tables.parts.sums_worked_ahead(session);
  } catch (const Error&) {
    // As in a group, a failed test comes first.
    std::optional<Result> tested =
        tables.merges.apply(session, group_of(std::move(commit)), tables.now, advice);
    if (!tested || !tested->ok()) return tested;
    throw;
  }
  // With full disks no merge goes on, and only a group's kills can do without.
  const bool purges = staged->kills->size() > tables.options.commit_step.nodes &&
                      (!advice.is_short_of_space || tables.merges.near_merges(*staged->kills).empty());
  const Purge purge{staged->rows, staged->kills};
  commit.updates = staged->group(purges ? 0 : SIZE_MAX);
  advice.more_output = kMoreOutputInParts;
  Writes covered;
  for (const Span& span : commit.cover) covered.add(Writes::Kind::some_sets, span);
  std::optional<Result> result = tables.merges.apply(
      session, group_of(std::move(commit)), purges ? &purge : nullptr, staged->merges, tables.now, advice);
  if (result && result->ok()) {
    tables.tree.writes().add(staged->sets ? *staged->sets : covered);
    if (staged->blind.are_worked_ahead()) {
      for (const auto& [key, node] : staged->blind.by_node())
        tables.tree.writes().add_node(Writes::Kind::set, key);
      result->nodes = std::move(sums);
    }
    if (purges) staged->rows = {};
    // Parts of format 6 may hold more increments than a reply can.
    if (!staged->others.empty()) result->nodes = {};
    tables.parts.hand_over(session);
  }
  return result;
}

}  // namespace

Atomic group_of(Commit&& commit) {
  Atomic group{std::move(commit.guesses), std::move(commit.updates)};
  std::ranges::move(commit.conditions, std::back_inserter(group.conditions));
  return group;
}

bool are_locks_sure(const Tables& tables, SessionId session, const Commit& commit) {
  return first_blocked(commit.locks, [&](const Lock& lock, LockTable::Step /*step*/) {
           return tables.locks->table()->is_sure(session, lock);
         }) == nullptr;
}

std::optional<Result> apply(Tables& tables, SessionId session, Commit&& commit, Advice advice) {
  if (commit.refusal) return result_of(*commit.refusal);
  if (tables.ledger.format() < kFormat6) throw Error(Status::invalid, "transactions need state format 6");
  commit.reads.unpack();  // A leader leaves malformed ones in.
  if (!commit.reads.empty() && !is_proven(tables, commit.proof, advice)) return conflict(kChanged);
  if (!commit.clock.is_trivial()) return conflict(kFreed, {}, kLockWasFreed);
  if (const Key* name = tables.locks->table()->first_uncovered(session, commit.covered_locks.value))
    return denial({Refusal::Cause::may_not_lock, *name});
  const Lock* blocked = first_blocked(commit.locks, [&](const Lock& lock, LockTable::Step step) {
    step.leaves_warnings = commit.leaves_warnings.value;
    return tables.locks->table()->can_grant(session, lock, step);
  });
  if (blocked != nullptr && planted(Bug::commit_past_holder)) {
    commit.locks.clear();
  } else if (blocked != nullptr) {
    if (planted(Bug::unlock_though_refused)) tables.locks->unlock_all(session, Freeing::unlocked);
    Result taken =
        conflict("a lock that the transaction takes is not free", blocked->names.front(), kLockIsTaken);
    taken.flag = commit.leaves_warnings.value && tables.locks->table()->would_wait(session, *blocked);
    return taken;
  }
  if (planted(Bug::trust_guesses)) commit.guesses.clear();

  std::vector<Key> guessed;
  for (const Condition& guess : commit.guesses) guessed.push_back(guess.key);
  std::vector<LockStep> steps = std::move(commit.locks);
  std::optional<Result> result =
      commit.parts > 0 ? apply_in_parts(tables, session, std::move(commit), std::move(advice))
                       : tables.merges.apply(session, group_of(std::move(commit)), tables.now, advice);
  if (!result) return std::nullopt;
  if (result->status == Status::condition_failed) {
    if (result->number < guessed.size()) return conflict(kChanged, guessed[result->number]);
    return failed_condition(result->number - guessed.size());
  }
  if (result->ok()) result->number = take_steps(tables, session, std::move(steps)).value;
  return result;
}

}  // namespace larch::state
