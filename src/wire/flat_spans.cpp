#include "wire/flat_spans.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/check.h"

namespace larch {
namespace {

constexpr size_t kUsualBytesOfSpan = 64;
constexpr size_t kLongestBound = 2 * kMaxKeyBytes;
constexpr size_t kShortCopy = 32;

void require(bool holds) {
  if (!holds) throw codec::Malformed("out of order or over a limit");
}

// A copy of fixed length needs no call. `to` has room for it, and so has `from` if `readable` says so.
void copy_short(char* to, const char* from, size_t size, size_t readable) {
  if (size > kShortCopy || readable < kShortCopy) return void(std::memmove(to, from, size));
  std::array<char, kShortCopy> bytes{};
  std::memcpy(bytes.data(), from, kShortCopy);
  std::memcpy(to, bytes.data(), kShortCopy);
}

// Appends bounds, each of which is stored as its difference from the last.
class BoundWriter {
 public:
  explicit BoundWriter(std::string& bounds) : bounds_(bounds) {}

  // Returns how many bytes it starts with that the last did too. It must not be less than that one.
  uint32_t append(codec::Decoder& decoder) {
    auto shared = decoder.next<size_t>();
    const auto tail = decoder.next<std::string_view>();
    const size_t size = shared + tail.size();
    require(shared <= last_size_ && size <= kLongestBound);
    if (used_ + size + kShortCopy > bounds_.size()) bounds_.resize(2 * (used_ + size + kShortCopy));
    char* const bound = &bounds_[used_];
    const char* const last = bound - last_size_;
    copy_short(bound, last, shared, kShortCopy);
    copy_short(bound + shared, tail.data(), tail.size(), tail.size() + decoder.rest().size());

    while (shared < std::min(size, last_size_) && bound[shared] == last[shared]) ++shared;
    require(shared == last_size_ ||
            (shared<size&& static_cast<uint8_t>(bound[shared])> static_cast<uint8_t>(last[shared])));
    used_ += last_size_ = size;
    return static_cast<uint32_t>(shared);
  }
  uint32_t used() const { return static_cast<uint32_t>(used_); }

 private:
  std::string& bounds_;
  size_t used_ = 0;
  size_t last_size_ = 0;
};

}  // namespace

FlatSpans::FlatSpans(const DatedSpans& dated) {
  LARCH_CHECK(dated.spans.size() == dated.as_of.size());
  reads.reserve(dated.spans.size());
  for (const Span& span : dated.spans) {
    reads.push_back({.as_of = dated.as_of[reads.size()],
                     .offset = static_cast<uint32_t>(bounds_.size()),
                     .begin_size = static_cast<uint32_t>(span.begin.size()),
                     .end_size = static_cast<uint32_t>(span.end.size()),
                     .common = static_cast<uint32_t>(shared_bytes(span.begin, span.end))});
    bounds_.append(span.begin).append(span.end);
  }
}

FlatSpans::FlatSpans(codec::Decoder& decoder, SpanBudget most) {
  const auto count = decoder.next<size_t>();
  require(count <= most.count);
  reads.reserve(count);
  bounds_.resize(count * kUsualBytesOfSpan);
  BoundWriter writer(bounds_);
  for (Read read; reads.size() < count; reads.push_back(read)) {
    read.offset = writer.used();
    read.kept = std::min(read.common, writer.append(decoder));
    read.begin_size = writer.used() - read.offset;
    read.common = writer.append(decoder);
    read.end_size = writer.used() - read.offset - read.begin_size;
    require(read.common < read.end_size && writer.used() <= most.bytes);
    read.as_of = read.as_of + static_cast<uint64_t>(decoder.next<int64_t>());
  }
}

std::span<const FlatSpans::Read> FlatSpans::overlapping(std::string_view begin, std::string_view end) const {
  const auto first =
      std::ranges::partition_point(reads, [&](const Read& read) { return end_of(read) <= begin; });
  return {first, std::find_if(first, reads.end(), [&](const Read& read) { return begin_of(read) >= end; })};
}

DatedSpans FlatSpans::unflattened() const {
  DatedSpans dated;
  dated.spans.reserve(reads.size());
  dated.as_of.reserve(reads.size());
  for (const Read& read : reads) {
    dated.spans.push_back({std::string(begin_of(read)), std::string(end_of(read))});
    dated.as_of.push_back(read.as_of);
  }
  return dated;
}

}  // namespace larch
