#include "state/locks/holds.h"

#include <algorithm>
#include <tuple>

#include "base/check.h"
#include "base/planted.h"

namespace larch::state {
namespace {

HoldKey key_of(const Stake& hold, const std::string& name) {
  return {hold.holder->key, {mode_of(hold.kind), name}};
}

// Every M process holds its job number so, and that is no sign of a stuck lock.
bool is_held_for_life(const LockNode& node) {
  static const Key kJobs = Key::of(local_lock_name("%LarchJob"));
  const LockNode* top = &node;
  while (!top->parent->is_root()) top = top->parent;
  return top->in_parent->first == kJobs.bytes;
}

}  // namespace

Holds::Holds(const Options& options, Ledger& ledger, Shares& shares, LockTree& tree, Waits& waits,
             const LockRows& rows)
    : ledger_(ledger), tree_(tree), waits_(waits), warnings_(options, ledger, rows), load_(shares) {
  for (const auto& [key, ending] : rows.endings) {
    Holder& holder = *(ended_[key] = std::make_unique<Holder>());
    holder.key = key;
    holder.ending = ending;
    if (ending.why == Freeing::expired) ++expired_holders_;
  }
  // The nodes are made in the order of the rows, which is nearly that of names, and far quicker.
  struct Loaded {
    std::pair<ClusterTime, Fence> granted;
    const std::pair<HoldKey, HoldRow>* row;
    LockNode* node;
  };
  std::vector<Loaded> all;
  all.reserve(rows.holds.size());
  for (const auto& row : rows.holds)
    all.push_back({{row.second.since, row.second.fence}, &row, &tree_.make(row.first.name.bytes)});
  // The order of granting is also that of removal, so it must be as before a restart.
  std::ranges::sort(all, {}, [](const Loaded& each) {
    return std::tie(each.granted, each.row->first.name, each.row->first.holder);
  });
  for (const Loaded& each : all) {
    const auto& [key, row] = *each.row;
    const auto ended = ended_.find(key.holder);
    Holder& holder = ended != ended_.end() ? *ended->second : make_holder(key.holder);
    insert(holder, key.name.mode, *each.node, row, key.name.bytes.size());
    if (holder.ending) ++ended_count_;
  }
}

Holder& Holds::make_holder(HolderKey key) {
  std::unique_ptr<Holder>& holder = live_[key.session];
  if (!holder) {
    holder = std::make_unique<Holder>();
    holder->key = key;
  }
  return *holder;
}

void Holds::add(SessionId session, LockMode mode, const std::string& name, const HoldRow& grant) {
  const auto later = ended_.lower_bound({session + 1});
  const HolderKey last = later == ended_.begin() ? HolderKey{} : std::prev(later)->first;
  Holder& holder = make_holder({session, last.session == session ? last.generation + 1 : 0});
  LockNode& node = tree_.make(name);
  if (Stake* hold = holder.stake(node, here(mode))) {
    ++hold->count;
    hold->clears_warning |= grant.clears_warning;
    return save(*hold, name);
  }
  ledger_.insert(Table::holds, key_of(insert(holder, mode, node, grant, name.size()), name), grant);
}

Stake& Holds::insert(Holder& holder, LockMode mode, LockNode& node, const HoldRow& row, size_t bytes) {
  LockLoad load{1, bytes};
  const auto stake_at = [&](LockNode& at, Kind kind) -> Stake& {
    const auto [place, is_new] = holder.stakes.try_emplace({&at, kind});
    Stake& stake = place->second;
    if (!is_new) return stake;
    stake = {{.since = row.since}, &holder, &at, kind};
    stake.held_before = static_cast<uint32_t>(holder.load.names);
    at.add(stake);
    ++load.nodes;
    return stake;
  };
  for (LockNode* at = node.parent; !at->is_root(); at = at->parent) ++stake_at(*at, below(mode)).count;
  Stake& hold = stake_at(node, here(mode));
  static_cast<HoldRow&>(hold) = row;
  holder.holds.push_back(hold);
  if (!is_held_for_life(node)) by_age_.push_back(hold);
  holder.load += load;
  if (!holder.ending) load_.add(holder.key.session, load);
  return hold;
}

void Holds::unlock(Stake& hold, const std::string& name) {
  LARCH_CHECK(hold.count > 0 && !hold.holder->ending);
  if (--hold.count > 0) return save(hold, name);
  if (hold.clears_warning) warnings_.clear(name, warnings_.next_sequence(), expired_holders_ > 0);
  const Holder& holder = *hold.holder;
  load_.remove(holder.key.session, remove(hold, name));
  LARCH_CHECK(!holder.holds.empty() || holder.wait == nullptr);  // Or the wait would outlive its holder.
  if (holder.holds.empty()) live_.erase(SessionId{holder.key.session});
}

LockLoad Holds::remove(Stake& hold, const std::string& name) {
  ledger_.erase(Table::holds, key_of(hold, name));
  Holder& holder = *hold.holder;
  LockNode& node = *hold.node;
  const Kind above = below(mode_of(hold.kind));
  LockLoad load{1, name.size()};
  const auto erase = [&](Stake& stake) {
    LockNode& at = *stake.node;
    at.remove(stake);
    if (!holder.obstacles.empty()) holder.obstacles.erase(&stake);
    holder.stakes.erase({&at, stake.kind});
    if (!holder.ending) waits_.wake_at(at);
    ++load.nodes;
  };
  holder.holds.erase(hold);
  if (ByAge::is_in_one(hold)) by_age_.erase(hold);
  erase(hold);
  for (LockNode* at = node.parent; !at->is_root(); at = at->parent) {
    if (Stake& stake = *holder.stake(*at, above); --stake.count == 0) erase(stake);
  }
  LockTree::prune(node);
  holder.load -= load;
  return load;
}

void Holds::end_all(SessionId session, Freeing why, size_t& work) {
  const auto found = live_.extract(session);
  LARCH_CHECK(!found.empty());
  Holder& holder = *found.mapped();
  LARCH_CHECK(holder.wait == nullptr);
  holder.ending = {why, warnings_.next_sequence()};
  load_.remove(session, holder.load);
  for (const Stake* obstacle : std::exchange(holder.obstacles, {})) waits_.wake_at(*obstacle->node);
  if (holder.load.work() <= work) {
    work -= holder.load.work();
    while (!holder.holds.empty()) remove_oldest_of(holder);
    return;
  }
  ledger_.insert(Table::ended_holders, holder.key, *holder.ending);
  ended_count_ += holder.load.names;
  if (why == Freeing::expired) ++expired_holders_;
  ended_[holder.key] = std::move(found.mapped());
}

void Holds::remove_ended(size_t work) {
  while (work > 0 && !ended_.empty()) {
    Holder& holder = *ended_.begin()->second;
    work -= std::min(work, remove_oldest_of(holder));
    LARCH_CHECK(ended_count_ > 0 && (holder.ending->why != Freeing::expired || expired_holders_ > 0));
    --ended_count_;
    if (!holder.holds.empty()) continue;
    if (holder.ending->why == Freeing::expired) --expired_holders_;
    ledger_.erase(Table::ended_holders, holder.key);
    ended_.erase(ended_.begin());
  }
}

size_t Holds::remove_oldest_of(Holder& ended) {
  LARCH_CHECK(ended.ending && !ended.holds.empty());
  Stake& hold = *ended.holds.front();
  const std::string name = hold.node->name();
  const auto [why, sequence] = *ended.ending;
  if (why == Freeing::expired) {
    warnings_.leave(mode_of(hold.kind), name, sequence);
  } else if (hold.clears_warning) {
    warnings_.clear(name, sequence, expired_holders_ > 0);
  }
  remove(hold, name);
  return LockLoad::of(name).work();
}

void Holds::keep_warning(Stake& hold) {
  if (planted(Bug::clear_unheard_warning)) return;
  if (std::exchange(hold.clears_warning, false)) save(hold, hold.node->name());
}

void Holds::leave_warning(LockMode held, const std::string& name) {
  warnings_.leave(held, name, warnings_.next_sequence());
}

void Holds::save(const Stake& hold, const std::string& name) {
  ledger_.put(Table::holds, key_of(hold, name), static_cast<const HoldRow&>(hold));
}

Holder* Holds::of(SessionId session) const {
  const auto found = live_.find(session);
  return found == live_.end() ? nullptr : found->second.get();
}

Stake* Holds::find(SessionId session, LockMode mode, const std::string& name) const {
  Holder* holder = of(session);
  if (holder == nullptr) return nullptr;
  const Place place = tree_.find(name);
  return place.is_exact ? holder->stake(*place.node, here(mode)) : nullptr;
}

bool Holds::warns(LockMode mode, const std::string& name) const {
  if (warnings_.any_against(mode, name)) return true;
  if (expired_holders_ == 0) return false;
  // The holds that have yet to leave their marks.
  return tree_.find(name).any_against(mode, [&](LockNode& at, Kind kind) {
    for (const Stake* live = at.first_live(kind); live != nullptr;) live = at.next_live(*live);
    if (at.expired[kind].empty()) return false;
    const Sequence ruling = warnings_.ruling_sequence(mode_of(kind), name);
    for (const Stake& stake : at.expired[kind]) {
      if (stake.holder->ending->sequence > ruling) return true;
    }
    return false;
  });
}

void Holds::check_invariants() const {
  LockLoad load;
  for (const auto& [session, holder] : live_) {
    LockLoad own{.nodes = holder->stakes.size()};
    absl::flat_hash_map<std::pair<const LockNode*, Kind>, uint32_t> counts;
    for (const Stake& hold : holder->holds) {
      const LockMode mode = mode_of(hold.kind);
      const auto is_held = [&](LockNode& at, Kind kind) {
        return at.first_live(kind, hold.holder) != nullptr;
      };
      LARCH_CHECK(hold.count > 0 && !Place{hold.node}.any_against(mode, is_held));
      own += {1, hold.node->name().size()};
      for (const LockNode* at = hold.node->parent; !at->is_root(); at = at->parent)
        ++counts[{at, below(mode)}];
    }
    for (const auto& [where, count] : counts) LARCH_CHECK(holder->stakes.at(where).count == count);
    LARCH_CHECK(!holder->ending && own.names > 0 && own == holder->load &&
                own.nodes == own.names + counts.size());
    load += own;
  }
  size_t ended = 0;
  for (const auto& [key, holder] : ended_) ended += holder->load.names;
  LARCH_CHECK(load == load_.sum() && ended == ended_count_);
}

}  // namespace larch::state
