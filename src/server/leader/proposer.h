#pragma once

#include <deque>
#include <string>

#include "consensus/raft.h"
#include "server/admin/counters.h"
#include "server/options.h"
#include "server/wall_clocks.h"
#include "state/entry.h"
#include "tree/provenance.h"

namespace larch::server {

// An input that nobody is in a hurry for would only keep the disks from the next one that is.
enum class Haste {
  at_once,
  with_next,  // Or after a millisecond.
  with_tick,  // Or with an earlier entry.
};

// Gathers a leader's inputs into log entries, and moves cluster time on with each.
class Proposer {
 public:
  Proposer(consensus::Raft& raft, const Options& options, Counters& counters, WallClocks& clocks,
           Instant now);

  // `share` multiplies the usual limits.
  bool has_room(size_t share = 1) const;
  // Never drops it. While a leadership transfer stops the log it waits here, and if the transfer fails it is
  // logged then. So an input either applies under its number, or the term ends.
  InputNumber add(Instant now, const state::Input& input, Haste haste = Haste::at_once);
  // Whether an input that is added now goes into the very next entry.
  bool is_flowing() const { return raft_.can_propose() && full_batches_.empty(); }
  // Sets Entry::caches_clear, from the next entry on, and proposes that entry.
  void declare_caches_clear(Instant now, bool are_clear);
  // Makes sure that the next poll proposes an entry, if the pipe has room for it.
  void want_entry() { entry_wanted_ = true; }
  // Cluster time stands still until that client has had the time to ping again.
  void on_renewal_dropped(Instant now);
  // Proposes what is due, and returns when more will be.
  Instant poll(Instant now);
  void on_applied(Instant now, Index index, std::optional<Duration> next_timeout,
                  std::optional<Duration> next_lapse);

  InputNumber last_added() const { return added_.inputs; }
  LogPoint logged() const { return {term_, added_.inputs}; }
  LogPoint point_of(InputNumber input) const { return {term_, input}; }
  InputNumber last_applied() const { return applied_.inputs; }
  bool has_applied(InputNumber input) const { return input <= applied_.inputs; }
  Index applied_index() const { return applied_.index; }
  // Its last input may end a lease sooner than the applied state says.
  void on_lease_shortened() { last_cancel_ = last_shortening_ = added_.inputs; }
  bool has_unapplied_cancel() const { return last_cancel_ > applied_.inputs; }
  uint64_t unapplied_bytes() const { return added_.bytes - applied_.bytes; }
  // The last input in the entries up to that one, or that has applied.
  InputNumber last_through(Index index) const;
  // Cluster time since this term began.
  Duration proposed_time() const { return proposed_.time; }
  Duration applied_time() const { return applied_.time; }
  // The store then holds everything that any leader acknowledged, and the log says that caches may be in use.
  bool first_entry_applied() const { return applied_.index != Index{}; }
  // The last entry that may end a session's lease without having been applied, or none.
  Index unapplied_expiry() const;

 private:
  // Running totals up to an entry.
  struct Totals {
    Index index;
    InputNumber inputs;
    uint64_t bytes = 0;
    Duration time{};
    Instant proposed_at;
  };

  // The inputs of one entry.
  struct Batch {
    std::string encoded;
    uint64_t inputs = 0;
  };

  void propose_full_batches(Instant now);
  void propose_gathered(Instant now);
  void propose(Instant now, const Batch& batch);
  bool pipe_has_room() const;
  std::optional<Duration> after_applied(std::optional<Duration> span) const;
  bool time_stands_still(Instant now) const;

  consensus::Raft& raft_;
  const Term term_ = raft_.term();
  const Options& options_;
  Counters& counters_;
  WallClocks& clocks_;
  std::deque<Batch> full_batches_;  // Only during a transfer, and until the poll after it.
  Batch gathered_;
  bool entry_wanted_ = false;
  Instant entry_wanted_at_ = kNever;
  bool caches_clear_ = false;
  InputNumber last_cancel_;
  Instant counted_until_;
  const Instant began_;
  Instant renewals_due_ = Instant::min();
  Totals added_;
  Totals proposed_;
  Totals applied_;
  std::deque<Totals> unapplied_;
  std::optional<Duration> next_timeout_;  // These two on the scale of Totals::time.
  std::optional<Duration> next_lapse_;
  InputNumber last_shortening_;
};

}  // namespace larch::server
