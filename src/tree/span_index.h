#pragma once

#include <absl/container/inlined_vector.h>
#include <endian.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <iterator>
#include <memory>
#include <utility>
#include <vector>

#include "base/check.h"
#include "tree/key.h"

namespace larch {

// Values filed under spans, which may overlap in any way. Finding those that overlap a span takes about
// log n steps and one for each found. It is a B-tree in which each slot knows the furthest end below it, so a
// search misses the processor's cache a few times, where a binary tree would at every step.
template <class Value>
class SpanIndex {
 public:
  bool empty() const { return root_.empty(); }

  // Returns the index's own copy of the span, which stays in place until that pair is erased.
  const Span& insert(const Span& span, Value value) {
    Filed& filed = insert(root_, span, Bounds(span));
    if (root_.size() > kMostSlots) {
      Slot only = slot_over(std::exchange(root_, {}));
      root_.push_back(std::move(only));
      split(root_, root_.begin());
    }
    filed.values.push_back(std::move(value));
    return filed.span;
  }
  // The pair must be present.
  void erase(const Span& span, const Value& value) {
    erase(root_, Bounds(span), value);
    while (root_.size() == 1 && !root_.front().filed) root_ = std::exchange(root_.front().below, {});
  }

  // One of those under that very span, or null.
  const Value* find(const Span& span) const {
    const Bounds bounds(span);
    for (const Node* node = &root_; !node->empty();) {
      const Slot& slot = (*node)[place_in(*node, bounds)];
      if (slot.filed) return slot.bounds == bounds ? &slot.filed->values.front() : nullptr;
      node = &slot.below;
    }
    return nullptr;
  }
  // Calls visit(span, value) in the order of the spans. It must not change the index.
  template <class Visit>
  void for_overlapping(const Span& span, const Visit& visit) const {
    if (!empty()) search(root_, Bounds(span), visit);
  }
  template <class Visit>
  void for_overlapping(const std::vector<Span>& spans, const Visit& visit) const {
    for (const Span& span : spans) for_overlapping(span, visit);
  }

 private:
  static constexpr size_t kMostSlots = 12;

  // Its first bytes and its length, as numbers, decide most comparisons with no call and no cache miss.
  struct Bound {
    static constexpr size_t kLong = 24;

    explicit Bound(const std::string& of) : bytes(&of) {
      std::memcpy(words.data(), of.data(), std::min(of.size(), kLong - 1));
      for (uint64_t& word : words) word = be64toh(word);
      words.back() |= std::min(of.size(), kLong);
    }
    [[gnu::always_inline]] bool operator<(const Bound& other) const {
      if (words[0] != other.words[0]) return words[0] < other.words[0];
      if (words[1] != other.words[1]) return words[1] < other.words[1];
      if (words[2] != other.words[2]) return words[2] < other.words[2];
      return is_long() && *bytes < *other.bytes;
    }
    bool operator==(const Bound& other) const {
      return words[0] == other.words[0] && words[1] == other.words[1] && words[2] == other.words[2] &&
             (!is_long() || *bytes == *other.bytes);
    }
    bool is_long() const { return static_cast<uint8_t>(words.back()) == kLong; }

    std::array<uint64_t, kLong / sizeof(uint64_t)> words{};
    const std::string* bytes;
  };
  struct Bounds {
    explicit Bounds(const Span& span) : begin(span.begin), end(span.end) {}
    bool operator==(const Bounds&) const = default;

    Bound begin;
    Bound end;
  };
  struct Filed {
    const Span span;
    absl::InlinedVector<Value, 1> values;  // Many may have the very same span.
  };
  // It has either one span, or a node that isn't empty. All the slots of a node are of one kind.
  struct Slot {
    Bounds bounds;  // The first beginning, and the furthest end.
    std::unique_ptr<Filed> filed;
    std::vector<Slot> below;
  };
  using Node = std::vector<Slot>;  // In the order of their first spans.

  static Bounds bounds_of(const Node& node) {
    Bounds bounds = node.front().bounds;
    for (const Slot& slot : node) bounds.end = std::max(bounds.end, slot.bounds.end);
    return bounds;
  }
  static Slot slot_over(Node&& node) { return {bounds_of(node), nullptr, std::move(node)}; }

  static bool precedes(const Bounds& sought, const Slot& slot) {
    if (sought.begin != slot.bounds.begin) return sought.begin < slot.bounds.begin;
    return slot.filed ? sought.end < slot.bounds.end : precedes(sought, slot.below.front());
  }
  // Of the last slot that doesn't start after it, or else of the first.
  static size_t place_in(const Node& node, const Bounds& sought) {
    size_t place = 0;
    while (place + 1 < node.size() && !precedes(sought, node[place + 1])) ++place;
    return place;
  }

  static void split(Node& node, typename Node::iterator full) {
    Node& below = full->below;
    LARCH_CHECK(below.size() == kMostSlots + 1);
    const auto middle = below.begin() + below.size() / 2;
    Node later;
    later.reserve(kMostSlots + 1);
    std::move(middle, below.end(), std::back_inserter(later));
    below.erase(middle, below.end());
    full->bounds = bounds_of(below);
    node.insert(full + 1, slot_over(std::move(later)));
  }

  static Filed& insert(Node& node, const Span& span, const Bounds& bounds) {
    auto at = node.begin() + place_in(node, bounds);
    if (node.empty() || at->filed) {
      if (!node.empty() && at->bounds == bounds) return *at->filed;
      if (!node.empty() && !precedes(bounds, *at)) ++at;
      auto filed = std::make_unique<Filed>(Filed{span});
      return *node.insert(at, Slot{Bounds(filed->span), std::move(filed)})->filed;
    }
    Filed& filed = insert(at->below, span, bounds);
    at->bounds.begin = at->below.front().bounds.begin;
    if (at->bounds.end < bounds.end) (at->bounds.end = bounds.end).bytes = &filed.span.end;
    if (at->below.size() > kMostSlots) split(node, at);
    return filed;
  }

  // Returns what was filed, if it has left the tree.
  static std::unique_ptr<Filed> erase(Node& node, const Bounds& bounds, const Value& value) {
    LARCH_CHECK(!node.empty());
    const auto at = node.begin() + place_in(node, bounds);
    std::unique_ptr<Filed> gone;
    if (at->filed) {
      auto& values = at->filed->values;
      const auto found = std::find(values.begin(), values.end(), value);
      LARCH_CHECK(at->bounds == bounds && found != values.end());
      *found = values.back();
      values.pop_back();
      if (values.empty()) gone = std::move(at->filed);
    } else {
      gone = erase(at->below, bounds, value);
    }
    if (!gone) return nullptr;
    if (at->below.empty()) {
      node.erase(at);
      return gone;
    }
    at->bounds.begin = at->below.front().bounds.begin;
    if (at->bounds.end.bytes == &gone->span.end) at->bounds = bounds_of(at->below);
    if (node.size() > 1) join_if_sparse(node, at == node.begin() ? at : at - 1);
    return gone;
  }

  static void join_if_sparse(Node& node, typename Node::iterator first) {
    Slot& second = first[1];
    LARCH_CHECK(!(second.bounds.begin < first->bounds.begin));
    if (first->below.size() + second.below.size() > kMostSlots * 2 / 3) return;
    std::ranges::move(second.below, std::back_inserter(first->below));
    first->bounds.end = std::max(first->bounds.end, second.bounds.end);
    node.erase(first + 1);
  }

  template <class Visit>
  static void search(const Node& node, const Bounds& span, const Visit& visit) {
    for (const Slot& slot : node) {
      if (!(span.begin < slot.bounds.end)) continue;
      if (!(slot.bounds.begin < span.end)) return;
      if (!slot.filed) {
        search(slot.below, span, visit);
        continue;
      }
      for (const Value& value : slot.filed->values) visit(slot.filed->span, value);
    }
  }

  Node root_;
};

}  // namespace larch
