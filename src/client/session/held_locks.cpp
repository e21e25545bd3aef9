#include "client/session/held_locks.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/planted.h"

namespace larch::client {
namespace {

constexpr size_t kMostNamesWhileCovering =
    10'000;  // Far from the limit of a session, which the cluster applies.

void append_name(std::vector<Unlock>& unlocks, Key name, LockMode mode) {
  if (unlocks.empty() || unlocks.back().mode != mode || unlocks.back().names.size() == kMaxLockNames)
    unlocks.push_back({.mode = mode});
  unlocks.back().names.push_back(std::move(name));
}

}  // namespace

void HeldLocks::on_granted(const Lock& lock, const Result& grant, uint64_t call, bool is_orphan,
                           Holder holder) {
  for (const Key& name : lock.names) {
    Hold& hold = holds(lock.mode)[name.bytes];
    add_count(hold, {holder.id, holder.is_scope});
    ++hold.in_cluster;
    if (!is_orphan) hold.fence = {grant.number};
    hold.after_expiry = grant.flag;
    if (grant.flag) hold.warned_call = call;
  }
}

void HeldLocks::add_count(Hold& hold, Count count) {
  hold.counts.insert(std::ranges::upper_bound(hold.counts, count), count);
  ++counts_[count.holder];
  if (count.is_scope) ++of_scopes_;
}

bool HeldLocks::remove_count(Hold& hold, Count count) {
  const auto* after = std::ranges::upper_bound(hold.counts, count);
  if (after == hold.counts.begin() || *(after - 1) != count) return false;
  hold.counts.erase(after - 1);
  if (--counts_[count.holder] == 0) counts_.erase(count.holder);
  if (count.is_scope) --of_scopes_;
  return true;
}

// If a third party unlocks for one of several sharers, nobody can tell whose the other bare counts are.
bool HeldLocks::take_count(Hold& hold, Holder holder) {
  LARCH_CHECK(hold.counts.size() == hold.covered + hold.in_cluster);
  if (remove_count(hold, {holder.id, holder.is_scope}) || remove_count(hold, {holder.id, !holder.is_scope}))
    return true;
  if (holder.is_scope) return false;
  if (remove_count(hold, {})) return true;
  std::vector<Count> bare;
  std::ranges::remove_copy_if(hold.counts, std::back_inserter(bare), &Count::is_scope);
  if (bare.empty() || bare.front() == bare.back()) return !bare.empty() && remove_count(hold, bare.front());
  for (const Count& count : bare) remove_count(hold, count);
  for (size_t left = 1; left < bare.size(); ++left) add_count(hold, {});
  return true;
}

bool HeldLocks::bind_to_scope(const Unlock& grant, HolderId holder) {
  size_t bound = 0;
  for (const Key& name : grant.names) {
    const auto found = holds(grant.mode).find(name.bytes);
    if (found == holds(grant.mode).end() || !remove_count(found->second, {holder})) continue;
    add_count(found->second, {holder, true});
    ++bound;
  }
  return bound == grant.names.size();
}

bool HeldLocks::any_rival(std::string_view name, LockMode mode, std::optional<HolderId> holder,
                          absl::FunctionRef<bool(HolderId)> test) const {
  if (holder && are_all_of(*holder)) return false;
  return holds_.any_against(name, mode, [&](const auto& /*name*/, LockMode /*mode*/, const Hold& hold) {
    for (const auto* at = hold.counts.begin(); at != hold.counts.end();
         at = std::upper_bound(at, hold.counts.end(), Count{at->holder, true})) {
      if (at->holder != holder && test(at->holder)) return true;
    }
    return false;
  });
}

bool HeldLocks::has_rival(const Key& name, LockMode mode, HolderId holder) const {
  return any_rival(name.bytes, mode, holder, [](HolderId /*any*/) { return true; });
}

bool HeldLocks::has_rival(const Lock& lock, HolderId holder) const {
  return std::ranges::any_of(lock.names, [&](const Key& name) { return has_rival(name, lock.mode, holder); });
}

bool HeldLocks::has(const Key& name, LockMode mode, HolderId holder) const {
  const auto found = holds(mode).find(name.bytes);
  return found != holds(mode).end() &&
         std::ranges::binary_search(found->second.counts, holder, {}, &Count::holder);
}

bool HeldLocks::would_take_anothers(const Key& name, LockMode mode, HolderId holder) const {
  return has(name, mode) && !has(name, mode, holder) && !has(name, mode, HolderId{}) &&
         !std::ranges::all_of(holds(mode).at(name.bytes).counts, &Count::is_scope);
}

std::vector<Unlock> HeldLocks::all_for(HolderId holder) const {
  const bool has_own = has_any(holder);
  std::vector<Unlock> unlocks;
  for (const LockMode mode : {LockMode::exclusive, LockMode::shared}) {
    for (const auto& [name, hold] : holds(mode)) {
      for (const Count& count : hold.counts) {
        if (has_own ? count.holder == holder : !count.is_scope) append_name(unlocks, {name}, mode);
      }
    }
  }
  return unlocks;
}

std::vector<Key> HeldLocks::take_warned(uint64_t call) {
  std::vector<Key> names;
  if (call == 0) return names;
  for (auto& [name, hold] : holds_.exclusive) {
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
    if (const Hold* cover = in_cluster(holds_.exclusive, name.substr(0, end + 1))) return cover;
  }
  return mode == LockMode::shared ? in_cluster(holds_.shared, name) : nullptr;
}

std::optional<Result> HeldLocks::take_covered(const Lock& lock, Holder holder) {
  // So that one call can always hand them all to the cluster.
  if (covered_ + lock.names.size() > kMaxLockNames) return std::nullopt;
  if (holds_.exclusive.size() + holds_.shared.size() > kMostNamesWhileCovering) return std::nullopt;
  if (would_pass_count_limit(lock) || has_rival(lock, holder.id)) return std::nullopt;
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
    Hold& hold = holds(lock.mode)[name.bytes];
    add_count(hold, {holder.id, holder.is_scope});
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

Batch HeldLocks::release(const Unlock& unlock, Holder holder) {
  Holds& held = holds(unlock.mode);
  Unlock rest{.mode = unlock.mode};
  for (const Key& name : unlock.names) {
    const auto found = held.find(name.bytes);
    if (found != held.end() && !take_count(found->second, holder)) continue;
    if (found == held.end() || found->second.covered == 0) rest.names.push_back(name);
    if (found == held.end()) continue;
    Hold& hold = found->second;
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
  for (const Holds* holds : {&holds_.exclusive, &holds_.shared}) {
    for (const auto& [name, hold] : *holds) spans.push_back(Span::subtree({name}));
  }
  return coarsened(united(std::move(spans)), {kMostFreedSpans, 4 << 10});
}

std::vector<LockStep> HeldLocks::for_cluster(const std::vector<LockStep>& steps, Holder holder) const {
  if (covered_ == 0 && are_all_of(holder.id)) return steps;
  return HeldLocks(*this).on_committed(steps, {}, false, holder);
}

std::vector<LockStep> HeldLocks::on_committed(const std::vector<LockStep>& steps, Fence fence, bool is_orphan,
                                              Holder holder) {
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
