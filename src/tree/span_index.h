#pragma once

#include <algorithm>
#include <memory>
#include <random>
#include <tuple>
#include <vector>

#include "base/check.h"
#include "tree/key.h"

namespace larch {

// Values filed under spans, which may overlap in any way. Finding those that overlap a span takes about
// log n steps and one for each found. It is a treap in which each node knows the furthest end below it.
template <class Value>
class SpanIndex {
 public:
  bool empty() const { return root_ == nullptr; }

  // Returns the index's own copy of the span, which stays in place until that pair is erased.
  const Span& insert(const Span& span, Value value) { return insert(root_, span, std::move(value)); }
  // The pair must be present.
  void erase(const Span& span, const Value& value) { erase(root_, span, value); }

  // Calls visit(span, value), which must not change the index.
  template <class Visit>
  void for_overlapping(const Span& span, const Visit& visit) const {
    search(root_.get(), span, visit);
  }

 private:
  struct Node;
  using Link = std::unique_ptr<Node>;
  struct Node {
    Span span;
    std::vector<Value> values;  // Many agents cache the very same span.
    uint64_t priority = 0;
    const std::string* furthest_end = nullptr;
    Link left;
    Link right;
  };

  static auto compare(const Span& one, const Span& other) {
    return std::tie(one.begin, one.end) <=> std::tie(other.begin, other.end);
  }

  static void refresh(Node& node) {
    node.furthest_end = &node.span.end;
    for (const Node* child : {node.left.get(), node.right.get()}) {
      if (child != nullptr && *child->furthest_end > *node.furthest_end)
        node.furthest_end = child->furthest_end;
    }
  }

  // Lifts the child on side `up` above its parent.
  static void rotate(Link& parent, Link Node::*up, Link Node::*down) {
    Link child = std::move((*parent).*up);
    (*parent).*up = std::move((*child).*down);
    refresh(*parent);
    (*child).*down = std::move(parent);
    parent = std::move(child);
  }

  const Span& insert(Link& at, const Span& span, Value&& value) {
    if (!at) {
      at = std::make_unique<Node>(Node{.span = span, .priority = priorities_()});
      refresh(*at);
    }
    const auto order = compare(span, at->span);
    if (order == 0) {
      at->values.push_back(std::move(value));
      return at->span;
    }
    const auto near = order < 0 ? &Node::left : &Node::right;
    const auto far = order < 0 ? &Node::right : &Node::left;
    const Span& kept = insert((*at).*near, span, std::move(value));
    if (((*at).*near)->priority > at->priority) {
      rotate(at, near, far);
      refresh(*at);
    } else if (kept.end > *at->furthest_end) {  // This spares a visit to the other child.
      at->furthest_end = &kept.end;
    }
    return kept;
  }

  static Link join(Link left, Link right) {
    if (!left) return right;
    if (!right) return left;
    if (left->priority > right->priority) {
      left->right = join(std::move(left->right), std::move(right));
      refresh(*left);
      return left;
    }
    right->left = join(std::move(left), std::move(right->left));
    refresh(*right);
    return right;
  }

  // Returns the node, if it has left the tree.
  static Link erase(Link& at, const Span& span, const Value& value) {
    LARCH_CHECK(at != nullptr);
    const auto order = &span == &at->span ? std::strong_ordering::equal : compare(span, at->span);
    if (order != 0) {
      Link gone = erase(order < 0 ? at->left : at->right, span, value);
      if (gone && at->furthest_end == &gone->span.end) refresh(*at);
      return gone;
    }
    const auto found = std::find(at->values.begin(), at->values.end(), value);
    LARCH_CHECK(found != at->values.end());
    *found = at->values.back();
    at->values.pop_back();
    if (!at->values.empty()) return nullptr;
    Link gone = std::move(at);
    at = join(std::move(gone->left), std::move(gone->right));
    return gone;
  }

  template <class Visit>
  static void search(const Node* node, const Span& span, const Visit& visit) {
    for (; node != nullptr && *node->furthest_end > span.begin; node = node->right.get()) {
      search(node->left.get(), span, visit);
      if (node->span.begin >= span.end) return;
      if (node->span.end <= span.begin) continue;
      for (const Value& value : node->values) visit(node->span, value);
    }
  }

  Link root_;
  std::minstd_rand priorities_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): only balance depends on it.
};

}  // namespace larch
