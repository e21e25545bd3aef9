#include "client/transaction/unsent_updates.h"

#include <algorithm>

namespace larch::client {

class UnsentUpdates::View {
 public:
  View(const UnsentUpdates& unsent, size_t count, Base base) : unsent_(unsent), count_(count), base_(base) {}

  Result answer(const Claim& claim) const { return base_(claim); }

  Result answer(const Get& get) const {
    return {.value = value_of(get.key.bytes, [&] { return base_(get).value; })};
  }

  Result answer(const Data& data) const {
    if (!touches(data.key)) return base_(data);
    const auto in_base = [&] { return base_(data).number % 10 == 1 ? Value("") : Value(); };
    return {.number = (value_of(data.key.bytes, in_base) ? 1U : 0U) + (has_children(data.key) ? 10U : 0U)};
  }

  Result answer(const Order& order) const {
    const Key parent = order.key.parent();
    if (!touches(parent)) return base_(order);
    const Key after = starts_at_an_end(order.key) ? Key() : order.key;
    return {.key = first({parent, Scope::children, after, order.reverse, false}).key};
  }

  Result answer(const Query& query) const {
    const Key global = Key::of(query.key.name());
    if (!touches(global)) return base_(query);
    if (!starts_at_an_end(query.key)) return first({global, Scope::subtree, query.key, query.reverse});
    const Key parent = query.key.parent();
    Result last_below = query.reverse ? first({parent, Scope::subtree, {}, true}) : Result();
    return last_below.key.empty() ? first({global, Scope::subtree, parent, query.reverse}) : last_below;
  }

  Result answer(const Page& page) const {
    if (!touches(page.root)) return base_(page);
    const Result none;
    const Result& stored = last_kill(page.root.bytes) ? none : base_(page);
    std::vector<NodeView> nodes = with_updated_keys(page, stored);
    if (page.reverse) std::ranges::reverse(nodes);

    Result result{.flag = stored.flag, .key = stored.key};
    uint32_t count = 0;
    for (const NodeView& node : nodes) {
      const Value value = value_of(node.key, [&] { return node.has_value ? Value(node.value) : Value(); });
      if (!value && (page.scope == Scope::subtree || !keeps_children(node))) continue;
      result.nodes.add({node.key, value.has_value(), value && page.values ? *value : std::string_view()});
      if (++count == page.limit || result.nodes.packed.size() >= kPageBytes) {
        result.flag = true;
        result.key.bytes = node.key;
        break;
      }
    }
    return result;
  }

  bool touches(const Key& root) const {
    return last_kill(root.bytes) || any_updated_key(root.bytes, [](std::string_view) { return true; });
  }

  bool touches_value(const Key& key) const {
    return last_kill(key.bytes) || unsent_.positions_.contains(key.bytes);
  }

 private:
  using Value = std::optional<std::string>;

  static bool starts_at_an_end(const Key& key) { return key.empty() || key.last_subscript().empty(); }

  // Whether `is_it` holds for any updated key in the subtree.
  bool any_updated_key(std::string_view root, absl::FunctionRef<bool(std::string_view)> is_it) const {
    const auto& positions = unsent_.positions_;
    for (auto at = positions.lower_bound(root); at != positions.end() && at->first.starts_with(root); ++at) {
      if (at->second.front() < count_ && is_it(at->first)) return true;
    }
    return false;
  }

  // Of the node or any ancestor.
  std::optional<size_t> last_kill(std::string_view key) const {
    std::optional<size_t> last;
    for (size_t end = key.find('\0'); end != std::string_view::npos; end = key.find('\0', end + 1)) {
      const auto found = unsent_.positions_.find(key.substr(0, end + 1));
      if (found == unsent_.positions_.end()) continue;
      for (const size_t position : found->second) {
        if (position < count_ && std::holds_alternative<Kill>(unsent_.updates_[position]))
          last = std::max(last.value_or(0), position);
      }
    }
    return last;
  }

  Value value_of(std::string_view key, absl::FunctionRef<Value()> stored) const {
    const std::optional<size_t> killed = last_kill(key);
    std::vector<const Update*> changes;  // Since the last that settles the value whatever it was.
    bool settled = killed.has_value();
    if (const auto found = unsent_.positions_.find(key); found != unsent_.positions_.end()) {
      for (const size_t position : found->second) {
        if (position >= count_ || (killed && position <= *killed)) continue;
        const Update& update = unsent_.updates_[position];
        if (!needs_old_value(update)) {
          settled = true;
          changes.clear();
        }
        changes.push_back(&update);
      }
    }
    Value value = settled ? Value() : stored();
    for (const Update* change : changes) value = updated_value(*change, value);
    return value;
  }

  bool gains_descendant(std::string_view root) const {
    return any_updated_key(
        root, [&](std::string_view key) { return key != root && value_of(key, [] { return Value(); }); });
  }

  bool has_children(const Key& key) const {
    return gains_descendant(key.bytes) ||
           !first({.root = key, .scope = Scope::children, .values = false}).key.empty();
  }

  // For a child that is left with no value.
  bool keeps_children(const NodeView& child) const {
    const Key key{std::string(child.key)};
    return !touches(key) || has_children(key);
  }

  // The stored page's nodes, and the updated keys that fall within its part of the walk, in rising order.
  std::vector<NodeView> with_updated_keys(const Page& page, const Result& stored) const {
    std::map<std::string_view, NodeView> nodes;
    for (const NodeView& node : stored.nodes) nodes.emplace(node.key, node);
    const auto precedes = [&](std::string_view one, std::string_view other) {
      return page.reverse ? other < one : one < other;
    };
    any_updated_key(page.root.bytes, [&](std::string_view key) {
      if (page.scope == Scope::children) {
        if (key == page.root.bytes) return false;
        key = key.substr(0, key.find('\0', page.root.bytes.size()) + 1);
      }
      const bool is_earlier = !page.after.empty() && !precedes(page.after.bytes, key);
      const bool is_later = stored.flag && precedes(stored.key.bytes, key);
      if (!is_earlier && !is_later) nodes.emplace(key, NodeView{key});
      return false;
    });
    std::vector<NodeView> sorted;
    sorted.reserve(nodes.size());
    for (const auto& [key, node] : nodes) sorted.push_back(node);
    return sorted;
  }

  // The first node of a walk, as a Query gives it. Pages start small, since each becomes a condition.
  Result first(Page page) const {
    for (page.limit = 1;; page.limit = std::min(page.limit * 2, kMaxPageNodes)) {
      const Result result = answer(page);
      if (const auto node = result.nodes.begin(); node != Nodes::end())
        return {.value = std::string((*node).value), .key = {std::string((*node).key)}};
      if (!result.flag) return {};
      page.after = result.key;
    }
  }

  const UnsentUpdates& unsent_;
  const size_t count_;
  const Base base_;
};

void UnsentUpdates::add(Update update) {
  positions_[key_of(update).bytes].push_back(updates_.size());
  updates_.push_back(std::move(update));
}

bool UnsentUpdates::touches(const Key& key, bool or_below) const {
  const Result none;
  const auto unasked = [&](const Read& /*read*/) -> const Result& { return none; };
  const View view(*this, updates_.size(), unasked);
  return or_below ? view.touches(key) : view.touches_value(key);
}

Result UnsentUpdates::evaluate(const Read& read, size_t count, Base base) const {
  return std::visit([view = View(*this, count, base)](const auto& held) { return view.answer(held); }, read);
}

}  // namespace larch::client
