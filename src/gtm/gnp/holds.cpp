#include "gtm/gnp/holds.h"

#include <algorithm>
#include <set>
#include <utility>

namespace larch::gnp {

std::vector<Key> Holds::lacking(const std::vector<LockName>& names) const {
  std::set<Key> keys;
  for (const LockName& name : names) {
    if (!held_.contains(name.key)) keys.insert(name.key);
  }
  return {keys.begin(), keys.end()};
}

Holds::Before Holds::grant(Claim claim, const std::vector<LockName>& names) {
  Before before;
  for (const LockName& name : names) {
    Hold& hold = held_[name.key];
    before.try_emplace(name.key, hold);
    if (claim == Claim::mark) {
      hold.marked = true;
    } else {
      hold.count = claim == Claim::add_count ? hold.count + name.times : 1;
    }
  }
  return before;
}

std::vector<Key> Holds::undo(const Before& before) {
  std::vector<Key> dropped;
  for (const auto& [key, hold] : before) drop_if_free(held_.insert_or_assign(key, hold).first, dropped);
  return dropped;
}

std::vector<Key> Holds::release(Claim claim, const std::vector<LockName>& names) {
  std::vector<Key> dropped;
  for (const LockName& name : names) {
    const auto entry = held_.find(name.key);
    if (entry == held_.end()) continue;
    Hold& hold = entry->second;
    if (claim == Claim::mark) {
      hold.marked = false;
    } else {
      hold.count -= std::min<uint64_t>(hold.count, name.times);
    }
    drop_if_free(entry, dropped);
  }
  return dropped;
}

std::vector<Key> Holds::release_all(Claim claim) {
  std::vector<Key> dropped;
  for (auto entry = held_.begin(); entry != held_.end();) {
    if (claim == Claim::mark) {
      entry->second.marked = false;
    } else {
      entry->second.count = 0;
    }
    drop_if_free(entry++, dropped);
  }
  return dropped;
}

std::vector<Key> Holds::restore(const Holds& earlier) {
  std::vector<Key> dropped;
  for (const auto& [key, hold] : std::exchange(held_, earlier.held_)) {
    if (!held_.contains(key)) dropped.push_back(key);
  }
  return dropped;
}

bool Holds::would_undercut(const Holds& earlier, Claim claim, const std::vector<LockName>& names) const {
  std::map<Key, uint64_t> times;  // A name may come through several regions.
  return std::ranges::any_of(names, [&](const LockName& name) {
    const auto old = earlier.held_.find(name.key);
    if (old == earlier.held_.end()) return false;
    if (claim == Claim::mark) return old->second.marked;
    return old->second.count + (times[name.key] += name.times) > held_.at(name.key).count;
  });
}

void Holds::drop_if_free(Table::iterator entry, std::vector<Key>& dropped) {
  if (entry->second.count == 0 && !entry->second.marked) dropped.push_back(held_.extract(entry).key());
}

}  // namespace larch::gnp
