#pragma once

#include <set>
#include <utility>

#include "client/session/holder.h"
#include "wire/commands.h"

namespace larch::client {

// The locks that each holder has asked for in vain. Its unlock of one is a stray, as from a `finally`, and
// not that of a lock which was handed to it. Nobody says when a holder has gone, so the oldest are forgotten.
class Refusals {
 public:
  void on_failed(const Lock& lock, HolderId holder);
  void on_granted(const Lock& lock, HolderId holder);

  bool has(HolderId holder, const Key& name, LockMode mode) const { return has({holder, mark(name, mode)}); }
  void forget(HolderId holder, const Key& name, LockMode mode) { forget({holder, mark(name, mode)}); }
  // Of its last lock call, whatever the names.
  bool has_last(HolderId holder) const { return has({holder, 0}); }
  void forget_last(HolderId holder) { forget({holder, 0}); }

 private:
  using Entry = std::pair<HolderId, size_t>;

  static size_t mark(const Key& name, LockMode mode);
  bool has(const Entry& entry) const { return newer_.contains(entry) || older_.contains(entry); }
  void forget(const Entry& entry);

  std::set<Entry> newer_;
  std::set<Entry> older_;
};

}  // namespace larch::client
