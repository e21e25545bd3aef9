#include "client/session/batching.h"

#include <algorithm>
#include <iterator>

namespace larch::client {
namespace {

// Small enough that other sessions' requests don't wait long behind one.
constexpr Load kFullBatch{1024, 256 << 10, 8};
constexpr size_t kMaxUnacknowledgedSteps = 16384;
constexpr size_t kMaxUnacknowledgedBytes = 4 << 20;

template <class T>
void move_onto(std::vector<T>& items, std::vector<T>& more) {
  items.insert(items.end(), std::make_move_iterator(more.begin()), std::make_move_iterator(more.end()));
}

bool is_increment(const Update& update) { return std::holds_alternative<Increment>(update); }

size_t splices_in(std::span<const Update> updates) {
  return static_cast<size_t>(std::ranges::count_if(updates, needs_old_value));
}

}  // namespace

Load Load::of(const Batch& batch) {
  Load load{batch.updates.size(), codec::size_of(batch), splices_in(batch.updates)};
  for (const Lock& lock : batch.locks) load.steps += lock.names.size();
  for (const Unlock& unlock : batch.unlocks) load.steps += unlock.names.size();
  return load;
}

bool Load::fits_one_batch(wire::Grain grain) const {
  return wire::fits(grain, steps, bytes) && steps <= kFullBatch.steps && bytes <= kFullBatch.bytes &&
         splices <= kFullBatch.splices;
}

bool Load::may_be_unacknowledged() const {
  return steps < kMaxUnacknowledgedSteps && bytes < kMaxUnacknowledgedBytes;
}

bool can_be_deferred(const Command& command) {
  if (std::holds_alternative<Unlock>(command) || std::holds_alternative<UnlockAll>(command)) return true;
  if (const auto* update = std::get_if<Update>(&command)) {
    const auto* piece = std::get_if<SetPiece>(update);
    return !is_increment(*update) && (piece == nullptr || piece->delimiter.size() <= kFullBatch.bytes);
  }
  const auto* group = std::get_if<Atomic>(&command);
  return group != nullptr && group->conditions.empty() &&
         std::ranges::none_of(group->updates, is_increment) &&
         splices_in(group->updates) <= kFullBatch.splices;
}

void append(Batch& batch, Batch&& later) {
  move_onto(batch.updates, later.updates);
  move_onto(batch.locks, later.locks);
  move_onto(batch.unlocks, later.unlocks);
  batch.unlock_all = batch.unlock_all || later.unlock_all;
}

Command simplest_form(Batch&& batch) {
  if (!batch.updates.empty()) return std::move(batch);
  if (batch.unlock_all) return UnlockAll{};
  if (batch.locks.empty() && batch.unlocks.size() == 1) return std::move(batch.unlocks.front());
  return std::move(batch);
}

}  // namespace larch::client
