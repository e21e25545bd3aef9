#pragma once

namespace larch {

// What can be done to a block, beside reads, writes and lock calls.
enum class BlockStep {
  begin_level,
  // Ends the innermost. If a write has failed in it, it is undone, and this fails likewise. So does the level
  // around it, unless the program has taken this result before it ends that one.
  keep_level,
  undo_level,
  check,  // Fails as `conflict` if anything that it has read has changed.
  // `nodes`: the sum of each increment, and then by key those that an add left to the cluster.
  // With `condition_failed`, `number` is the position.
  commit,
  roll_back,
  retry,  // Unless it may have applied: starts it afresh, once it has a turn at what it needed before.
  // A check and a rollback, for work that has failed. Only if this is ok was its cause true.
  give_up,
};

}  // namespace larch
