#pragma once

#include <array>
#include <vector>

#include "wire/read_spans.h"

namespace larch::client {

// Any number of spans that were read, in bounded memory. Where it joins two, it keeps the earlier date.
class DatedReads {
 public:
  // `copy` is the caller's own number for where the answer came from, or zero.
  void add(Span&& span, InputNumber as_of, uint32_t copy);
  // Dates each read anew by `now_as_of[copy]`, unless that is earlier or the read has been joined already.
  void refresh(const std::vector<InputNumber>& now_as_of);
  DatedSpans within(SpanBudget most) const;
  // The same for spans in each of which some node was found. One that holds another is left out: it is
  // occupied if that one is, so a kill elsewhere in it is no conflict.
  DatedSpans innermost_within(SpanBudget most) const;
  // Calls visit(span, copy) for each.
  template <class Visit>
  void for_each(const Visit& visit) const {
    for (const Entry& entry : entries_) visit(entry.span, entry.copy);
  }

 private:
  struct Entry {
    Span span;
    InputNumber as_of;
    uint32_t copy = 0;
  };

  std::vector<const Entry*> in_order() const;
  static DatedSpans joined(const std::vector<const Entry*>& sorted, SpanBudget most);

  std::vector<Entry> entries_;
  size_t bytes_ = 0;
  bool has_joined_ = false;
  // Positions of some entries, by a hash. Most of a program's reads repeat a few nodes of its dictionary.
  std::array<uint16_t, 512> recent_{};
};

}  // namespace larch::client
