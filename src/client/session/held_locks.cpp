#include "client/session/held_locks.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/planted.h"

namespace larch::client {
namespace {

constexpr size_t kMostNamesWhileCovering =
    10'000;  // Far from the limit of a session, which the cluster applies.

}  // namespace

void HeldLocks::on_granted(const Lock& lock, const Result& grant, uint64_t call, bool is_orphan,
                           HolderId holder) {
  for (const Key& name : lock.names) {
    Hold& hold = add_holder(name, lock.mode, holder);
    ++hold.in_cluster;
    if (!is_orphan) hold.fence = {grant.number};
    hold.after_expiry = grant.flag;
    if (grant.flag) hold.warned_call = call;
  }
}

HeldLocks::Hold& HeldLocks::add_holder(const Key& name, LockMode mode, HolderId holder) {
  only_holder_ = empty() || only_holder_ == holder ? std::optional(holder) : std::nullopt;
  Hold& hold = holds(mode)[name.bytes];
  hold.holders.push_back(holder);
  return hold;
}

// If a third party unlocks for one of several sharers, nobody can tell whose the rest are.
void HeldLocks::remove_holder(Hold& hold, HolderId holder) {
  auto& holders = hold.holders;
  LARCH_CHECK(holders.size() == hold.covered + hold.in_cluster);
  if (const auto own = std::find(holders.rbegin(), holders.rend(), holder); own != holders.rend()) {
    std::swap(*own, holders.back());
  } else if (std::ranges::adjacent_find(holders, std::not_equal_to()) != holders.end()) {
    std::ranges::fill(holders, HolderId{});
  }
  holders.pop_back();
}

std::vector<HolderId> HeldLocks::rivals_of(const Lock& lock, HolderId holder) const {
  std::vector<HolderId> rivals;
  if (only_holder_ == holder) return rivals;
  const auto note = [&](const Hold& hold) {
    std::ranges::remove_copy(hold.holders, std::back_inserter(rivals), holder);
  };
  const auto search = [&](const Holds& held, std::string_view name) {
    for (size_t end = name.find('\0'); end < name.size() - 1; end = name.find('\0', end + 1)) {
      if (const auto above = held.find(name.substr(0, end + 1)); above != held.end()) note(above->second);
    }
    for (auto at = held.lower_bound(name); at != held.end() && at->first.starts_with(name); ++at)
      note(at->second);
  };
  for (const Key& name : lock.names) {
    search(exclusive_, name.bytes);
    if (lock.mode == LockMode::exclusive) search(shared_, name.bytes);
  }
  return rivals;
}

bool HeldLocks::has(const Key& name, LockMode mode, HolderId holder) const {
  const auto found = holds(mode).find(name.bytes);
  return found != holds(mode).end() && std::ranges::count(found->second.holders, holder) > 0;
}

bool HeldLocks::has_any(HolderId holder) const {
  const auto is_its = [holder](const auto& each) {
    return std::ranges::count(each.second.holders, holder) > 0;
  };
  return std::ranges::any_of(exclusive_, is_its) || std::ranges::any_of(shared_, is_its);
}

std::vector<Key> HeldLocks::take_warned(uint64_t call) {
  std::vector<Key> names;
  if (call == 0) return names;
  for (auto& [name, hold] : exclusive_) {
    if (hold.warned_call != call) continue;
    hold.warned_call = 0;
    names.push_back({name});
  }
  return names;
}

size_t HeldLocks::count_of(const Key& name, LockMode mode) const {
  const auto found = holds(mode).find(name.bytes);
  return found == holds(mode).end() ? 0 : found->second.in_cluster + found->second.covered;
}

bool HeldLocks::would_pass_count_limit(const Lock& lock) const {
  return std::ranges::any_of(lock.names, [&](const Key& name) {
    const size_t count = count_of(name, lock.mode);
    return count + lock.names.size() > kMaxLockCount &&
           count + static_cast<size_t>(std::ranges::count(lock.names, name)) > kMaxLockCount;
  });
}

const HeldLocks::Hold* HeldLocks::cover_of(std::string_view name, LockMode mode) const {
  const auto in_cluster = [](const Holds& holds, std::string_view key) {
    const auto found = holds.find(key);
    return found != holds.end() && found->second.in_cluster > 0 ? &found->second : nullptr;
  };
  for (size_t end = name.find('\0'); end != std::string_view::npos; end = name.find('\0', end + 1)) {
    if (const Hold* cover = in_cluster(exclusive_, name.substr(0, end + 1))) return cover;
  }
  return mode == LockMode::shared ? in_cluster(shared_, name) : nullptr;
}

std::optional<Result> HeldLocks::take_covered(const Lock& lock, HolderId holder) {
  // So that one call can always hand them all to the cluster.
  if (covered_ + lock.names.size() > kMaxLockNames) return std::nullopt;
  if (exclusive_.size() + shared_.size() > kMostNamesWhileCovering) return std::nullopt;
  if (would_pass_count_limit(lock) || !rivals_of(lock, holder).empty()) return std::nullopt;
  Result grant;
  Fence fence;
  for (const Key& name : lock.names) {
    const Hold* cover = cover_of(name.bytes, lock.mode);
    if (cover == nullptr) return std::nullopt;
    const auto own = holds(lock.mode).find(name.bytes);
    fence = std::max({fence, cover->fence, own == holds(lock.mode).end() ? Fence{} : own->second.fence});
    grant.flag = grant.flag || cover->after_expiry;
  }
  for (const Key& name : lock.names) {
    Hold& hold = add_holder(name, lock.mode, holder);
    ++hold.covered;
    hold.fence = fence;
    hold.after_expiry = grant.flag;
  }
  covered_ += lock.names.size();
  grant.number = fence.value;
  return grant;
}

bool HeldLocks::is_covered(const Unlock& unlock) const {
  return unlock.names.size() <= covered_ && std::ranges::all_of(unlock.names, [&](const Key& name) {
           const auto found = holds(unlock.mode).find(name.bytes);
           return found != holds(unlock.mode).end() &&
                  static_cast<size_t>(std::ranges::count(unlock.names, name)) <= found->second.covered;
         });
}

Batch HeldLocks::release(const Unlock& unlock, HolderId holder) {
  Holds& held = holds(unlock.mode);
  Unlock rest{.mode = unlock.mode};
  for (const Key& name : unlock.names) {
    const auto found = held.find(name.bytes);
    if (found == held.end() || found->second.covered == 0) rest.names.push_back(name);
    if (found == held.end()) continue;
    Hold& hold = found->second;
    remove_holder(hold, holder);
    if (hold.covered > 0) {
      --hold.covered;
      --covered_;
    } else {
      LARCH_CHECK(hold.in_cluster > 0);
      --hold.in_cluster;
    }
    if (hold.covered + hold.in_cluster == 0) held.erase(found);
  }

  Batch batch;
  if (unlock.mode == LockMode::exclusive && covered_ > 0 && !planted(Bug::orphan_covered_lock)) {
    for (const LockMode mode : {LockMode::exclusive, LockMode::shared}) {
      if (Lock lock = uncovered_below(rest.names, mode); !lock.names.empty())
        batch.locks.push_back(std::move(lock));
    }
  }
  if (!rest.names.empty()) batch.unlocks.push_back(std::move(rest));
  return batch;
}

// From here on they are the cluster's. An ancestor comes first, and then covers its own descendants.
Lock HeldLocks::uncovered_below(const std::vector<Key>& freed, LockMode mode) {
  Lock lock{.mode = mode};
  Holds& held = holds(mode);
  for (const Key& root : freed) {
    for (auto at = held.lower_bound(root.bytes); at != held.end() && at->first.starts_with(root.bytes);
         ++at) {
      Hold& hold = at->second;
      if (hold.covered == 0 || cover_of(at->first, mode) != nullptr) continue;
      lock.names.push_back({at->first});
      hold.in_cluster = 1;
      --hold.covered;
      --covered_;
    }
  }
  return lock;
}

Batch HeldLocks::release_all() {
  std::vector<Span> released = take_spans_to_free();
  *this = {};
  released_ = std::move(released);
  return {.unlock_all = true};
}

std::vector<Span> HeldLocks::take_spans_to_free() {
  std::vector<Span> spans = std::exchange(released_, {});
  for (const Holds* holds : {&exclusive_, &shared_}) {
    for (const auto& [name, hold] : *holds) spans.push_back(Span::subtree({name}));
  }
  return coarsened(united(std::move(spans)), {kMostFreedSpans, 4 << 10});
}

std::vector<LockStep> HeldLocks::for_cluster(const std::vector<LockStep>& steps) const {
  return covered_ == 0 ? steps : HeldLocks(*this).on_committed(steps, {}, false, {});
}

std::vector<LockStep> HeldLocks::on_committed(const std::vector<LockStep>& steps, Fence fence, bool is_orphan,
                                              HolderId holder) {
  std::vector<LockStep> sent;
  const Result grant{.number = fence.value};
  for (const LockStep& step : steps) {
    if (const auto* unlock = std::get_if<Unlock>(&step)) {
      const Batch rest = release(*unlock, holder);
      sent.insert(sent.end(), rest.locks.begin(), rest.locks.end());
      sent.insert(sent.end(), rest.unlocks.begin(), rest.unlocks.end());
      continue;
    }
    if (const auto* lock = std::get_if<Lock>(&step)) on_granted(*lock, grant, 0, is_orphan, holder);
    if (std::holds_alternative<UnlockAll>(step)) *this = {};
    sent.push_back(step);
  }
  return sent;
}

}  // namespace larch::client
