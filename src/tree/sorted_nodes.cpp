#include "tree/sorted_nodes.h"

#include "base/prefetch.h"

namespace larch {

size_t SortedNodes::lower_bound(std::string_view key) const {
  size_t first = 0;
  for (size_t count = size(), step = 0; count > 0; ++step) {
    // The buffer is seldom in the processor's cache, so the next three steps' nodes are fetched together.
    for (size_t eighth = 1; step % 3 == 0 && eighth < 8; ++eighth) {
      prefetch(&buffer_[starts_[first + count * eighth / 8]]);
    }
    const size_t half = count / 2;
    if (this->key(first + half) < key) {
      first += half + 1;
      count -= half + 1;
    } else {
      count = half;
    }
  }
  return first;
}

std::optional<std::string_view> SortedNodes::get(std::string_view key) const {
  const size_t position = lower_bound(key);
  if (position == size() || this->key(position) != key) return std::nullopt;
  return value(position);
}

}  // namespace larch
