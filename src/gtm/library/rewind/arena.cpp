#include "gtm/library/rewind/arena.h"

#include "base/check.h"

namespace larch::gtm::rewind {

std::optional<size_t> Arena::take(size_t size) {
  const auto best = by_size_.lower_bound({size, 0});
  if (best == by_size_.end()) return std::nullopt;
  const auto [found, start] = *best;
  remove(by_start_.find(start));
  if (found > size) add(start + size, found - size);
  return start;
}

void Arena::give_back(size_t start, size_t size) {
  size_t end = start + size;
  const auto next = by_start_.lower_bound(start);
  LARCH_CHECK(end <= (next != by_start_.end() ? next->first : size_));
  if (next != by_start_.begin()) {
    const auto previous = std::prev(next);
    LARCH_CHECK(previous->first + previous->second <= start);
    if (previous->first + previous->second == start) {
      start = previous->first;
      remove(previous);
    }
  }
  if (next != by_start_.end() && next->first == end) {
    end += next->second;
    remove(next);
  }
  add(start, end - start);
}

bool Arena::is_free(size_t start, size_t size) const {
  auto stretch = by_start_.upper_bound(start);
  if (stretch == by_start_.begin()) return false;
  --stretch;
  return stretch->first + stretch->second >= start + size;
}

size_t Arena::size_for(size_t wanted) const {
  return (size_ > 0 && is_free(size_ - 1, 1) ? by_start_.rbegin()->first : size_) + wanted;
}

void Arena::grow(size_t size) {
  const size_t end = std::exchange(size_, size);
  give_back(end, size - end);
}

void Arena::add(size_t start, size_t size) {
  by_start_.emplace(start, size);
  by_size_.emplace(size, start);
}

void Arena::remove(Stretches::iterator stretch) {
  by_size_.erase({stretch->second, stretch->first});
  by_start_.erase(stretch);
}

}  // namespace larch::gtm::rewind
