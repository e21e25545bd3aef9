#include "agent/cache/shelf.h"

#include "base/check.h"

namespace larch::agent {

std::optional<uint32_t> Shelf::take_slot() {
  if (free_slots_.empty()) {
    if (!table_ || slots_ever_used_ == cache::LeaseTable::kSlots) return std::nullopt;
    free_slots_.push_back(slots_ever_used_++);
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  LARCH_CHECK(table_.generation(slot) == 0);
  table_.set_generation(slot, ++last_generation_);
  return slot;
}

void Shelf::revoke(uint32_t slot) {
  LARCH_CHECK(table_.generation(slot) != 0);
  table_.set_generation(slot, 0);
  free_slots_.push_back(slot);
}

}  // namespace larch::agent
