#pragma once

#include <vector>

#include "server/coherence/range_leases.h"
#include "server/coherence/write_history.h"
#include "server/host.h"
#include "server/locks/lock_prefetch.h"

namespace larch::server {

// Reads and leases the ranges that a grant brings. They are leased as any other fill is, so a wrong guess
// can't make an answer wrong.
class GrantFills final : public LockPrefetch::Listener {
 public:
  struct Parts {
    const consensus::Raft& raft;
    Host& host;
    Counters& counters;
    Attachments& attachments;
    RangeLeases& leases;
    const Proposer& proposer;
    WriteHistory& history;
  };
  explicit GrantFills(const Parts& parts) : parts_(parts) {}

  // The agent then keeps the grant back, so each order is answered as long as its attachment lasts.
  void bring(LockPrefetch::Order order) override;
  void reserve(const Span& span) override { parts_.history.reserve(span); }
  void unreserve(const Span& span) override { parts_.history.unreserve(span); }

  void on_read(ReadJobPtr job) { finished_.push_back(std::move(job)); }
  void allow(bool allowed) { stopped_ = !allowed; }
  void poll(Instant now);

 private:
  struct Waiting {
    LockPrefetch::Order order;
    InputNumber last_added;
  };

  bool is_ready(const Waiting& waiting) const;
  void answer(Instant now, ReadJob& job);

  const Parts parts_;
  std::vector<Waiting> waiting_;
  std::vector<ReadJobPtr> finished_;
  size_t running_ = 0;
  bool stopped_ = false;
};

}  // namespace larch::server
