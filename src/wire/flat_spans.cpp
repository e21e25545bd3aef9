#include "wire/flat_spans.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/check.h"
#include "tree/lineage.h"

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
  reads_.reserve(dated.spans.size());
  for (const Span& span : dated.spans) {
    reads_.push_back({.as_of = dated.as_of[reads_.size()],
                      .offset = static_cast<uint32_t>(bounds_.size()),
                      .begin_size = static_cast<uint32_t>(span.begin.size()),
                      .end_size = static_cast<uint32_t>(span.end.size()),
                      .common = static_cast<uint32_t>(shared_bytes(span.begin, span.end))});
    bounds_.append(span.begin).append(span.end);
  }
  form_groups();
}

FlatSpans::FlatSpans(codec::Decoder& decoder, SpanBudget most) {
  const auto count = decoder.next<size_t>();
  require(count <= most.count);
  reads_.reserve(count);
  bounds_.resize(count * kUsualBytesOfSpan);
  BoundWriter writer(bounds_);
  for (Read read; reads_.size() < count; reads_.push_back(read)) {
    read.offset = writer.used();
    read.kept = std::min(read.common, writer.append(decoder));
    read.begin_size = writer.used() - read.offset;
    read.common = writer.append(decoder);
    read.end_size = writer.used() - read.offset - read.begin_size;
    require(read.common < read.end_size && writer.used() <= most.bytes);
    read.as_of = read.as_of + static_cast<uint64_t>(decoder.next<int64_t>());
  }
  form_groups();
}

void FlatSpans::form_groups() {
  groups_.clear();
  latest_ = {};
  std::string_view name;  // Of the last group's global, with its zero byte.
  for (const Read& read : reads_) {
    const SpanView view{begin_of(read), end_of(read), read.common};
    const bool is_of_same = !name.empty() && (read.kept >= name.size() || view.begin.starts_with(name));
    if (!is_of_same || !view.lies_within(name.size())) {
      Root root;
      name = root.descend(view.begin) && view.lies_within(root.size) ? view.begin.substr(0, root.size) : "";
      groups_.push_back({read.as_of, name.empty() ? std::nullopt : std::optional(root.hash()),
                         static_cast<uint32_t>(&read - reads_.data())});
    }
    Group& group = groups_.back();
    group.as_of = std::min(group.as_of, read.as_of);
    ++group.count;
    latest_ = std::max(latest_, read.as_of);
  }
}

void FlatSpans::change_dates(const std::function<InputNumber(InputNumber as_of)>& date_of) {
  LARCH_CHECK(!origin_);
  std::optional<InputNumber> last;  // Most have the date of the one before.
  InputNumber date;
  for (Read& read : reads_) {
    if (std::exchange(last, read.as_of) != read.as_of) date = date_of(read.as_of);
    read.as_of = date;
  }
  form_groups();
}

std::span<const FlatSpans::Read> FlatSpans::overlapping(std::string_view begin, std::string_view end) const {
  const auto first =
      std::ranges::partition_point(reads_, [&](const Read& read) { return end_of(read) <= begin; });
  return {first, std::find_if(first, reads_.end(), [&](const Read& read) { return begin_of(read) >= end; })};
}

DatedSpans FlatSpans::unflattened() const {
  DatedSpans dated;
  dated.spans.reserve(reads_.size());
  dated.as_of.reserve(reads_.size());
  for (const Read& read : reads_) {
    dated.spans.push_back({std::string(begin_of(read)), std::string(end_of(read))});
    dated.as_of.push_back(read.as_of);
  }
  return dated;
}

}  // namespace larch
