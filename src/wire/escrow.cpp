#include "wire/escrow.h"

#include <algorithm>

#include "base/codec.h"
#include "base/overloaded.h"

namespace larch::wire {
namespace {

// None, for a kind that always waits for its commit.
std::optional<size_t> steps_in(const Command& command) {
  using Steps = std::optional<size_t>;
  return std::visit(
      Overloaded{
          [](const Update& /*update*/) -> Steps { return 1; },
          [](const Atomic& group) -> Steps { return group.conditions.size() + group.updates.size(); },
          [](const Lock& lock) -> Steps { return lock.names.size(); },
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

bool fits_escrow(const Command& command) {
  const std::optional<size_t> steps = steps_in(command);
  return steps && *steps <= kMaxEscrowedSteps && std::ranges::none_of(updates_of(command), rewrites_value) &&
         codec::size_of(command) <= kMaxEscrowedBytes && is_valid(command);
}

bool needs_preview(const Command& command) {
  const auto* group = std::get_if<Atomic>(&command);
  return std::holds_alternative<Lock>(command) || (group != nullptr && !group->conditions.empty()) ||
         std::ranges::any_of(updates_of(command),
                             [](const Update& each) { return std::holds_alternative<Increment>(each); });
}

}  // namespace larch::wire
