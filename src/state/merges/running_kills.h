#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "state/ledger.h"
#include "state/merges/merged_reader.h"

namespace larch::state {

// Kills of what a merge has yet to copy, made while the disks had no room for that copy. Readers no longer
// see those nodes, but the store keeps them until the merge is done.
class RunningKills {
 public:
  RunningKills(Ledger& ledger, const Rows& rows, Overlay& pending);

  void add(Span span);
  // Those that lie within the span. A later kill of it does all their work.
  size_t count_within(const Span& killed) const;
  void drop_within(const Span& killed);
  // Before the node is written, and once no merge needs it. No reader can notice.
  void uncover(const Key& key);
  // Deletes a bounded part of those that no merge needs.
  void sweep(absl::FunctionRef<bool(const Span&)> is_needed);

  const std::vector<RunningKill>& all() const { return kills_; }
  bool any_in(const Key& root) const;
  bool save();  // Says whether they have changed since the last call.

 private:
  Ledger& ledger_;
  Overlay& pending_;
  std::vector<RunningKill> kills_;
  bool changed_ = false;
};

}  // namespace larch::state
