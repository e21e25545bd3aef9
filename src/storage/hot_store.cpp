#include "storage/hot_store.h"

#include <algorithm>
#include <numeric>

namespace larch::storage {
namespace {

constexpr size_t kBytesPerSlot = 2 << 10;
constexpr int kReadWorth = 2;
constexpr int kMostWorth = 200;
constexpr int kTooLargeWorth = -2000;  // So a large subtree is measured again only once in a thousand reads.
constexpr size_t kBytesPerCloneCost = 16 << 10;

void make_distinct(std::vector<size_t>& numbers) {
  std::sort(numbers.begin(), numbers.end());
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
}

class CopyCursor final : public Cursor {
 public:
  CopyCursor(HotCopy::Reading copy, Span span)
      : copy_(std::move(copy)), nodes_(copy_->nodes()), span_(std::move(span)) {}

  bool seek(std::string_view position) override {
    return move_to(nodes_.lower_bound(std::max<std::string_view>(position, span_.begin)));
  }
  bool seek_before(std::string_view position) override {
    return move_to(nodes_.lower_bound(std::min<std::string_view>(position, span_.end)) - 1);
  }
  bool next() override { return move_to(at_ + 1); }
  bool previous() override { return move_to(at_ - 1); }
  std::string_view key() const override { return nodes_.key(at_); }
  std::string_view value() const override { return nodes_.value(at_); }

 private:
  // A step back from the first wraps around, to past the end.
  bool move_to(size_t position) {
    at_ = position;
    return at_ < nodes_.size() && span_.contains(key());
  }

  const HotCopy::Reading copy_;
  const SortedNodes nodes_;
  const Span span_;
  size_t at_ = 0;
};

}  // namespace

HotStore::HotStore(state::Store& below, const HotOptions& options)
    : below_(below), options_(options), slots_(options.memory_bytes / kBytesPerSlot + 1) {}

size_t HotStore::slot_of(std::string_view root) const {
  return std::hash<std::string_view>()(root) % slots_.size();
}

size_t HotStore::global_of(std::string_view key) const {
  return std::hash<std::string_view>()(ancestor_of(key, 0)) % global_versions_.size();
}

template <class IsTouched>
std::optional<HotCopy::Reading> HotStore::begin_reading(std::string_view root, IsTouched is_touched) {
  if (root.empty()) return std::nullopt;
  Slot& slot = slots_[slot_of(root)];
  std::unique_lock lock(slot.mutex);
  const bool in_write = slot.version % 2 != 0;
  if (!slot.copy) return in_write ? std::nullopt : make_copy(root, slot, lock);

  const bool same = slot.copy->root() == root;
  if (!same || slot.copy->stamp() != global_versions_[global_of(root)]) {
    if (same || --slot.worth <= 0) set_copy(slot, nullptr);
    return std::nullopt;
  }
  slot.worth = static_cast<int16_t>(std::min(slot.worth + kReadWorth, kMostWorth));
  if (in_write && is_touched()) return std::nullopt;
  return HotCopy::Reading(slot.copy);
}

std::optional<std::string> HotStore::get(std::string_view key) {
  const auto copy =
      begin_reading(ancestor_of(key, 1), [&] { return writing_->touches(Span::node({std::string(key)})); });
  return copy ? std::optional<std::string>((*copy)->nodes().get(key)) : below_.get(key);
}

std::unique_ptr<Cursor> HotStore::cursor(Span span) {
  auto copy = begin_reading(span.enclosing(1), [&] { return writing_->touches(span); });
  if (!copy) return below_.cursor(std::move(span));
  return std::make_unique<CopyCursor>(std::move(*copy), std::move(span));
}

std::optional<HotCopy::Reading> HotStore::make_copy(std::string_view root, Slot& slot,
                                                    std::unique_lock<std::mutex>& lock) {
  const uint32_t version = slot.version;
  const uint32_t global_version = global_versions_[global_of(root)];
  if (global_version % 2 != 0) return std::nullopt;
  slot.worth += kReadWorth;
  if (slot.worth < options_.reads_before_copy * kReadWorth) return std::nullopt;
  slot.worth = 0;
  lock.unlock();

  const std::shared_ptr<HotCopy> copy = HotCopy::read(below_, root, options_.largest_subtree, global_version);
  lock.lock();
  if (!copy) {
    if (!slot.copy) slot.worth = kTooLargeWorth;
    return std::nullopt;
  }
  HotCopy::Reading reading(copy);
  if (slot.version == version) set_copy(slot, copy);
  lock.unlock();
  evict();
  return reading;
}

void HotStore::set_copy(Slot& slot, std::shared_ptr<HotCopy> copy) {
  if (slot.copy) bytes_ -= slot.copy->bytes();
  if (copy) bytes_ += copy->bytes();
  if (!copy || !slot.copy) slot.worth = copy ? kMostWorth / 8 : 0;
  slot.copy = std::move(copy);
}

void HotStore::evict() {
  while (bytes_ > options_.memory_bytes) {
    Slot& slot = slots_[hand_++ % slots_.size()];
    const std::lock_guard lock(slot.mutex);
    slot.worth /= 4;
    if (slot.copy && slot.worth <= 0) set_copy(slot, nullptr);
  }
}

void HotStore::write(const state::Changes& changes) {
  std::vector<size_t> slots;
  std::vector<size_t> globals;
  for (const auto& [key, value] : changes.nodes) {
    if (const std::string_view root = ancestor_of(key, 1); !root.empty()) slots.push_back(slot_of(root));
  }
  for (const Span& span : changes.cleared) {
    if (!span.enclosing(1).empty()) {
      slots.push_back(slot_of(span.enclosing(1)));
    } else if (!span.enclosing(0).empty()) {
      globals.push_back(global_of(span.begin));
    } else {
      globals.resize(global_versions_.size());
      std::iota(globals.begin(), globals.end(), 0);
    }
  }
  make_distinct(slots);
  make_distinct(globals);

  writing_ = &changes;
  for (const size_t index : slots) prefetch(&slots_[index], sizeof(Slot));
  for (const size_t global : globals) ++global_versions_[global];
  for (const size_t index : slots) {
    Slot& slot = slots_[index];
    const std::lock_guard lock(slot.mutex);
    ++slot.version;
    prefetch(slot.copy.get(), sizeof(HotCopy));
  }
  below_.write(changes);
  for (const size_t index : slots) {
    Slot& slot = slots_[index];
    const std::lock_guard lock(slot.mutex);
    ++slot.version;
    if (slot.copy) {
      patch(slot, changes);
    } else if (slot.worth > 0) {
      --slot.worth;  // So a subtree that is written more often than read is never copied.
    }
  }
  for (const size_t global : globals) ++global_versions_[global];
  evict();
}

// Drops the copy once its patches have cost more than it is worth.
void HotStore::patch(Slot& slot, const state::Changes& changes) {
  if (slot.copy->is_being_read()) {
    slot.worth = static_cast<int16_t>(slot.worth - slot.copy->bytes() / kBytesPerCloneCost);
    set_copy(slot, slot.copy->clone());
  }
  HotCopy& copy = *slot.copy;
  const size_t bytes_before = copy.bytes();
  const Span span = Span::subtree({copy.root()});
  const auto affordable = [&] { return --slot.worth >= 0; };
  for (const Span& cleared : changes.cleared) {
    if (cleared.overlaps(span) && affordable()) copy.clear(cleared);
    if (slot.worth < 0) break;
  }
  for (auto at = changes.nodes.lower_bound(span.begin);
       at != changes.nodes.end() && at->first < span.end && affordable(); ++at) {
    copy.put(at->first, at->second);
    if (copy.bytes() > 2 * options_.largest_subtree) slot.worth = -1;
  }
  if (copy.bytes() != bytes_before) bytes_ += copy.bytes() - bytes_before;
  if (slot.worth < 0) set_copy(slot, nullptr);
}

}  // namespace larch::storage
