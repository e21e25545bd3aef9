#include "client/transaction/overlay.h"

#include "base/overloaded.h"
#include "client/transaction/bounds.h"
#include "tree/transaction/reach.h"

namespace larch::client {
namespace {

// An empty key is the end, and so comes last in either direction.
bool precedes(std::string_view one, std::string_view other, bool reverse) {
  return !one.empty() && (other.empty() || (reverse ? other < one : one < other));
}

bool can_have_children(const Key& key) {
  return key.depth() < kMaxSubscripts && key.bytes.size() + subscript::kEmpty.size() + 2 <= kMaxKeyBytes;
}

}  // namespace

Result Overlay::answer(const Read& read) {
  if (!differs_from_stored(read)) return stored_(read);
  check(read);
  return std::visit([this](const auto& held) { return answer(held); }, read);
}

bool Overlay::differs_from_stored(const Read& read) const {
  return std::visit(
      Overloaded{[&](const Get& get) { return writes_.owns(get.key.bytes) || writes_.hides(get.key.bytes); },
                 [&](const Data& data) { return writes_.touches(data.key.bytes); },
                 [&](const Order& order) { return writes_.touches(order.key.parent_bytes()); },
                 [&](const Query& query) { return writes_.touches(ancestor_of(query.key.bytes, 0)); },
                 [&](const Page& page) { return writes_.touches(page.root.bytes); },
                 [](const auto& /*claim_or_guess*/) { return false; }},
      read);
}

Writes::Value Overlay::value(const Key& key) {
  return writes_.value(key.bytes, [&] { return stored_(Get{key}).value; });
}

Result Overlay::answer(const Get& get) { return {.value = value(get.key)}; }

Result Overlay::answer(const Data& data) {
  const bool has_value = writes_.owns(data.key.bytes) || shown_value(data.key);
  const bool has_children = !writes_.first_own(bounds::descendants(data.key), false).empty() ||
                            !shown_child(data.key, {}, false).empty();
  return {.number = (has_value ? 1U : 0U) + (has_children ? 10U : 0U)};
}

Result Overlay::answer(const Order& order) {
  const Key parent = order.key.parent();
  const Key after = bounds::is_an_end(order.key) ? Key() : order.key;
  Key own = writes_.first_own(bounds::later_children(parent, after, order.reverse), order.reverse);
  if (!own.empty()) own = bounds::child_holding(own.bytes, parent);
  Key shown = shown_child(parent, after, order.reverse);
  return {.key = std::move(precedes(own.bytes, shown.bytes, order.reverse) ? own : shown)};
}

Result Overlay::answer(const Query& query, Edge edge) {
  if (!differs_from_stored(query)) return stored_(query);
  check(query);
  Span span = span_within_reach(query);
  Key own = writes_.first_own(span, query.reverse);
  if (!own.empty()) (query.reverse ? span.begin : span.end) = own.bytes;
  Result shown = writes_.hides_all(span) ? Result() : stored_(query);
  // Only now, since new rights come just ahead of the first answer by them.
  Key root = edge(query);
  if (root.empty()) root = Key::of(query.key.name());
  if (!root.contains(own)) own = {};
  if (!shown.key.empty() && writes_.hides(shown.key.bytes)) {
    shown.key = root.contains(shown.key) ? shown_node(root, shown.key, query.reverse) : Key();
    shown.value = shown.key.empty() ? Writes::Value() : shown_value(shown.key);
  }
  if (own.empty() || precedes(shown.key.bytes, own.bytes, query.reverse)) return shown;
  return {.value = value(own), .key = own};
}

Result Overlay::answer(const Page& page) {
  const bool is_of_children = page.scope == Scope::children;
  Span rest = span_within_reach(page);
  const Result shown = shown_page(page, rest);
  Nodes::Iterator next_shown = shown.nodes.begin();
  Result result;
  for (uint32_t count = 1;; ++count) {
    const bool has_shown = next_shown != Nodes::end();
    if (!has_shown && shown.flag) break;
    NodeView node = has_shown ? *next_shown : NodeView();
    Key own = writes_.first_own(rest, page.reverse);
    if (is_of_children && !own.empty()) own = bounds::child_holding(own.bytes, page.root);
    if (!has_shown && own.empty()) return {.nodes = std::move(result.nodes)};
    if (precedes(own.bytes, node.key, page.reverse)) {
      node = {own.bytes};
    } else {
      ++next_shown;
    }
    Writes::Value own_value;
    if (writes_.owns(node.key)) {
      const auto stored = [&] { return node.has_value ? Writes::Value(node.value) : Writes::Value(); };
      own_value = page.values ? writes_.value(node.key, stored) : "";
      node = {node.key, true, own_value.value()};
    }
    result.nodes.add(node);
    result.key.bytes = node.key;
    if (count == page.limit || result.nodes.packed.size() >= kPageBytes) break;
    if (page.reverse) {
      rest.end = node.key;
    } else {
      rest.begin = is_of_children ? bounds::past_subtree(node.key) : bounds::past_node(node.key);
    }
  }
  result.flag = true;
  return result;
}

// If more may follow, it is not empty.
Result Overlay::shown_page(const Page& page, const Span& span) {
  if (writes_.hides_all(span)) return {};
  const bool is_of_children = page.scope == Scope::children;
  const Result stored = stored_(page);
  Result shown{.flag = stored.flag};
  for (const NodeView& node : stored.nodes) {
    if (node.has_value && !writes_.hides(node.key)) {
      shown.nodes.add(node);
    } else if (is_of_children && shows_any({std::string(node.key)}, true)) {
      shown.nodes.add({node.key});
    }
  }
  if (!shown.nodes.empty() || !stored.flag) return shown;
  const Key next = is_of_children ? shown_child(page.root, stored.key, page.reverse)
                                  : shown_node(page.root, stored.key, page.reverse);
  if (next.empty()) return {};
  const Writes::Value value = shown_value(next);
  shown.nodes.add({next.bytes, value.has_value(), value && page.values ? *value : std::string_view()});
  return shown;
}

Writes::Value Overlay::shown_value(const Key& key) {
  return key.empty() || writes_.hides(key.bytes) ? Writes::Value() : stored_(Get{key}).value;
}

bool Overlay::shows_any(const Key& root, bool is_stored) {
  if (!writes_.hides_any(Span::subtree(root))) return is_stored || stored_(Data{root}).number != 0;
  return shown_value(root) || !shown_child(root, {}, false).empty();
}

Key Overlay::shown_child(const Key& parent, Key after, bool reverse) {
  if (after.empty() && !can_have_children(parent)) return {};
  for (;;) {
    const Span rest = bounds::later_children(parent, after, reverse);
    const Span unhidden = writes_.past_hidden(rest, reverse);
    if (unhidden.empty()) return {};
    const bool jumps = unhidden != rest;
    Key child;
    if (jumps) {
      child = bounds::child_holding(bounds::key_at(reverse ? unhidden.end : unhidden.begin), parent);
    } else {
      child = stored_(Order{after.empty() && !parent.empty() ? parent.child("") : after, reverse}).key;
    }
    if (child.empty() || shows_any(child, !jumps)) return child;
    const Span passed =
        reverse ? Span{child.bytes, rest.end} : Span{rest.begin, bounds::past_subtree(child.bytes)};
    writes_.on_seen_empty(passed);
    if (&latest_ != &writes_) latest_.on_seen_empty(passed);
    after = std::move(child);
  }
}

// Only steps over children can jump, since a Query can't start past a subtree.
Key Overlay::shown_node(const Key& root, Key after, bool reverse) {
  for (;;) {
    after = next_in_tree(root, std::move(after), reverse);
    if (after.empty() || shown_value(after)) return after;
  }
}

// Whether or not it has a value.
Key Overlay::next_in_tree(const Key& root, Key after, bool reverse) {
  if (reverse) {
    if (after == root) return {};
    Key last = after.parent();
    for (Key child = shown_child(last, after, true); !child.empty(); child = shown_child(last, {}, true))
      last = child;
    return last;
  }
  Key next = shown_child(after, {}, false);
  for (; next.empty() && after != root; after = after.parent())
    next = shown_child(after.parent(), after, false);
  return next;
}

}  // namespace larch::client
