#include "state/locks/lock_tree.h"

#include <algorithm>

#include "base/check.h"

namespace larch::state {

std::span<const Kind> kinds_against(LockMode mode, bool is_its_node) {
  static constexpr std::array kExclusive{exclusive_here, exclusive_below};
  if (mode == LockMode::shared) return std::span(kExclusive).first(is_its_node ? 2 : 1);
  return std::span(kKinds).first(is_its_node ? 4 : 2);
}

LockLoad LockLoad::of(std::string_view name) {
  return {1, name.size(), static_cast<size_t>(std::ranges::count(name, '\0'))};
}

LockLoad& LockLoad::operator+=(const LockLoad& more) {
  return *this = {names + more.names, bytes + more.bytes, nodes + more.nodes};
}

LockLoad& LockLoad::operator-=(const LockLoad& less) {
  LARCH_CHECK(names >= less.names && bytes >= less.bytes && nodes >= less.nodes);
  return *this = {names - less.names, bytes - less.bytes, nodes - less.nodes};
}

void ChargedLoad::add(SessionId session, const LockLoad& load) {
  sum_ += load;
  shares_.take(session, Stock::lock_names, load.names);
  shares_.take(session, Stock::lock_bytes, load.bytes);
  shares_.take(session, Stock::lock_nodes, load.nodes);
}

void ChargedLoad::remove(SessionId session, const LockLoad& load) {
  sum_ -= load;
  shares_.give_back(session, Stock::lock_names, load.names);
  shares_.give_back(session, Stock::lock_bytes, load.bytes);
  shares_.give_back(session, Stock::lock_nodes, load.nodes);
}

size_t LockLoad::work() const {
  constexpr size_t kBytesPerUnit = 64;
  return names + nodes + bytes / kBytesPerUnit;
}

Stake* Holder::stake(const LockNode& node, Kind kind) {
  const auto found = stakes.find(std::pair(&node, kind));
  return found == stakes.end() ? nullptr : &found->second;
}

std::string LockNode::name() const {
  size_t end = 0;
  for (const LockNode* at = this; !at->is_root(); at = at->parent) end += at->in_parent->first.size();
  std::string name(end, '\0');
  for (const LockNode* at = this; !at->is_root(); at = at->parent) {
    const std::string& part = at->in_parent->first;
    end -= part.size();
    part.copy(&name[end], part.size());
  }
  return name;
}

Stake* LockNode::first_live(Kind kind, const Holder* but_for) {
  return live_from(stakes[kind].front(), but_for);
}

Stake* LockNode::live_from(Stake* stake, const Holder* but_for) {
  while (stake != nullptr && (stake->holder->ending || stake->holder == but_for)) {
    Stake& passed = *std::exchange(stake, stake->in_node.next);
    if (!passed.holder->ending) continue;
    stakes[passed.kind].erase(passed);
    passed.is_set_aside = true;
    if (passed.holder->ending->why == Freeing::expired) expired[passed.kind].push_back(passed);
  }
  return stake;
}

void LockNode::add(Stake& stake) {
  stakes[stake.kind].push_back(stake);
  ++stake_count;
}

void LockNode::remove(Stake& stake) {
  LARCH_CHECK(stake_count > 0 && stake.node == this);
  --stake_count;
  if (Stakes::is_in_one(stake)) (stake.is_set_aside ? expired : stakes)[stake.kind].erase(stake);
}

bool Place::is_barred_by(Holder* holder, LockMode mode) const {
  return holder != nullptr &&
         any_against(mode, [&](const LockNode& at, Kind kind) { return holder->stake(at, kind) != nullptr; });
}

bool Place::has_berth_before(Ticket ticket) const {
  for (const LockNode* at = node; !at->is_root(); at = at->parent) {
    if (at->queue && at->queue->has_berth_before(ticket, is_exact && at == node)) return true;
  }
  return false;
}

std::string_view take_part(std::string_view& name) {
  const std::string_view part = name.substr(0, std::min(name.find('\0'), name.size() - 1) + 1);
  name.remove_prefix(part.size());
  return part;
}

Place LockTree::find(std::string_view name) const {
  LockNode* node = root_.get();
  while (!name.empty()) {
    const auto child = node->children.find(take_part(name));
    if (child == node->children.end()) return {node, false};
    node = &child->second;
  }
  return {node};
}

LockNode& LockTree::make(std::string_view name) {
  LockNode* node = root_.get();
  while (!name.empty()) {
    const std::string_view part = take_part(name);
    auto child = node->children.lower_bound(part);
    if (child == node->children.end() || child->first != part) {
      child = node->children.try_emplace(child, std::string(part));
      child->second.parent = node;
      child->second.in_parent = child;
    }
    node = &child->second;
  }
  return *node;
}

LockNode& LockTree::want(std::string_view name) {
  LockNode& node = make(name);
  for (LockNode* at = &node; !at->is_root(); at = at->parent) {
    if (!at->queue) at->queue = std::make_unique<LockQueue>();
    ++at->queue->wanted_here_or_below;
  }
  return node;
}

void LockTree::stop_wanting(LockNode& node) {
  for (LockNode* at = &node; !at->is_root(); at = at->parent) {
    LARCH_CHECK(at->queue && at->queue->wanted_here_or_below > 0);
    if (--at->queue->wanted_here_or_below == 0) at->queue.reset();
  }
  prune(node);
}

void LockTree::prune(LockNode& node) {
  for (LockNode* at = &node; !at->is_root() && at->stake_count == 0 && !at->queue && at->children.empty();) {
    const auto place = at->in_parent;
    at = at->parent;
    at->children.erase(place);
  }
}

}  // namespace larch::state
