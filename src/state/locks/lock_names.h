#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <string_view>

#include "wire/commands.h"

// Maps from lock names, and searches that touch only the names that overlap one.
// Each search calls `test(name, value)` in collation order until it returns true, and says whether it did.
namespace larch::state {

inline constexpr std::array kLockModes{LockMode::exclusive, LockMode::shared};

inline std::span<const LockMode> modes_against(LockMode mode) {
  return std::span(kLockModes).first(mode == LockMode::exclusive ? 2 : 1);
}

// A map for each mode, so that a shared request never steps over shared locks.
template <class Value>
class ByModeAndName {
 public:
  using Names = std::map<std::string, Value, std::less<>>;

  Names& operator[](LockMode mode) { return mode == LockMode::exclusive ? exclusive_ : shared_; }
  const Names& operator[](LockMode mode) const { return mode == LockMode::exclusive ? exclusive_ : shared_; }
  size_t size() const { return exclusive_.size() + shared_.size(); }

 private:
  Names exclusive_;
  Names shared_;
};

// The name and its ancestors.
template <class Names, class Test>
bool any_above(Names& names, std::string_view name, Test test) {
  if (names.empty()) return false;
  for (size_t end = name.find('\0'); end != std::string_view::npos; end = name.find('\0', end + 1)) {
    const auto found = names.find(name.substr(0, end + 1));
    if (found != names.end() && test(found->first, found->second)) return true;
  }
  return false;
}

// The name and its descendants.
template <class Names, class Test>
bool any_below(Names& names, std::string_view name, Test test) {
  for (auto at = names.lower_bound(name); at != names.end() && at->first.starts_with(name); ++at) {
    if (test(at->first, at->second)) return true;
  }
  return false;
}

template <class Names, class Test>
bool any_overlapping(Names& names, std::string_view name, Test test) {
  return any_above(names, name.substr(0, name.size() - 1), test) || any_below(names, name, test);
}

// Whether a sorted list has the name or a descendant.
inline bool any_at_or_below(std::span<const Key> sorted, std::string_view name) {
  const auto bytes = [](const Key& key) { return std::string_view(key.bytes); };
  const auto first = std::ranges::lower_bound(sorted, name, {}, bytes);
  return first != sorted.end() && first->bytes.starts_with(name);
}

}  // namespace larch::state
