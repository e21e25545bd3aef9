#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <set>

#include "state/entry.h"
#include "wire/lease_holders.h"

// A new leader must not let a write pass a lease of the last. An agent ends its lease before it attaches
// again, so once every holder has done that, there is none to wait out. See journal/quick-failover.md.
namespace larch::server {

// On the leader.
class HolderList {
 public:
  // It may have a lease once `entry`, which is yet to be logged, has committed. False if it was listed
  // already.
  bool add(Instant now, state::AttachmentId attachment, wire::Epoch epoch, Index entry);
  void on_lease(state::AttachmentId attachment, Instant end);
  void remove(state::AttachmentId attachment, Instant lease_ends);
  bool may_lease(state::AttachmentId attachment, Index committed) const;
  // Returns the list if it is time to send it.
  std::optional<wire::LeaseHolders> poll(Instant now, Term term, bool earlier_leases_ended);
  uint64_t version() const { return is_whole_ ? version_ : 0; }

 private:
  struct Holder {
    wire::Epoch epoch;
    Index entry;
    Instant idle_from;
  };

  absl::flat_hash_map<state::AttachmentId, Holder> holders_;
  std::set<std::pair<Instant, state::AttachmentId>> leaving_;
  Instant next_sweep_;
  uint64_t version_ = 1;
  bool is_whole_ = false;
  uint64_t version_sent_ = 0;
  Instant sent_at_ = Instant::min();
};

// On a follower, and then in the term that it leads next.
class InheritedHolders {
 public:
  void on_list(wire::LeaseHolders&& list);
  // The leader of `term` had that version of its list, and a log that reached `last`.
  void on_append(Term term, uint64_t version, Index last);
  // `last` is the end of the log that won.
  void on_elected(Term term, Index last);
  void on_attach(wire::Epoch epoch);
  // True once, when no lease of an earlier term is left.
  bool take_all_gone();

 private:
  wire::LeaseHolders list_;
  Term latest_term_;
  Index whole_through_;  // The list has every holder whose entry is not after this one.
  std::optional<std::set<wire::Epoch>> awaited_;
};

}  // namespace larch::server
