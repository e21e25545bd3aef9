#include "storage/hot_store.h"

#include <algorithm>
#include <numeric>

namespace larch::storage {
namespace {

constexpr size_t kBytesPerSlot = 2 << 10;
constexpr int kReadWorth = 2;
constexpr int kMostWorth = 200;
constexpr int kTooLargeWorth = -2000;  // So a large subtree is measured again only once in a thousand reads.
constexpr size_t kBytesPerPatchCost = 16 << 10;

void make_distinct(std::vector<size_t>& numbers) {
  std::sort(numbers.begin(), numbers.end());
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
}

class CopyCursor final : public Cursor {
 public:
  CopyCursor(std::shared_ptr<const cache::Range> copy, Span span)
      : copy_(std::move(copy)), span_(std::move(span)) {}

  bool seek(std::string_view position) override {
    return move_to(copy_->lower_bound(std::max<std::string_view>(position, span_.begin)));
  }
  bool seek_before(std::string_view position) override {
    return move_to(copy_->lower_bound(std::min<std::string_view>(position, span_.end)) - 1);
  }
  bool next() override { return move_to(at_ + 1); }
  bool previous() override { return move_to(at_ - 1); }
  std::string_view key() const override { return copy_->key(at_); }
  std::string_view value() const override { return copy_->value(at_); }

 private:
  // A step back from the first wraps around, to past the end.
  bool move_to(size_t position) {
    at_ = position;
    return at_ < copy_->size() && span_.contains(key());
  }

  const std::shared_ptr<const cache::Range> copy_;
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

std::optional<std::string> HotStore::get(std::string_view key) {
  const Copy copy = copy_for_read(ancestor_of(key, 1));
  return copy ? std::optional<std::string>(copy->get(key)) : below_.get(key);
}

std::unique_ptr<Cursor> HotStore::cursor(Span span) {
  Copy copy = copy_for_read(span.enclosing(1));
  if (!copy) return below_.cursor(std::move(span));
  return std::make_unique<CopyCursor>(std::move(copy), std::move(span));
}

HotStore::Copy HotStore::copy_for_read(std::string_view root) {
  if (root.empty()) return nullptr;
  const size_t index = slot_of(root);
  Slot& slot = slots_[index];
  std::unique_lock lock(mutex_of(index));
  const uint32_t version = slot.version;
  const uint32_t global_version = global_versions_[global_of(root)];
  if (version % 2 != 0 || global_version % 2 != 0) return nullptr;

  if (slot.copy) {
    const bool same = slot.copy->span().begin == root;
    if (same && slot.global_version == global_version) {
      slot.worth = static_cast<int16_t>(std::min(slot.worth + kReadWorth, kMostWorth));
      return slot.copy;
    }
    if (same || --slot.worth <= 0) set_copy(slot, nullptr);
    return nullptr;
  }
  slot.worth += kReadWorth;
  if (slot.worth < options_.reads_before_copy * kReadWorth) return nullptr;
  slot.worth = 0;
  lock.unlock();

  Copy copy = read_subtree(root);
  lock.lock();
  if (!copy && !slot.copy) slot.worth = kTooLargeWorth;
  if (copy && slot.version == version) {
    set_copy(slot, copy);
    slot.global_version = global_version;
  }
  lock.unlock();
  evict();
  return copy;
}

HotStore::Copy HotStore::read_subtree(std::string_view root) {
  Span span = Span::subtree(Key{std::string(root)});
  const std::unique_ptr<Cursor> cursor = below_.cursor(span);
  Nodes nodes;
  for (bool found = cursor->seek(root); found; found = cursor->next()) {
    if (nodes.packed.size() + cursor->value().size() > options_.largest_subtree) return nullptr;
    nodes.add({cursor->key(), true, cursor->value()});
  }
  nodes.packed.shrink_to_fit();
  return cache::Range::make(std::move(span), std::move(nodes));
}

void HotStore::set_copy(Slot& slot, Copy copy) {
  if (slot.copy) bytes_ -= slot.copy->bytes();
  if (copy) bytes_ += copy->bytes();
  if (!copy || !slot.copy) slot.worth = copy ? kMostWorth / 8 : 0;
  slot.copy = std::move(copy);
}

void HotStore::evict() {
  while (bytes_ > options_.memory_bytes) {
    const size_t index = hand_++ % slots_.size();
    const std::lock_guard lock(mutex_of(index));
    Slot& slot = slots_[index];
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

  // The patches are made first, so that readers are kept from the copies only briefly.
  std::vector<Patch> patches;
  for (const size_t index : slots) {
    std::unique_lock lock(mutex_of(index));
    Patch patch{index, slots_[index].copy};
    const int worth = slots_[index].worth;
    lock.unlock();
    patch.after = patched(patch.before, changes, worth, patch.cost);
    patches.push_back(std::move(patch));
  }

  for (const size_t global : globals) ++global_versions_[global];
  for (const size_t index : slots) {
    const std::lock_guard lock(mutex_of(index));
    ++slots_[index].version;
  }
  below_.write(changes);
  for (Patch& patch : patches) {
    const std::lock_guard lock(mutex_of(patch.slot));
    Slot& slot = slots_[patch.slot];
    ++slot.version;
    if (!slot.copy) {
      // A subtree that is written more often than read is never copied.
      if (slot.worth > 0) --slot.worth;
      continue;
    }
    slot.worth = static_cast<int16_t>(slot.worth - patch.cost);
    set_copy(slot, slot.copy == patch.before ? std::move(patch.after) : nullptr);
  }
  for (const size_t global : globals) ++global_versions_[global];
  evict();
}

// Null if the patches cost more than the copy is worth.
HotStore::Copy HotStore::patched(Copy copy, const state::Changes& changes, int worth, int& cost) const {
  if (!copy) return nullptr;
  const Span span = copy->span();
  const auto replace = [&](const Span& part, const Nodes& with) {
    cost += 1 + static_cast<int>(copy->bytes() / kBytesPerPatchCost);
    copy =
        cost > worth || copy->bytes() > 2 * options_.largest_subtree ? nullptr : copy->replaced(part, with);
  };
  for (const Span& cleared : changes.cleared) {
    if (copy && cleared.overlaps(span)) replace(cleared, {});
  }
  for (auto at = changes.nodes.lower_bound(span.begin);
       copy && at != changes.nodes.end() && at->first < span.end; ++at) {
    Nodes node;
    if (at->second) node.add({at->first, true, *at->second});
    replace({at->first, at->first + '\0'}, node);
  }
  return copy;
}

}  // namespace larch::storage
