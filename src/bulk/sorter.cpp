#include "bulk/sorter.h"

#include <algorithm>

#include "base/check.h"

namespace larch::bulk {
namespace {

constexpr uint64_t kSortedBytesHeld = 256 << 10;  // They stay in the core's own cache.
constexpr uint64_t kMostBytes = 1 << 30;

}  // namespace

// Growing and sorting each need as much again.
Sorter::Sorter(const SeriesWriter::Shape& shape, uint64_t memory_bytes)
    : most_bytes_(std::min(memory_bytes / 2, kMostBytes)), writer_(shape) {}

void Sorter::add(std::string_view key, std::string_view value) {
  is_sorted_ = is_sorted_ && (entries_.empty() ? writer_.can_take(key) : key > key_of(entries_.back()));
  LARCH_CHECK(bytes_.size() <= UINT32_MAX);
  entries_.push_back({static_cast<uint32_t>(bytes_.size()), static_cast<uint32_t>(key.size()),
                      static_cast<uint32_t>(value.size())});
  bytes_.append(key).append(value);
  const uint64_t held = bytes_.size() + entries_.size() * sizeof(Entry);
  if (held >= most_bytes_ || (is_sorted_ && held >= kSortedBytesHeld)) flush();
}

void Sorter::flush() {
  if (entries_.empty()) return;
  if (!is_sorted_)
    std::ranges::stable_sort(entries_, {}, [this](const Entry& entry) { return key_of(entry); });
  if (!writer_.can_take(key_of(entries_.front()))) ended_.push_back(writer_.finish());
  for (size_t at = 0; at < entries_.size(); ++at) {
    const std::string_view key = key_of(entries_[at]);
    const bool is_replaced = !is_sorted_ && at + 1 < entries_.size() && key == key_of(entries_[at + 1]);
    if (!is_replaced) writer_.add(key, {key.data() + key.size(), entries_[at].value_size});
  }
  bytes_.clear();
  entries_.clear();
  is_sorted_ = true;
}

std::vector<Series> Sorter::finish() {
  flush();
  if (Series last = writer_.finish(); !last.empty()) ended_.push_back(std::move(last));
  return std::move(ended_);
}

}  // namespace larch::bulk
