#pragma once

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
  size_t bytes() const { return bounds_.size() + reads.size() * sizeof(Read); }

  std::vector<Read> reads;  // Only their dates may be changed.

 private:
  std::string bounds_;
};

struct FlatReads {
  static FlatReads of(const ReadSpans& spans);  // Throws as ReadSpans::unpack does.

  FlatSpans keys;
  FlatSpans occupied;
};

}  // namespace larch
