#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>
#include <optional>
#include <vector>

#include "server/coherence/write_gate.h"
#include "server/leader/proposer.h"

namespace larch::server {

// Adds up what requests will cost the applying thread, from when LargeWrites lets them go until they apply.
class UnappliedWork {
 public:
  struct Work {
    size_t heavy = 0;      // The weight of those that take turns.
    size_t light = 0;      // That which scouts found in the others.
    size_t unweighed = 0;  // Reads that no scout has made.
    size_t of_jobs = 0;    // As BulkPace counts it.
  };

  UnappliedWork(const Proposer& proposer, const WriteGate& gate) : proposer_(proposer), gate_(gate) {}

  // The proposer has just taken it, or the gate has.
  void add(SessionId session, Work work, std::optional<Merge> large_merge);
  void forget_applied();

  const Work& total() const { return total_; }
  size_t heavy_at_gate() const { return heavy_at_gate_; }  // Of that.
  const std::list<Merge>& large_merges() const { return large_merges_; }

 private:
  struct Share {
    Work work;
    std::vector<std::list<Merge>::iterator> large_merges;
  };

  const Proposer& proposer_;
  const WriteGate& gate_;
  absl::flat_hash_map<SessionId, Share> at_gate_;
  std::deque<std::pair<InputNumber, Share>> logged_;
  Work total_;
  size_t heavy_at_gate_ = 0;
  std::list<Merge> large_merges_;
};

}  // namespace larch::server
