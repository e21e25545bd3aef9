#include "cache/arena.h"

#include "base/check.h"

namespace larch::cache {
namespace {

size_t aligned(size_t bytes) {
  return (bytes + Arena::kAlignment - 1) / Arena::kAlignment * Arena::kAlignment;
}

}  // namespace

Arena::Arena(size_t bytes) { add_gap(0, bytes); }

std::optional<size_t> Arena::take(size_t bytes) {
  bytes = aligned(bytes);
  const auto best = by_size_.lower_bound({bytes, 0});
  if (best == by_size_.end()) return std::nullopt;
  const auto [size, offset] = *best;
  remove_gap(gaps_.find(offset));
  add_gap(offset + bytes, size - bytes);
  return offset;
}

void Arena::give_back(size_t offset, size_t bytes) {
  size_t end = offset + aligned(bytes);
  LARCH_CHECK(gaps_.lower_bound(offset) == gaps_.lower_bound(end));  // No part is given back twice.
  if (const auto next = gaps_.find(end); next != gaps_.end()) {
    end += next->second;
    remove_gap(next);
  }
  if (auto last = gaps_.lower_bound(offset); last != gaps_.begin()) {
    --last;
    LARCH_CHECK(last->first + last->second <= offset);
    if (last->first + last->second == offset) {
      offset = last->first;
      remove_gap(last);
    }
  }
  add_gap(offset, end - offset);
}

void Arena::add_gap(size_t offset, size_t bytes) {
  if (bytes == 0) return;
  gaps_.emplace(offset, bytes);
  by_size_.emplace(bytes, offset);
}

void Arena::remove_gap(Gaps::iterator gap) {
  LARCH_CHECK(gap != gaps_.end() && gaps_.size() == by_size_.size());
  by_size_.erase({gap->second, gap->first});
  gaps_.erase(gap);
}

}  // namespace larch::cache
