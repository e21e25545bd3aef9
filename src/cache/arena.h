#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <set>
#include <utility>

namespace larch::cache {

// Hands out parts of a block of memory, as offsets. It takes the smallest gap that fits, so that pages which
// have never been touched stay so.
class Arena {
 public:
  static constexpr size_t kAlignment = 64;

  explicit Arena(size_t bytes);

  std::optional<size_t> take(size_t bytes);  // Not zero.
  void give_back(size_t offset, size_t bytes);

 private:
  using Gaps = std::map<size_t, size_t>;  // Sizes, by offset.

  void add_gap(size_t offset, size_t bytes);
  void remove_gap(Gaps::iterator gap);

  Gaps gaps_;
  std::set<std::pair<size_t, size_t>> by_size_;  // Size and offset.
};

}  // namespace larch::cache
