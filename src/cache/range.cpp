#include "cache/range.h"

namespace larch::cache {
namespace {

constexpr size_t kEntryBytes = 384;

}  // namespace

std::shared_ptr<const Range> Range::make(Span span, Nodes nodes) {
  auto range = std::make_shared<Range>();
  range->span_ = std::move(span);
  range->nodes_ = std::move(nodes);
  const std::string& packed = range->nodes_.packed;
  try {
    for (codec::Decoder rest(packed); !rest.done(); rest.next<NodeView>()) {
      range->starts_.push_back(static_cast<uint32_t>(packed.size() - rest.rest().size()));
    }
  } catch (const codec::Malformed&) {
    return nullptr;
  }
  return range;
}

size_t Range::bytes() const {
  return kEntryBytes + 2 * span_.begin.size() + span_.end.size() + nodes_.packed.capacity() +
         starts_.capacity() * sizeof(uint32_t);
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
  std::string& packed = next->nodes_.packed;
  packed.reserve(nodes_.packed.size() - (cut_to - cut_from) + written.packed.size());
  packed.append(nodes_.packed, 0, cut_from).append(written.packed).append(nodes_.packed, cut_to);

  next->starts_.reserve(size() - (last - first) + 1);
  next->starts_.assign(starts_.begin(), starts_.begin() + static_cast<ptrdiff_t>(first));
  if (!written.empty()) next->starts_.push_back(static_cast<uint32_t>(cut_from));
  for (size_t position = last; position < size(); ++position) {
    next->starts_.push_back(
        static_cast<uint32_t>(starts_[position] - cut_to + cut_from + written.packed.size()));
  }
  return next;
}

}  // namespace larch::cache
