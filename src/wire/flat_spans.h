#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "wire/read_spans.h"

namespace larch {

// DatedSpans with all their bounds in one string. A leader checks hundreds for each commit, so it allocates
// nothing for any of them, and is told which bytes it has looked at already.
class FlatSpans {
 public:
  struct Read {
    InputNumber as_of;
    uint32_t offset = 0;
    uint32_t begin_size = 0;
    uint32_t end_size = 0;
    uint32_t kept = 0;    // It begins with at least so many bytes of the beginning before.
    uint32_t common = 0;  // Its two bounds start with just so many alike.
  };

  // Consecutive reads that lie within one global, or one that doesn't.
  struct Group {
    InputNumber as_of;               // The oldest.
    std::optional<uint32_t> global;  // As Root::hash.
    uint32_t first = 0;
    uint32_t count = 0;
  };

  FlatSpans() = default;
  explicit FlatSpans(const DatedSpans& dated);
  // As ReadSpans packs them. Throws codec::Malformed if they are out of order or over the budget.
  FlatSpans(codec::Decoder& decoder, SpanBudget most);

  std::string_view begin_of(const Read& read) const { return {&bounds_[read.offset], read.begin_size}; }
  std::string_view end_of(const Read& read) const {
    return {&bounds_[read.offset + read.begin_size], read.end_size};
  }
  std::span<const Read> overlapping(std::string_view begin, std::string_view end) const;
  DatedSpans unflattened() const;
  size_t bytes() const {
    return bounds_.size() + reads_.size() * sizeof(Read) + groups_.size() * sizeof(Group);
  }
  const std::vector<Group>& groups() const { return groups_; }
  std::span<const Read> reads_in(const Group& group) const { return {&reads_[group.first], group.count}; }

  // A read's date is its `as_of`, until one of the two calls below gives it another.
  InputNumber date_of(InputNumber as_of) const { return origin_ + as_of.value; }
  InputNumber latest() const { return latest_; }  // Of any `as_of`.
  void count_dates_from(InputNumber origin) { origin_ = origin; }
  void change_dates(const std::function<InputNumber(InputNumber as_of)>& date_of);

 private:
  void form_groups();

  std::vector<Read> reads_;
  std::vector<Group> groups_;
  InputNumber origin_;
  InputNumber latest_;
  std::string bounds_;
};

struct FlatReads {
  static FlatReads of(const ReadSpans& spans);  // Throws as ReadSpans::unpack does.

  FlatSpans keys;
  FlatSpans occupied;
};

}  // namespace larch
