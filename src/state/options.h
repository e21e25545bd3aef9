#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/release.h"
#include "base/time.h"
#include "wire/commands.h"

namespace larch::state {

// The sum of every Entry::elapsed so far.
using ClusterTime = std::chrono::microseconds;

// An amount of work that is used up by whichever runs out first.
struct Budget {
  size_t nodes = 0;
  size_t bytes = 0;
};

// Tests shrink these to reach rare paths. They decide answers, so every replica must have the same ones.
// So they are part of the format, and released_limits.cpp holds them to it.
struct Options {
  uint32_t newest_format = kNewestFormat;  // The simulator plays a later release.

  size_t max_sessions = 250'000;
  size_t max_ended_sessions = 250'000;  // Of expired ones, and as many again of closed ones.
  ClusterTime keep_expired = 1h;
  ClusterTime keep_closed = 1min;
  // An entry ends this many lapsed sessions, and more the longer it took. The rest last a little longer.
  size_t expiries_per_entry = 256;
  size_t expiries_per_millisecond = 64;
  size_t most_expiries_per_entry = 4096;
  size_t sessions_forgotten_at_once = 1024;
  uint8_t most_reprieves = 92;  // In a row: 15 minutes, and time to connect again.

  size_t max_locks = 2'000'000;            // Names held or waited for, by all sessions together.
  size_t max_lock_name_bytes = 128 << 20;  // Of those names.
  size_t max_lock_nodes = 6'000'000;       // Those names and their ancestors, counted for each session.
  size_t max_session_locks = 20'000;
  // Of all waiting calls, beyond the first 16 of each. One entry may have to drop them all.
  size_t max_names_in_long_waits = 16'384;
  uint32_t max_lock_count = kMaxLockCount;
  size_t max_abandoned_locks = 100'000;
  size_t marks_erased_at_once = 64;  // Of those, under a name that is marked anew. The rest are overruled.

  // The work of removing locks that ended together, and likewise of looking at waits that are ready. A name
  // takes two units, one more for each subscript, and one for each 64 bytes.
  size_t lock_work_per_entry = 4096;
  size_t lock_work_per_millisecond = 512;  // Of cluster time.
  size_t least_work_on_waits = 256;        // In every entry.

  // Only for state/frozen/locks.
  size_t max_names_passed = 1024;
  size_t freeing_per_entry = 1024;  // A unit is a lock, or 192 bytes of its name.
  size_t freeing_per_millisecond = 128;
  size_t freeing_per_call = 64;
  // Each step of a long search uses this much cluster time. Once `search_burst` has been used in advance,
  // calls that may need one get `retry`.
  size_t short_search = 48;
  std::chrono::nanoseconds search_step_cost = 250ns;
  ClusterTime search_burst = 20ms;

  size_t max_views_before_format_4 = 1024;
  size_t max_views =
      8192;  // Then a session's first view waits for room, and further ones have twice as much.
  size_t max_session_views = 32;
  ClusterTime max_view_age = 1h;

  // A short request can write much: a merge, or a piece far beyond the end of a value.
  size_t max_atomic_output = 16 << 20;
  size_t max_staged_bytes = 512 << 20;  // Of all the large transactions that are on their way in.
  // A group whose conditions read more gets no Receipt, so a new leader needn't finish testing them.
  size_t max_read_by_deposit = 64 << 10;
  // Once an entry has written this much, its further writes and views get `retry`.
  size_t entry_output_for_writes = 32 << 20;
  size_t entry_output_for_views = 1 << 20;

  Budget small_merge{1024, 1 << 20};
  Budget merge_step{512, 512 << 10};
  size_t max_large_merges = 64;
  size_t max_merges_of_one_source = 8;  // A write there copies its node for each.
  size_t max_running_kills = 256;
  // A commit in parts with more kills, or more updates that read their nodes, has steps of this size.
  Budget commit_step{1024, 1 << 20};
  size_t max_purges = 4;
  size_t most_kills_passed = 4096;  // Of a purge, by one test. It then gets `retry`.
  // A write waits for a commit that has been put off, if that would have to work out more nodes again.
  size_t most_nodes_outdated = 64;
  // Each node that a request copies uses this much cluster time. Once `copy_burst` has been used in advance,
  // requests get only a share of `small_merge`, and leave the rest to steps.
  ClusterTime copy_cost = 4us;
  ClusterTime copy_burst = 32ms;
  size_t rationed_share = 32;

  // The rest decide only when the store is read or written.
  int pages_read_ahead = 32;
  size_t max_pending_bytes = 8 << 20;
  size_t fold_after_bytes = 32 << 20;
  size_t fold_after_records = 16'384;
  size_t fold_step_rows = 32;
};

}  // namespace larch::state
