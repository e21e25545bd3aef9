#include "state/merges/key_extents.h"

#include <xxhash.h>

#include <algorithm>

namespace larch::state {
namespace {

constexpr uint64_t kSlots = 4096;

uint64_t slot_of(std::string_view key) { return XXH3_64bits(key.data(), key.find('\0')) % kSlots; }

size_t subscripts_in(std::string_view key) {
  return static_cast<size_t>(std::count(key.begin(), key.end(), '\0')) - 1;
}

bool fits(const Merge& merge, size_t bytes, size_t subscripts) {
  // The limit counts one more zero than Key::bytes has.
  return bytes + merge.destination.bytes.size() < kMaxKeyBytes + merge.source.bytes.size() &&
         subscripts + merge.destination.depth() <= kMaxSubscripts + merge.source.depth();
}

}  // namespace

bool fits_after(const Merge& merge, std::string_view source_key) {
  return fits(merge, source_key.size(), subscripts_in(source_key));
}

KeyExtents::KeyExtents(Ledger& ledger, const Rows& rows) : ledger_(ledger) {
  rows.for_each<uint64_t, Extent>(Table::key_extents,
                                  [this](uint64_t slot, Extent extent) { slots_[slot] = extent; });
}

void KeyExtents::note(std::string_view key) {
  const Extent extent{key.size(), subscripts_in(key)};
  const auto within = [&](Extent bound) {
    return extent.bytes <= bound.bytes && extent.subscripts <= bound.subscripts;
  };
  if (within(kOrdinary)) return;
  const uint64_t slot = slot_of(key);
  const Extent old = extent_in(slot);
  if (within(old)) return;
  slots_[slot] = {std::max(old.bytes, extent.bytes), std::max(old.subscripts, extent.subscripts)};
  ledger_.put(Table::key_extents, slot, slots_[slot]);
}

bool KeyExtents::surely_fits(const Merge& merge) const {
  const Extent extent = extent_in(slot_of(merge.source.bytes));
  return fits(merge, extent.bytes, extent.subscripts);
}

KeyExtents::Extent KeyExtents::extent_in(uint64_t slot) const {
  const auto found = slots_.find(slot);
  return found == slots_.end() ? kOrdinary : found->second;
}

void ExtremeKeys::note(std::string_view key) {
  // A subscript takes two bytes or more, so most keys need no counting.
  if (key.size() <= 2 * KeyExtents::kOrdinary.subscripts) return;
  if (key.size() <= KeyExtents::kOrdinary.bytes && subscripts_in(key) <= KeyExtents::kOrdinary.subscripts)
    return;
  const auto covers = [](std::string_view one, std::string_view other) {
    return slot_of(one) == slot_of(other) && one.size() >= other.size() &&
           subscripts_in(one) >= subscripts_in(other);
  };
  if (std::ranges::any_of(keys, [&](const std::string& kept) { return covers(kept, key); })) return;
  std::erase_if(keys, [&](const std::string& kept) { return covers(key, kept); });
  keys.emplace_back(key);
}

}  // namespace larch::state
