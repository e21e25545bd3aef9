#pragma once

#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "server/coherence/home.h"
#include "tree/provenance.h"

namespace larch::server {

// The spans that the latest inputs write. Each is chained to the last one in its subtree and in its global,
// so a search passes few of the writes elsewhere, however many there were.
class RecentWrites {
 public:
  // Inputs' numbers must not fall. Returns the span's Home, which is costly to work out twice.
  Home add(InputNumber input, Span span) {
    const Home home = Home::of(span);
    const Serial serial = first_ + writes_.size();
    writes_.push_back({input, std::exchange(last_in_subtree_[subtree_slot(home)], serial),
                       std::exchange(last_in_global_[slot(home.global)], serial), std::move(span)});
    return home;
  }

  void forget_through(InputNumber input) {
    for (; !writes_.empty() && writes_.front().input <= input; writes_.pop_front()) ++first_;
  }

  // Spans that cover every write of a later input that overlaps the span. A read must not pay for each write
  // of a flood, so after this many the answer is the whole span.
  static constexpr size_t kMostSearched = 2048;
  std::vector<Span> covering(InputNumber input, const Span& span) const {
    std::vector<const Span*> found;
    size_t searched = 0;
    search(input, span, [&](InputNumber /*later*/, const Span& write) {
      if (write.overlaps(span)) found.push_back(&write);
      return ++searched <= kMostSearched;
    });
    if (searched > kMostSearched) return {span};
    std::vector<Span> spans;
    spans.reserve(found.size());
    for (const Span* write : found) spans.push_back(*write);
    return spans;
  }
  // Whether that would find any.
  bool may_touch(InputNumber input, const Span& span) const {
    size_t steps_left = kMostSearched;
    return may_touch(input, span, steps_left);
  }
  // The same, where many searches share one bound.
  bool may_touch(InputNumber input, const Span& span, size_t& steps_left) const {
    bool found = false;
    search(input, span, [&](InputNumber /*later*/, const Span& write) {
      found = found || write.overlaps(span) || steps_left == 0;
      if (!found) --steps_left;
      return !found;
    });
    return found;
  }

  // Visits every write of a later input that overlaps the span, and a few that don't. Those up to
  // `needless` are left out, and `visit` may raise it.
  template <class Visit>
  void for_each_input_after(const InputNumber& needless, const Span& span, const Visit& visit) const {
    search(needless, span, [&](InputNumber later, const Span& write) {
      if (later <= needless) return false;
      visit(later, write);
      return true;
    });
  }

 private:
  // Leaves each chain once `visit` returns false.
  template <class Visit>
  void search(InputNumber input, const Span& span, const Visit& visit) const {
    const auto follow = [&](Serial serial, const auto& previous) {
      while (serial >= first_ && writes_[serial - first_].input > input) {
        const Write& write = writes_[serial - first_];
        if (!visit(write.input, write.span)) return;
        serial = previous(write, serial);
      }
    };
    const auto in_subtree = [](const Write& write, Serial /*own*/) { return write.previous_in_subtree; };
    const auto in_global = [](const Write& write, Serial /*own*/) { return write.previous_in_global; };
    const Home home = Home::of(span);
    if (home.global == 0) {
      return follow(first_ + writes_.size() - 1, [](const Write& /*write*/, Serial own) { return own - 1; });
    }
    follow(last_in_global_[slot(0)], in_global);
    if (home.subtree == 0) return follow(last_in_global_[slot(home.global)], in_global);
    follow(last_in_subtree_[subtree_slot({home.global})], in_subtree);
    follow(last_in_subtree_[subtree_slot(home)], in_subtree);
  }

  using Serial = uint64_t;  // Counts writes, from 1.
  struct Write {
    InputNumber input;
    Serial previous_in_subtree = 0;
    Serial previous_in_global = 0;
    Span span;
  };

  static constexpr size_t kSlots = 1 << 14;
  // A Home's hashes are odd, or else zero, which has a slot to itself.
  static size_t slot(size_t hash) { return hash == 0 ? kSlots : (hash >> 1) % kSlots; }
  // A global's writes across subtrees are chained as if they had one of their own.
  static size_t subtree_slot(const Home& home) {
    return slot(home.subtree != 0 ? home.subtree : ~home.global);
  }

  std::deque<Write> writes_;
  Serial first_ = 1;
  std::vector<Serial> last_in_subtree_ = std::vector<Serial>(kSlots + 1);
  std::vector<Serial> last_in_global_ = std::vector<Serial>(kSlots + 1);
};

}  // namespace larch::server
