// Whose counts an unlock frees. It takes its own holder's. With none, it is for a lock that was handed on,
// unless its holder has just asked for that name in vain.
#include <algorithm>
#include <utility>

#include "base/planted.h"
#include "client/loop/core.h"
#include "client/session/session.h"

namespace larch::client {
namespace {

Result never_granted() {
  return Result::failure(Status::invalid,
                         "the caller's lock call failed, and another thread or task of this session holds "
                         "what it would unlock");
}

}  // namespace

bool Session::is_stray(const Key& name, LockMode mode, HolderId holder) const {
  return refusals_.has(holder, name, mode) && locks_.would_take_anothers(name, mode, holder) &&
         !planted(Bug::stray_unlock);
}

// Whether an unlock can't be carried out as it stands, and so has to wait for its turn.
bool Session::meets_anothers(const Command& command, HolderId holder) const {
  if (locks_.are_all_of(holder)) return false;
  if (std::holds_alternative<UnlockAll>(command))
    return locks_.has_any(holder) || locks_.has_scopes() || refusals_.has_last(holder);
  const auto* unlock = std::get_if<Unlock>(&command);
  if (unlock == nullptr) return false;
  const auto is_own = [&](const Key& name) { return locks_.has(name, unlock->mode, holder); };
  const auto is_anothers = [&](const Key& name) { return is_stray(name, unlock->mode, holder); };
  return std::ranges::any_of(unlock->names, is_anothers) && std::ranges::none_of(unlock->names, is_own);
}

// The first call does. A stray is refused, and an UnlockAll becomes unlocks of what it may free.
void Session::spare_anothers() {
  Call& call = calls_.front();
  const HolderId holder = call.holder.id;
  if (const auto* unlock = call.command<Unlock>()) {
    for (const Key& name : unlock->names) refusals_.forget(holder, name, unlock->mode);
    call.result = call.holder.is_scope ? Result{} : never_granted();
    return;
  }
  std::vector<Unlock> unlocks = locks_.all_for(holder);
  if (unlocks.empty()) return void(call.result.emplace());
  if (!locks_.has_any(holder)) {
    if (refusals_.has_last(holder)) call.result = never_granted();
    refusals_.forget_last(holder);
    if (call.result) return;
    call.holder = {};
  }
  call.stands_alone = true;
  call.work = Command(std::move(unlocks.back()));
  unlocks.pop_back();
  const Call part{
      .serial = call.serial, .stands_alone = true, .holder = call.holder, .is_orphan = call.is_orphan};
  for (Unlock& unlock : unlocks) calls_.emplace_front(part).work = Command(std::move(unlock));
}

Batch Session::free_counts(Unlock unlock, Holder holder) {
  std::erase_if(unlock.names, [&](const Key& name) {
    const bool spares = is_stray(name, unlock.mode, holder.id);
    if (!locks_.has(name, unlock.mode, holder.id)) refusals_.forget(holder.id, name, unlock.mode);
    return spares;
  });
  Batch batch = locks_.release(unlock, holder);
  if (!line_.has_waiters()) return batch;
  for (const Key& name : unlock.names) line_.on_freed(name, unlock.mode);
  core_.schedule(*this);
  return batch;
}

}  // namespace larch::client
