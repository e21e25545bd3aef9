#pragma once

#include "wire/commands.h"
#include "wire/grain.h"

// How deferred writes are gathered into batches.
namespace larch::client {

// What a batch holds, or what a session has unacknowledged.
struct Load {
  size_t steps = 0;
  size_t bytes = 0;
  size_t splices = 0;  // Set piece and set extract, each of which may write a whole value.

  static Load of(const Batch& batch);
  Load operator+(const Load& other) const {
    return {steps + other.steps, bytes + other.bytes, splices + other.splices};
  }
  Load operator-(const Load& other) const {
    return {steps - other.steps, bytes - other.bytes, splices - other.splices};
  }
  bool fits_one_batch(wire::Grain grain) const;
  bool may_be_unacknowledged() const;
};

// Whether a checked command has no result, and can't fail in a batch if it wouldn't alone.
bool can_be_deferred(const Command& command);

// The cluster takes a batch's locks before it makes its unlocks, so an earlier unlock could free a later
// lock.
inline bool may_append(const Batch& batch, const Batch& later) {
  return later.locks.empty() || batch.unlocks.empty();
}
// A batch applies at one instant, so it makes no difference that its updates come before its unlocks.
void append(Batch& batch, Batch&& later);

// A lone unlock is sent as itself, for which the leader can hand the lock on early.
Command simplest_form(Batch&& batch);

}  // namespace larch::client
