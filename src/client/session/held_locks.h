#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <unordered_map>

#include "client/session/by_lock.h"
#include "client/session/holder.h"
#include "wire/commands.h"

namespace larch::client {

// The locks that a session holds, as of the calls that it has sent or settled. Some counts are the cluster's.
// The others are *covered*, and known only here: a repeat of a lock that the cluster counts, or a descendant
// of an exclusive one. No other session can tell, since it conflicts with the cover too.
// Each count is a holder's, and is a scope's or else *bare*.
class HeldLocks {
 public:
  // An orphan's grant is about to be given back, so covered locks don't repeat its number.
  void on_granted(const Lock& lock, const Result& grant, uint64_t call, bool is_orphan, Holder holder);
  // The names still held of that call's exclusive grant, if it warned of an expiry. It tells only once.
  std::vector<Key> take_warned(uint64_t call);
  bool would_pass_count_limit(const Lock& lock) const;  // Which the cluster can't see, for covered counts.
  // Counts the lock and returns its grant, if all its names are covered. The lease must be certain.
  std::optional<Result> take_covered(const Lock& lock, Holder holder);
  bool bind_to_scope(const Unlock& grant, HolderId holder);  // A bare count of each name, if it has one.
  // Whether the test holds for anybody else who has a lock that conflicts with this one.
  bool any_rival(std::string_view name, LockMode mode, std::optional<HolderId> holder,
                 absl::FunctionRef<bool(HolderId)> test) const;
  bool has_rival(const Key& name, LockMode mode, HolderId holder) const;
  bool has_rival(const Lock& lock, HolderId holder) const;
  bool has_any(HolderId holder) const { return counts_.contains(holder); }
  bool are_all_of(HolderId holder) const {
    return counts_.empty() || (counts_.size() == 1 && has_any(holder));
  }
  bool has_scopes() const { return of_scopes_ > 0; }

  bool empty() const { return holds_.empty(); }
  bool has(const Key& name, LockMode mode) const { return holds(mode).contains(name.bytes); }
  bool has(const Key& name, LockMode mode, HolderId holder) const;
  size_t count_of(const Key& name, LockMode mode) const;
  bool is_covered(const Unlock& unlock) const;  // Then release() leaves nothing for the cluster.
  bool would_take_anothers(const Key& name, LockMode mode, HolderId holder) const;
  std::vector<Unlock> all_for(HolderId holder) const;  // Its counts, or if it has none, all the bare ones.
  // Each returns what the cluster has to do, which includes counting the locks that lose their cover.
  // An unlock takes its holder's count, or else another's bare one, since a program may hand a lock on.
  Batch release(const Unlock& unlock, Holder holder);
  Batch release_all();
  // For a request that frees every lock: a few spans with all that it holds, or has released at once.
  std::vector<Span> take_spans_to_free();
  // A commit's steps, as the cluster is to get them. Nothing changes unless it applies.
  std::vector<LockStep> for_cluster(const std::vector<LockStep>& steps, Holder holder) const;
  // Returns the same.
  std::vector<LockStep> on_committed(const std::vector<LockStep>& steps, Fence fence, bool is_orphan,
                                     Holder holder);

 private:
  struct Count {
    HolderId holder;
    bool is_scope = false;
    auto operator<=>(const Count&) const = default;
  };
  struct Hold {
    size_t in_cluster = 0;
    size_t covered = 0;
    Fence fence;
    uint64_t warned_call = 0;
    bool after_expiry = false;             // The warning stands for as long as the hold does.
    absl::InlinedVector<Count, 2> counts;  // In order.
  };
  using Holds = ByLock<Hold>::ByName;

  Holds& holds(LockMode mode) { return holds_.of(mode); }
  const Holds& holds(LockMode mode) const { return holds_.of(mode); }
  void add_count(Hold& hold, Count count);
  bool remove_count(Hold& hold, Count count);
  bool take_count(Hold& hold, Holder holder);
  const Hold* cover_of(std::string_view name, LockMode mode) const;
  Lock uncovered_below(const std::vector<Key>& freed, LockMode mode);

  ByLock<Hold> holds_;
  std::unordered_map<HolderId, size_t> counts_;
  size_t of_scopes_ = 0;
  size_t covered_ = 0;
  std::vector<Span> released_;
};

}  // namespace larch::client
