#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>

#include "client/session/holder.h"
#include "wire/commands.h"

namespace larch::client {

// The locks that a session holds, as of the calls that it has sent or settled. Some counts are the cluster's.
// The others are *covered*, and known only here: a repeat of a lock that the cluster counts, or a descendant
// of an exclusive one. No other session can tell, since it conflicts with the cover too.
class HeldLocks {
 public:
  // An orphan's grant is about to be given back, so covered locks don't repeat its number.
  void on_granted(const Lock& lock, const Result& grant, uint64_t call, bool is_orphan, HolderId holder);
  // The names still held of that call's exclusive grant, if it warned of an expiry. It tells only once.
  std::vector<Key> take_warned(uint64_t call);
  bool would_pass_count_limit(const Lock& lock) const;  // Which the cluster can't see, for covered counts.
  // Counts the lock and returns its grant, if all its names are covered. The lease must be certain.
  std::optional<Result> take_covered(const Lock& lock, HolderId holder);
  std::vector<HolderId> rivals_of(const Lock& lock, HolderId holder) const;  // Others whose locks conflict.
  bool has_any(HolderId holder) const;

  bool empty() const { return exclusive_.empty() && shared_.empty(); }
  bool has(const Key& name, LockMode mode) const { return holds(mode).contains(name.bytes); }
  bool has(const Key& name, LockMode mode, HolderId holder) const;
  size_t count_of(const Key& name, LockMode mode) const;
  bool is_covered(const Unlock& unlock) const;  // Then release() leaves nothing for the cluster.
  // Each returns what the cluster has to do, which includes counting the locks that lose their cover.
  // Anybody may unlock, since a program may hand a lock on.
  Batch release(const Unlock& unlock, HolderId holder);
  Batch release_all();
  // For a request that frees every lock: a few spans with all that it holds, or has released at once.
  std::vector<Span> take_spans_to_free();
  // A commit's steps, as the cluster is to get them. Nothing changes unless it applies.
  std::vector<LockStep> for_cluster(const std::vector<LockStep>& steps) const;
  // Returns the same.
  std::vector<LockStep> on_committed(const std::vector<LockStep>& steps, Fence fence, bool is_orphan,
                                     HolderId holder);

 private:
  struct Hold {
    size_t in_cluster = 0;
    size_t covered = 0;
    Fence fence;
    uint64_t warned_call = 0;
    bool after_expiry = false;                 // The warning stands for as long as the hold does.
    absl::InlinedVector<HolderId, 2> holders;  // Of each count.
  };
  using Holds = std::map<std::string, Hold, std::less<>>;

  Holds& holds(LockMode mode) { return mode == LockMode::exclusive ? exclusive_ : shared_; }
  const Holds& holds(LockMode mode) const { return mode == LockMode::exclusive ? exclusive_ : shared_; }
  Hold& add_holder(const Key& name, LockMode mode, HolderId holder);
  static void remove_holder(Hold& hold, HolderId holder);
  const Hold* cover_of(std::string_view name, LockMode mode) const;
  Lock uncovered_below(const std::vector<Key>& freed, LockMode mode);

  Holds exclusive_;
  Holds shared_;
  std::optional<HolderId> only_holder_;  // If all have been one's since it held nothing. It spares a search.
  size_t covered_ = 0;
  std::vector<Span> released_;
};

}  // namespace larch::client
