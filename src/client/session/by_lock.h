#pragma once

#include <map>
#include <string>
#include <string_view>

#include "wire/commands.h"

namespace larch::client {

// Something for each of some locks, by mode and name.
template <class Value>
struct ByLock {
  using ByName = std::map<std::string, Value, std::less<>>;

  ByName& of(LockMode mode) { return mode == LockMode::exclusive ? exclusive : shared; }
  const ByName& of(LockMode mode) const { return mode == LockMode::exclusive ? exclusive : shared; }
  bool empty() const { return exclusive.empty() && shared.empty(); }

  // Whether test(name, mode, value) holds for any that conflicts with this lock. Descendants come last.
  template <class Test>
  bool any_against(std::string_view name, LockMode mode, const Test& test) const {
    const auto search = [&](LockMode its_mode) {
      const ByName& all = of(its_mode);
      if (all.empty()) return false;
      for (size_t end = name.find('\0'); end < name.size() - 1; end = name.find('\0', end + 1)) {
        const auto above = all.find(name.substr(0, end + 1));
        if (above != all.end() && test(above->first, its_mode, above->second)) return true;
      }
      for (auto at = all.lower_bound(name); at != all.end() && at->first.starts_with(name); ++at) {
        if (test(at->first, its_mode, at->second)) return true;
      }
      return false;
    };
    return search(LockMode::exclusive) || (mode == LockMode::exclusive && search(LockMode::shared));
  }

  ByName exclusive;
  ByName shared;
};

}  // namespace larch::client
