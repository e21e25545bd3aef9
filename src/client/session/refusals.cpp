#include "client/session/refusals.h"

#include <absl/hash/hash.h>

namespace larch::client {
namespace {

constexpr size_t kRefusalsKept = 1 << 17;  // At least. A call of one name takes two.

}  // namespace

size_t Refusals::mark(const Key& name, LockMode mode) { return absl::HashOf(name.bytes, mode); }

void Refusals::on_failed(const Lock& lock, HolderId holder) {
  if (!holder) return;
  if (newer_.size() >= kRefusalsKept) older_ = std::exchange(newer_, {});
  newer_.emplace(holder, 0);
  for (const Key& name : lock.names) newer_.emplace(holder, mark(name, lock.mode));
}

void Refusals::on_granted(const Lock& lock, HolderId holder) {
  if (newer_.empty() && older_.empty()) return;
  forget_last(holder);
  for (const Key& name : lock.names) forget(holder, name, lock.mode);
}

void Refusals::forget(const Entry& entry) {
  newer_.erase(entry);
  older_.erase(entry);
}

}  // namespace larch::client
