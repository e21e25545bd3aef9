#pragma once

#include <cstddef>

#include "base/time.h"

namespace larch::consensus {

// `election_timeout`, `lease` and `vote_window` must be the same on all servers of a cluster.
struct Options {
  Duration heartbeat = 50ms;
  // From the sending of a message that a majority answered. At most the election timeout, less drift.
  Duration lease = 250ms;
  // After hearing a leader, or starting, a server neither votes nor stands for this long.
  Duration election_timeout = 300ms;
  // It stands after up to this much more.
  Duration election_jitter = 150ms;
  // A failed election is tried again after once to twice this, and later each time.
  Duration election_retry = 40ms;
  // An unverified server outwaits the elections that it forgot: this long after one starts, its vote counts
  // only if it answered the poll.
  Duration vote_window = 1s;
  // A server with a write outstanding for this long doesn't stand, and leaves the lead to quicker disks.
  Duration disk_stall = 1s;
  // A leader whose quorum answers too late for a lease steps down after this long, and lets the others stand
  // first. It grows fourfold each time, since every server may be as far.
  Duration lease_patience = 1s;
  // The longest that a transfer holds up proposals, besides the time that its target's syncs take.
  Duration transfer_timeout = 300ms;
  // The log is held for a follower until it has been silent for this long.
  Duration hold_grace = 10s;
  // A voter that is silent for this long loses its vote, if that lets the rest outlast a reboot. From then on
  // it can't stand in for another that fails, until it is back. See journal/vouching.md.
  Duration suspension = 30s;
  // A voter that is silent for this long swaps roles with a sound replica at its site.
  Duration replacement = 60s;
  // From the sending of a message that the tiebreaker, or the other sites, answered. The same on all servers.
  Duration site_lease = 5s;
  // From the end of the old site's lease until a promoted one elects. It outlasts a session's lease, whose
  // locks the standby may not know of, and so every shorter lease too.
  Duration promotion_wait = 11s;

  // Sizes count each entry's payload and a small fixed overhead.
  size_t append_bytes = size_t{1} << 20;      // In one message or load, unless a single entry is larger.
  size_t in_flight_bytes = size_t{8} << 20;   // Sent to one follower and not yet on its disk.
  size_t memory_bytes = size_t{64} << 20;     // Payloads kept in memory after they are on disk.
  size_t retained_bytes = size_t{256} << 20;  // Log kept behind the store, for followers that come back.
  size_t held_bytes = size_t{16} << 30;       // The same, while a live follower still needs it.
  size_t archive_bytes = size_t{4} << 30;     // The same, while an archive lacks it.
  size_t arbiter_bytes = size_t{1} << 30;     // The same on an arbiter, while a voter lacks it.
  // An arbiter that holds this much for a silent site has that site's voters made replicas.
  size_t overfull_bytes = size_t{4} << 30;
  size_t deposit_bytes = size_t{256} << 10;  // Kept by one follower.
};

}  // namespace larch::consensus
