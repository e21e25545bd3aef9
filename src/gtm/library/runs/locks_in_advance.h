#pragma once

#include <set>
#include <vector>

#include "gtm/library/process.h"

namespace larch::gtm {

// A transaction whose calls are awaited holds its locks for many trips, so that the next must await them too,
// and so on. Instead, one that finds a lock taken waits for that before its TSTART, and is then a run again.
// The program knows nothing of these holds.
class LocksInAdvance {
 public:
  explicit LocksInAdvance(Process& process) : process_(process) {}

  // Adds to what take() asks for, within that timeout. False if this transaction has had enough chances.
  // It won't wait if any of `only_tried` is busy, since the program might then never ask for the rest.
  bool want(const std::vector<Key>& names, Duration timeout, const std::vector<Key>& only_tried);
  void forget_wants();
  // All or none, so that it closes no cycle. The transaction's time limit may be 0, for none.
  bool take(Duration time_limit);

  bool has_any() const { return !held_.empty(); }
  bool has(const Key& name) const { return held_.contains(name); }
  std::vector<Key> all_but(const std::set<Key>& kept) const;
  void on_handed_over() { held_.clear(); }  // To the program, or to a run that has freed them.
  void give_back();

 private:
  Process& process_;
  std::set<Key> wanted_;
  std::vector<Key> only_tried_;
  Duration patience_{};
  int chances_ = 0;
  std::set<Key> held_;
};

}  // namespace larch::gtm
