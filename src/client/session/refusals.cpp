#include "client/session/refusals.h"

#include <utility>

namespace larch::client {
namespace {

constexpr size_t kRefusalsKept = 1 << 15;  // At least. A call of one name takes two.

}  // namespace

void Refusals::on_failed(const Lock& lock, HolderId holder) {
  if (!holder) return;
  if (newer_.size() >= kRefusalsKept) older_ = std::exchange(newer_, {});
  newer_.insert({holder, {}, {}});
  for (const Key& name : lock.names) newer_.emplace(holder, name, lock.mode);
}

void Refusals::on_granted(HolderId holder, const HeldLocks& held) {
  for (std::set<Entry>* entries : {&newer_, &older_}) {
    for (auto at = entries->lower_bound({holder, {}, {}});
         at != entries->end() && std::get<HolderId>(*at) == holder;) {
      const bool stays = held.would_take_anothers(std::get<Key>(*at), std::get<LockMode>(*at), holder);
      at = stays ? std::next(at) : entries->erase(at);
    }
  }
}

void Refusals::forget(const Entry& entry) {
  newer_.erase(entry);
  older_.erase(entry);
}

}  // namespace larch::client
