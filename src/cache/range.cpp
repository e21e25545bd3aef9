#include "cache/range.h"

#include <algorithm>

#include "base/check.h"

namespace larch::cache {
namespace {

constexpr size_t kEntryBytes = 384;

}  // namespace

std::shared_ptr<const Range> Range::make(Span span, Nodes nodes) {
  auto range = std::make_shared<Range>();
  range->span_ = std::move(span);
  range->own_packed_ = std::move(nodes.packed);
  range->own_packed_.shrink_to_fit();
  const std::string_view packed = range->packed_ = range->own_packed_;
  try {
    for (codec::Decoder rest(packed); !rest.done(); rest.next<NodeView>()) {
      range->own_starts_.push_back(static_cast<uint32_t>(packed.size() - rest.rest().size()));
    }
  } catch (const codec::Malformed&) {
    return nullptr;
  }
  range->own_starts_.shrink_to_fit();
  range->starts_ = range->own_starts_;
  return range;
}

std::shared_ptr<const Range> Range::view(Span span, std::span<const char> memory, const wire::Extent& extent,
                                         std::shared_ptr<const void> keeper) {
  const size_t index_bytes = extent.count * sizeof(uint32_t);
  if (extent.offset % alignof(uint32_t) != 0 || extent.offset > memory.size() ||
      index_bytes + extent.node_bytes > memory.size() - extent.offset) {
    return nullptr;
  }
  const char* const start = memory.data() + extent.offset;
  auto range = std::make_shared<Range>();
  range->span_ = std::move(span);
  range->starts_ = {reinterpret_cast<const uint32_t*>(start), extent.count};
  range->packed_ = {start + index_bytes, extent.node_bytes};
  range->extent_ = extent;
  range->keeper_ = std::move(keeper);
  return range;
}

wire::Extent Range::copy_to(std::span<char> memory, size_t offset) const {
  LARCH_CHECK(offset % alignof(uint32_t) == 0 && offset + content_bytes() <= memory.size());
  std::ranges::copy(starts_, reinterpret_cast<uint32_t*>(&memory[offset]));
  std::ranges::copy(packed_, memory.data() + offset + starts_.size_bytes());
  return {offset, static_cast<uint32_t>(size()), static_cast<uint32_t>(packed_.size())};
}

size_t Range::bytes() const {
  return kEntryBytes + 2 * span_.begin.size() + span_.end.size() +
         (extent_ && !keeper_ ? 0 : content_bytes());
}

std::shared_ptr<const Range> Range::updated(std::span<const Update> updates) const try {
  const std::shared_ptr<Range> next = successor();
  size_t passed = 0;
  for (const Update& update : updates) {
    const std::string& key = key_of(update).bytes;
    const auto old = needs_old_value(update) ? get(key) : std::nullopt;
    const auto value = std::holds_alternative<Kill>(update) ? std::nullopt : updated_value(update, old);
    // Only the servers know which of the two sums their format gives.
    if (std::holds_alternative<Increment>(update) && value != updated_value(update, old, Sums::exact))
      return nullptr;
    Nodes written;
    if (value) written.add({key, true, *value});
    const Span part = span_of(update);
    next->append(*this, passed, lower_bound(part.begin));
    next->append(written);
    passed = lower_bound(part.end);
  }
  next->finish(*this, passed);
  return next;
} catch (const Error&) {
  return nullptr;
}

std::shared_ptr<const Range> Range::replaced(const Span& part, const Nodes& written) const {
  const std::shared_ptr<Range> next = successor();
  next->append(*this, 0, lower_bound(part.begin));
  next->append(written);
  next->finish(*this, lower_bound(part.end));
  return next;
}

std::shared_ptr<Range> Range::successor() const {
  auto next = std::make_shared<Range>();
  next->span_ = span_;
  next->own_packed_.reserve(packed_.size() + packed_.size() / 16);
  next->own_starts_.reserve(size() + 1);
  return next;
}

void Range::append(const Range& other, size_t first, size_t last) {
  const size_t from = other.start_of(first);
  const auto shift = static_cast<uint32_t>(own_packed_.size() - from);
  own_starts_.resize(own_starts_.size() + last - first);
  std::ranges::transform(other.starts_.subspan(first, last - first),
                         std::span(own_starts_).last(last - first).begin(),
                         [shift](uint32_t start) { return start + shift; });
  own_packed_.append(other.packed_, from, other.start_of(last) - from);
}

void Range::append(const Nodes& one_or_none) {
  if (!one_or_none.empty()) own_starts_.push_back(static_cast<uint32_t>(own_packed_.size()));
  own_packed_ += one_or_none.packed;
}

void Range::finish(const Range& other, size_t first) {
  append(other, first, other.size());
  if (own_packed_.capacity() > own_packed_.size() * 9 / 8) own_packed_.shrink_to_fit();
  if (own_starts_.capacity() > own_starts_.size() * 9 / 8) own_starts_.shrink_to_fit();
  packed_ = own_packed_;
  starts_ = own_starts_;
}

}  // namespace larch::cache
