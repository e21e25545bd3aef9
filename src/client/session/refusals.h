#pragma once

#include <set>
#include <tuple>

#include "client/session/held_locks.h"

namespace larch::client {

// The locks that each holder has asked for in vain. Its unlock of one is a stray, as from a `finally`, and
// not that of a lock which was handed to it. Nobody says when a holder has gone, so the oldest are forgotten.
class Refusals {
 public:
  void on_failed(const Lock& lock, HolderId holder);
  // It has gone on to other work, so only those stay that another holder has now.
  void on_granted(HolderId holder, const HeldLocks& held);

  bool has(HolderId holder, const Key& name, LockMode mode) const { return has({holder, name, mode}); }
  void forget(HolderId holder, const Key& name, LockMode mode) { forget({holder, name, mode}); }
  // Of its last lock call, whatever the names.
  bool has_last(HolderId holder) const { return has({holder, {}, {}}); }
  void forget_last(HolderId holder) { forget({holder, {}, {}}); }

 private:
  using Entry = std::tuple<HolderId, Key, LockMode>;

  bool has(const Entry& entry) const { return newer_.contains(entry) || older_.contains(entry); }
  void forget(const Entry& entry);

  std::set<Entry> newer_;
  std::set<Entry> older_;
};

}  // namespace larch::client
