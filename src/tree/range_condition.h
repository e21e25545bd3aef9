#pragma once

#include "tree/reader.h"

// A condition on a range of keys: that a read still gives the answer that it gave.
namespace larch {

// The most that the range conditions of one group may read. A page counts as its limit, another read as one.
inline constexpr size_t kMaxConditionNodes = 16384;
inline constexpr size_t kMaxConditionBytes = 4 << 20;

// `answer` is what the read got, and is ok. Only its 128-bit hash travels.
Condition same_answer(Read read, const Result& answer);

// What a Test::same_answer holds in its value.
struct RangeCondition {
  Read read;
  uint64_t hash_high = 0;
  uint64_t hash_low = 0;
  LARCH_FIELDS(read, hash_high, hash_low)

  static RangeCondition of(const Condition& condition);  // Throws Error if it is malformed.
  size_t nodes() const;
  // Adds the size of the answer to `bytes_read`, and throws `limit` once that passes kMaxConditionBytes.
  bool holds(Reader& tree, size_t& bytes_read) const;
};

}  // namespace larch
