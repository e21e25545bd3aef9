#include "gateway/omi/client_locks.h"

#include <algorithm>

namespace larch::omi {

bool ClientLocks::held_by_another(const Key& name, std::string_view client) const {
  for (size_t depth = name.depth(); depth-- > 0;) {
    const auto above = holds_.find(ancestor_of(name.bytes, depth));
    if (above != holds_.end() && above->second.client != client) return true;
  }
  return std::any_of(holds_.lower_bound(name.bytes), holds_.lower_bound(Span::subtree(name).end),
                     [&](const auto& hold) { return hold.second.client != client; });
}

bool ClientLocks::all_held_by(std::string_view client) const {
  return std::all_of(holds_.begin(), holds_.end(),
                     [&](const auto& hold) { return hold.second.client == client; });
}

void ClientLocks::add(const Key& name, const std::string& client) {
  ++holds_.try_emplace(name.bytes, Hold{client}).first->second.count;
}

bool ClientLocks::remove(const Key& name, std::string_view client) {
  const auto hold = holds_.find(name.bytes);
  if (hold == holds_.end() || hold->second.client != client) return false;
  if (--hold->second.count == 0) holds_.erase(hold);
  return true;
}

std::vector<Key> ClientLocks::remove_some(std::string_view client, size_t most) {
  std::vector<Key> names;
  for (auto at = holds_.begin(); at != holds_.end() && names.size() < most;) {
    auto& [name, hold] = *at;
    if (hold.client == client) {
      const size_t taken = std::min(hold.count, most - names.size());
      names.insert(names.end(), taken, Key{name});
      hold.count -= taken;
    }
    at = hold.count == 0 ? holds_.erase(at) : std::next(at);
  }
  return names;
}

}  // namespace larch::omi
