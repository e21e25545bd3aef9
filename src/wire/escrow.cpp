#include "wire/escrow.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

#include "base/codec.h"
#include "base/overloaded.h"
#include "base/planted.h"

namespace larch::wire {
namespace {

// A replay can test its reads only by their proof, and can't tell whether it was logged in time.
std::optional<size_t> steps_in(const Commit& commit) {
  if (commit.deadline.value && !planted(Bug::deadline_in_escrow)) return std::nullopt;
  if (commit.parts > 0 || commit.refusal || !commit.clock.is_trivial() ||
      (!commit.reads.empty() && commit.proof.empty()))
    return std::nullopt;
  size_t steps = commit.guesses.size() + commit.conditions.size() + commit.updates.size();
  for (const LockStep& step : commit.locks) {
    const auto* brief = std::get_if<BriefLock>(&step);
    const Lock* lock = brief != nullptr ? &brief->lock : std::get_if<Lock>(&step);
    steps += lock != nullptr ? lock->names.size() : 1;
  }
  return steps;
}

// None, for a kind that always waits for its commit.
std::optional<size_t> steps_in(const Command& command) {
  using Steps = std::optional<size_t>;
  return std::visit(
      Overloaded{
          [](const Update& /*update*/) -> Steps { return 1; },
          [](const Atomic& group) -> Steps { return group.conditions.size() + group.updates.size(); },
          [](const Commit& commit) { return steps_in(commit); },
          [](const Lock& lock) { return lock.is_berth.value ? Steps() : Steps(lock.names.size()); },
          [](const Unlock& /*unlock*/) -> Steps { return 1; },
          [](const UnlockAll& /*unlock*/) -> Steps { return 1; },
          [](const Batch& batch) { return batch.locks.empty() ? Steps(batch.updates.size()) : Steps(); },
          [](const auto& /*other*/) { return Steps(); }},
      command);
}

// A few bytes of these can write a megabyte.
bool rewrites_value(const Update& update) {
  return std::holds_alternative<SetPiece>(update) || std::holds_alternative<SetExtract>(update);
}

}  // namespace

CallMark mark_of_call(SessionId session, RequestNumber number) {
  const std::array both{session.value, number.value};
  return static_cast<CallMark>(XXH3_64bits(both.data(), sizeof both));
}

bool fits_escrow(const Command& command) { return checked_fits_escrow(command) && is_valid(command); }

bool checked_fits_escrow(const Command& command) {
  const std::optional<size_t> steps = steps_in(command);
  const size_t most_bytes =
      std::holds_alternative<Commit>(command) ? kMaxEscrowedCommitBytes : kMaxEscrowedBytes;
  return steps && *steps <= kMaxEscrowedSteps && std::ranges::none_of(updates_of(command), rewrites_value) &&
         codec::size_of(command) <= most_bytes;
}

bool needs_preview(const Command& command) {
  return locks_in(command) > 0 || conditions_in(command) > 0 ||
         std::ranges::any_of(updates_of(command),
                             [](const Update& each) { return std::holds_alternative<Increment>(each); });
}

}  // namespace larch::wire
