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
// later one, or has *withdrawn* the call by cancelling it or unlocking its names.
class FailedLocks {
 public:
  bool empty() const { return failures_.empty(); }

  void on_failed(const QueuedCall& lock, bool aborted);
  void on_called_back(uint64_t serial);
  void on_taken(uint64_t serial);                     // The failure of any call.
  void on_abort_taken(uint64_t serial);               // That call, or one just after it, was aborted.
  void on_cancelled(std::optional<uint64_t> serial);  // With none, the earliest.
  void on_unlock_all(uint64_t serial);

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
    size_t unpaired = 0;  // Of its names.
  };
  // Each is there twice, under its holder and under none.
  using Name = std::tuple<LockMode, std::string, std::optional<HolderId>, uint64_t, HolderId>;

  bool is_over(uint64_t serial) const;
  void add_names(const Lock& lock, uint64_t serial, HolderId holder);
  std::optional<uint64_t> take_latest(uint64_t before, LockMode mode, const Key& name,
                                      std::optional<HolderId> of);
  void forget(uint64_t serial);
  void forget_names(const Failure& failure, uint64_t serial);

  std::map<uint64_t, Failure> failures_;
  std::set<uint64_t> unaborted_;  // Those that failed by themselves.
  // Those of the failures, and of the calls that passed them: an unlock belongs to the latest.
  std::multiset<Name> unpaired_;
  uint64_t told_through_ = 0;
  uint64_t unlocked_through_ = 0;
};

}  // namespace larch::client
