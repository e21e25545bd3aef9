#pragma once

#include <absl/container/inlined_vector.h>
#include <endian.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <random>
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
  const Span& insert(const Span& span, Value value) {
    Node& node = insert(root_, span, Bounds(span));
    node.values.push_back(std::move(value));
    return node.span;
  }
  // The pair must be present.
  void erase(const Span& span, const Value& value) { erase(root_, Bounds(span), value); }

  // Calls visit(span, value), which must not change the index.
  template <class Visit>
  void for_overlapping(const Span& span, const Visit& visit) const {
    if (root_) search(root_.get(), Bounds(span), visit);
  }
  template <class Visit>
  void for_overlapping(const std::vector<Span>& spans, const Visit& visit) const {
    for (const Span& span : spans) for_overlapping(span, visit);
  }

 private:
  // Its first bytes, as a number, decide most comparisons with no call and no further cache miss.
  struct Bound {
    explicit Bound(const std::string& of) : bytes(&of) {
      std::array<uint64_t, 2> words{};
      std::memcpy(words.data(), of.data(), std::min(of.size(), sizeof words));
      high = be64toh(words[0]);
      low = be64toh(words[1]);
    }
    [[gnu::always_inline]] std::strong_ordering operator<=>(const Bound& other) const {
      if (high != other.high) return high <=> other.high;
      if (low != other.low) return low <=> other.low;
      return bytes == other.bytes ? std::strong_ordering::equal : *bytes <=> *other.bytes;
    }

    uint64_t high = 0;
    uint64_t low = 0;
    const std::string* bytes;
  };
  struct Bounds {
    explicit Bounds(const Span& span) : begin(span.begin), end(span.end) {}
    std::strong_ordering operator<=>(const Bounds& other) const {
      const auto order = begin <=> other.begin;
      return order != 0 ? order : end <=> other.end;
    }

    Bound begin;
    Bound end;
  };
  struct Node;
  using Link = std::unique_ptr<Node>;
  struct Node {
    Node(Span filed, uint64_t drawn) : span(std::move(filed)), priority(drawn) {}

    const Span span;
    absl::InlinedVector<Value, 1> values;  // Many agents cache the very same span.
    const Bounds bounds{span};
    Bound furthest_end = bounds.end;
    const uint64_t priority;
    Link left;
    Link right;
  };

  static void refresh(Node& node) {
    node.furthest_end = node.bounds.end;
    for (const Node* child : {node.left.get(), node.right.get()}) {
      if (child != nullptr && child->furthest_end > node.furthest_end)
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

  Node& insert(Link& at, const Span& span, const Bounds& bounds) {
    if (!at) return *(at = std::make_unique<Node>(span, priorities_()));
    const auto order = bounds <=> at->bounds;
    if (order == 0) return *at;
    const auto near = order < 0 ? &Node::left : &Node::right;
    const auto far = order < 0 ? &Node::right : &Node::left;
    Node& kept = insert((*at).*near, span, bounds);
    if (((*at).*near)->priority > at->priority) {
      rotate(at, near, far);
      refresh(*at);
    } else if (kept.bounds.end > at->furthest_end) {  // This spares a visit to the other child.
      at->furthest_end = kept.bounds.end;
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
  static Link erase(Link& at, const Bounds& bounds, const Value& value) {
    LARCH_CHECK(at != nullptr);
    const auto order = bounds <=> at->bounds;
    if (order != 0) {
      Link gone = erase(order < 0 ? at->left : at->right, bounds, value);
      if (gone && at->furthest_end.bytes == &gone->span.end) refresh(*at);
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
  static void search(const Node* node, const Bounds& span, const Visit& visit) {
    for (; node != nullptr && node->furthest_end > span.begin; node = node->right.get()) {
      search(node->left.get(), span, visit);
      if (node->bounds.begin >= span.end) return;
      if (node->bounds.end <= span.begin) continue;
      for (const Value& value : node->values) visit(node->span, value);
    }
  }

  Link root_;
  std::minstd_rand priorities_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): only balance depends on it.
};

}  // namespace larch
