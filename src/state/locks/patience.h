#pragma once

#include <cstddef>
#include <optional>

#include "state/ledger.h"

namespace larch::state {

// When one wait should hold up later calls. It learns how long the locks in its way are held, by watching
// them end. It insists only while those that are there look like ending too, since a chart that is open over
// lunch must not stop every other. See journal/bugs/k20-ancestor-starves.md.
class Patience {
 public:
  struct Sight {
    ClusterTime now{};
    ClusterTime oldest{};    // When the oldest lock in its way was granted, or else now.
    ClusterTime relented{};  // When it, or a wait that overlaps it, last gave up a try.
    // While it insists: how many waits are left from before that, anywhere.
    std::optional<size_t> earlier_waits;
    SessionId its_holder;  // Of the oldest lock.
    bool chain_has_ended = false;
  };
  // A holder that went hand over hand through a whole try.
  struct HandOverHand {
    SessionId holder;
    ClusterTime seen{};
  };

  explicit Patience(ClusterTime waits_since) : round_began_(waits_since) {}

  void see(const Sight& sight);
  bool should_insist(std::optional<ClusterTime> deadline) const;
  bool should_relent() const;
  const std::optional<HandOverHand>& watched_chain() const { return watched_chain_; }

 private:
  void end_round();
  void end_try(const Sight& last_in_it);
  ClusterTime longest_lock() const;

  Sight last_;
  // A round ends when all the locks that it began with have.
  ClusterTime round_began_;
  int rounds_to_watch_ = 1;
  ClusterTime longest_in_round_{};
  ClusterTime usual_{};  // How long it expects a lock to last at most.
  ClusterTime advanced_{};
  ClusterTime rest_{};
  ClusterTime rests_until_{};
  std::optional<HandOverHand> watched_chain_;
  ClusterTime for_chains_{};  // What the last or next long try adds.
  bool tries_longer_ = false;
};

}  // namespace larch::state
