#pragma once

#include <cstddef>
#include <map>
#include <memory_resource>
#include <optional>
#include <set>
#include <utility>

namespace larch::gtm::rewind {

// Hands out stretches of a range that starts at 0, by best fit. It never touches them, so a free one needs no
// memory.
class Arena {
 public:
  explicit Arena(std::pmr::memory_resource* books) : by_start_(books), by_size_(books) {}

  size_t size() const { return size_; }
  std::optional<size_t> take(size_t size);
  void give_back(size_t start, size_t size);
  bool is_free(size_t start, size_t size) const;

  // How large it must be before take() succeeds, given that it has failed.
  size_t size_for(size_t wanted) const;
  void grow(size_t size);

 private:
  using Stretches = std::pmr::map<size_t, size_t>;

  void add(size_t start, size_t size);
  void remove(Stretches::iterator stretch);

  size_t size_ = 0;
  // The free stretches, no two of which touch.
  Stretches by_start_;
  std::pmr::set<std::pair<size_t, size_t>> by_size_;
};

}  // namespace larch::gtm::rewind
