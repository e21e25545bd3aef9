#include "cache/range.h"

#include <algorithm>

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
  std::ranges::copy(starts_, reinterpret_cast<uint32_t*>(&memory[offset]));
  std::ranges::copy(packed_, memory.data() + offset + starts_.size_bytes());
  return {offset, static_cast<uint32_t>(size()), static_cast<uint32_t>(packed_.size())};
}

size_t Range::bytes() const {
  return kEntryBytes + 2 * span_.begin.size() + span_.end.size() +
         (extent_ && !keeper_ ? 0 : content_bytes());
}

std::shared_ptr<const Range> Range::updated(const Update& update) const {
  Nodes written;
  try {
    const std::string& key = key_of(update).bytes;
    const auto value = std::holds_alternative<Kill>(update) ? std::nullopt : updated_value(update, get(key));
    // Only the servers know which of the two sums their format gives.
    if (std::holds_alternative<Increment>(update) && value != updated_value(update, get(key), Sums::exact))
      return nullptr;
    if (value) written.add({key, true, *value});
  } catch (const Error&) {
    return nullptr;
  }
  return replaced(span_of(update), written);
}

std::shared_ptr<const Range> Range::replaced(const Span& part, const Nodes& written) const {
  const size_t first = lower_bound(part.begin);
  const size_t last = lower_bound(part.end);
  const size_t cut_from = start_of(first);
  const size_t cut_to = start_of(last);

  auto next = std::make_shared<Range>();
  next->span_ = span_;
  std::string& packed = next->own_packed_;
  packed.reserve(packed_.size() - (cut_to - cut_from) + written.packed.size());
  packed.append(packed_, 0, cut_from).append(written.packed).append(packed_, cut_to);

  next->own_starts_.reserve(size() - (last - first) + 1);
  next->own_starts_.assign(starts_.begin(), starts_.begin() + static_cast<ptrdiff_t>(first));
  if (!written.empty()) next->own_starts_.push_back(static_cast<uint32_t>(cut_from));
  for (size_t position = last; position < size(); ++position) {
    next->own_starts_.push_back(
        static_cast<uint32_t>(starts_[position] - cut_to + cut_from + written.packed.size()));
  }
  next->packed_ = packed;
  next->starts_ = next->own_starts_;
  return next;
}

}  // namespace larch::cache
