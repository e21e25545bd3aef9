#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "client/session/call.h"

namespace larch::client {

// The lock calls of a session that have failed, until the program has been given their results. It goes on
// making calls meanwhile, in the belief that they come behind a grant. Calls are named by their serials.
//
// A result that nobody can take any more is *forsaken*. That failure ends once the program has been given a
// later one, or has *withdrawn* the call by cancelling it or unlocking its names. If only another holder was
// given that, it is *put by*, and aborts nothing more until its own holder makes a call.
class FailedLocks {
 public:
  bool empty() const { return failures_.empty(); }

  void on_failed(const QueuedCall& lock, bool aborted);
  void on_called_back(uint64_t serial);
  void on_taken(uint64_t serial, HolderId by);        // The failure of any call.
  void on_abort_taken(uint64_t serial, HolderId by);  // That call, or one just after it, was aborted.
  void on_cancelled(std::optional<uint64_t> serial);  // With none, the earliest.
  void on_unlock_all(uint64_t serial);

  bool any_put_by() const { return !put_by_.empty(); }
  bool has_put_by(HolderId holder) const { return put_by_.contains(holder); }
  void bring_back(HolderId holder, uint64_t next_call);

  bool remain();
  // Whether a call that is made now is aborted. A lock call passes those that were merely aborted, or tasks
  // that try again would abort each other for ever.
  bool aborts(const QueuedCall& call);
  // Takes out of an unlock the names that earlier calls failed to lock, each once, and returns them.
  // Each pairs with its own holder's latest call. Only one that was `handed_on` may pair with another's.
  std::vector<Key> pair_off(QueuedCall& call, absl::FunctionRef<bool(const Key&)> handed_on);

 private:
  struct Failure {
    std::vector<Lock> locks;
    HolderId holder;
    TicketLife ticket;
    bool withdrawn = false;
    size_t unpaired = 0;   // Of its names.
    uint64_t ends_at = 0;  // If forsaken, once the program has been told through this.
  };
  struct OfHolder {
    size_t failures = 0;
    uint64_t told_through = 0;
  };
  // Each is there twice, under its holder and under none.
  using Name = std::tuple<LockMode, std::string, std::optional<HolderId>, uint64_t, HolderId>;

  bool is_over(uint64_t serial) const;
  void add_names(const Lock& lock, uint64_t serial, HolderId holder);
  std::optional<uint64_t> take_latest(uint64_t before, LockMode mode, const Key& name,
                                      std::optional<HolderId> of);
  void add(uint64_t serial, Failure failure, bool aborted);
  void on_told(uint64_t through, HolderId by);
  void end(uint64_t serial);
  Failure forget(uint64_t serial);
  void forget_names(const Failure& failure, uint64_t serial);

  std::map<uint64_t, Failure> failures_;
  std::set<uint64_t> unaborted_;  // Those that failed by themselves.
  // Those of the failures, and of the calls that passed them: an unlock belongs to the latest.
  std::multiset<Name> unpaired_;
  std::map<HolderId, OfHolder> holders_;  // Of `failures_`.
  std::map<HolderId, std::map<uint64_t, Failure>> put_by_;
  uint64_t told_through_ = 0;
  uint64_t unlocked_through_ = 0;
};

}  // namespace larch::client
