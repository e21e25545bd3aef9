#pragma once

namespace larch {

// What can be done to a block, beside reads, writes and lock calls.
enum class BlockStep {
  begin_level,
  keep_level,  // Ends the innermost. If a write has failed in it, it is undone, and this fails likewise.
  undo_level,
  check,  // Fails as `conflict` if anything that it has read has changed.
  // `nodes`: the sum of each increment, and then by key those that an add left to the cluster.
  // With `condition_failed`, `number` is the position.
  commit,
  roll_back,
  retry,  // Unless it may have applied: starts it afresh, once it has a turn at what it needed before.
};

}  // namespace larch
