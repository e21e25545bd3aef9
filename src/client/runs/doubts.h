#pragma once

#include <string_view>
#include <unordered_map>

namespace larch::client {

// Remembers, for some names, how many more times each must turn out well before it is trusted again.
class Doubts {
 public:
  bool empty() const { return counts_.empty(); }
  bool has(std::string_view name) const { return !counts_.empty() && counts_.contains(hash_of(name)); }
  int count(std::string_view name) const {
    const auto found = counts_.find(hash_of(name));
    return found == counts_.end() ? 0 : found->second;
  }
  void raise(std::string_view name, int count) {
    if (counts_.size() == kMostNames) counts_.clear();
    counts_[hash_of(name)] = count;
  }
  // Says whether there was any doubt.
  bool lessen(std::string_view name) {
    const auto found = counts_.find(hash_of(name));
    if (found == counts_.end()) return false;
    if (--found->second == 0) counts_.erase(found);
    return true;
  }

 private:
  static constexpr size_t kMostNames = 4096;
  static size_t hash_of(std::string_view name) { return std::hash<std::string_view>()(name); }

  std::unordered_map<size_t, int> counts_;
};

}  // namespace larch::client
