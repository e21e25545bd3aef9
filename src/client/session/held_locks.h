#pragma once

#include <map>
#include <optional>

#include "wire/commands.h"

namespace larch::client {

// The locks that a session holds, as of the calls that it has sent or settled. Some counts are the cluster's.
// The others are *covered*, and known only here: a repeat of a lock that the cluster counts, or a descendant
// of an exclusive one. No other session can tell, since it conflicts with the cover too.
class HeldLocks {
 public:
  // Without `grant`, its caller has given up, and it is about to be given back.
  void on_granted(const Lock& lock, const Result* grant, uint64_t call);
  // The names still held of that call's exclusive grant, if it warned of an expiry. It tells only once.
  // Nobody will hear that warning now.
  std::vector<Key> take_warned(uint64_t call);
  // Until a grant's warning is heard, every grant that overlaps its names has to repeat it.
  void on_unheard(const Lock& lock, uint64_t call);
  void on_heard(uint64_t call) {
    if (call != kRefused) unheard_.erase(call);
  }
  bool overlaps_unheard(const Lock& lock) const;
  uint64_t last_unheard() const { return unheard_.empty() ? kRefused : unheard_.rbegin()->first; }
  bool would_pass_count_limit(const Lock& lock) const;  // Which the cluster can't see, for covered counts.
  // Counts the lock and returns its grant, if all its names are covered. The lease must be certain.
  std::optional<Result> take_covered(const Lock& lock);

  bool empty() const { return exclusive_.empty() && shared_.empty(); }
  bool has(const Key& name, LockMode mode) const { return holds(mode).contains(name.bytes); }
  bool is_covered(const Unlock& unlock) const;  // Then release() leaves nothing for the cluster.
  // Each returns what the cluster has to do, which includes counting the locks that lose their cover.
  Batch release(const Unlock& unlock);
  Batch release_all();
  // A commit's steps, as the cluster is to get them. Nothing changes unless it applies.
  std::vector<LockStep> for_cluster(const std::vector<LockStep>& steps) const;
  std::vector<LockStep> on_committed(const std::vector<LockStep>& steps, Fence fence);  // Returns the same.

 private:
  static constexpr uint64_t kRefused = 0;  // No call has this serial.

  struct Hold {
    size_t in_cluster = 0;
    size_t covered = 0;
    Fence fence;
    uint64_t warned_call = 0;
    bool after_expiry = false;  // An exclusive grant settles that, so it lasts only for a shared one.
  };
  using Holds = std::map<std::string, Hold, std::less<>>;

  Holds& holds(LockMode mode) { return mode == LockMode::exclusive ? exclusive_ : shared_; }
  const Holds& holds(LockMode mode) const { return mode == LockMode::exclusive ? exclusive_ : shared_; }
  const Hold* cover_of(std::string_view name, LockMode mode) const;
  Lock uncovered_below(const std::vector<Key>& freed, LockMode mode);

  Holds exclusive_;
  Holds shared_;
  size_t covered_ = 0;
  std::map<uint64_t, std::vector<Key>> unheard_;  // Exclusive names that are still held, by their call.
};

}  // namespace larch::client
