#pragma once

#include <optional>

#include "state/entry.h"
#include "state/options.h"

// How groups' conditions were checked and tested before format 6, so that old entries replay as they did.
// A condition could repeat any read, and a leader could log what it had found each to be.
namespace larch::state {

// What a Test::same_answer holds in its value: a read, and the hash of the answer that it must give.
struct RangeCondition {
  Read read;
  uint64_t hash_high = 0;
  uint64_t hash_low = 0;
  LARCH_FIELDS(read, hash_high, hash_low)

  static RangeCondition on(Read read, const Result& answer);
};

// In place of check().
void check_by_old_rules(const Command& command);
// None if they all hold. Throws Error if they read too much.
std::optional<Result> test_by_old_rules(const std::vector<Condition>& conditions, Reader& tree,
                                        const Advice& advice, const Options& options, uint32_t format);

}  // namespace larch::state
