#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>

#include "base/release.h"
#include "base/time.h"

namespace larch::server {

// The defaults are the product's. The simulator shrinks them to reach rare paths.
struct Options {
  uint32_t newest_format = kNewestFormat;  // As in state::Options.

  // Microseconds since 1970. It only dates log entries, for the archive; without it they have no dates.
  std::chrono::microseconds (*wall_clock)() = nullptr;
  std::function<std::chrono::seconds()> certificate_ends;  // Since 1970. Only for `larch status`.
  // For where the time at which a turn began is too old: beside that one, and for a commit's deadline.
  std::function<Instant()> steady_clock = BootClock::now;

  std::string machine;  // Its name, so that an agent there can prefer this server.

  Duration tick = 100ms;  // The longest time without a log entry.

  // An agent's cache lease lasts `cache_lease`, but ends at most `cache_grace` after the leader's own lease.
  // So `cache_grace` is all that a new leader has to wait, and it must be the same on every server.
  Duration cache_lease = 500ms;
  Duration cache_grace = 300ms;
  Duration longest_wait_for_lease = 250ms;  // Of a heartbeat, while the leader can give none.
  size_t max_ranges_per_agent = 1 << 16;
  size_t max_ranges = 1 << 21;
  size_t ranges_recalled_at_once = 1 << 13;

  size_t news_batch = 16 << 10;         // With less, news waits for a wish, an answer or its turn.
  Duration gap_of_pushes = 100us;       // Between those turns, of all subscribers.
  size_t max_news_backlog = 256 << 10;  // Beyond this, a write drops the agent's range.
  size_t back_issue_bytes = 16 << 20;   // Of the latest writes, for agents that change servers.

  // Off: it sends this share of the subscribers to followers whatever the load, which adds the wait for a
  // commit to their fresh news. Only for tests, by LARCH_FORCED_NEWS_PERCENT. See
  // journal/news-from-any-server.md.
  uint32_t forced_news_percent = 0;

  size_t entry_bytes = 16 << 10;            // An entry ends with the input that passes this.
  size_t max_uncommitted_entries = 8;       // Beyond this, inputs gather into one larger entry.
  Duration longest_wait_for_company = 1ms;  // Of a lock call that will have to wait anyway.

  // Beyond these, work is refused as retryable. Renewals, cancels and unlocks have eight times the room.
  // The counts hold a message from each of 60,000 sessions: one that waits costs less than one that is
  // refused.
  size_t max_unapplied_inputs = 1 << 16;
  size_t max_unapplied_bytes = 32 << 20;
  size_t max_held_requests = 1 << 16;  // Writes that wait for caches.
  size_t max_held_bytes = 64 << 20;    // Of those. LargeWrites has as much for large requests, and for small.
  size_t large_write = 8 << 10;
  size_t large_write_window = 2 << 20;  // With this much of them unapplied, the next waits outside the log.
  // The same for the weight that scouts find in requests that are otherwise too light to take turns.
  size_t light_work_window = 32 << 20;
  size_t few_touches = 16;             // A request with more is warmed even while no read reaches the disk.
  size_t max_unweighed_reads = 4096;   // With more unapplied, every request that reads a value is scouted.
  size_t max_reply_bytes = 256 << 20;  // Of large replies that their clients have not confirmed.
  size_t write_window = 1 << 19;       // Writes that transactions are checked against.
  size_t max_claims = 1 << 16;
  size_t longest_line = 64;  // Of claims that write one node. Any more wait in its lobby.
  size_t max_reads = 1 << 17;
  size_t max_read_bytes = 64 << 20;
  size_t max_read_backlog = 8 << 20;     // Of answers that one connection has not yet taken.
  size_t max_answer_backlog = 16 << 20;  // The same, beyond which even finished reads are refused.

  size_t max_running_reads = 256;
  size_t max_running_pages = 32;
  size_t max_running_pages_per_agent = 6;  // Their answers must fit in `max_read_backlog`.
  size_t page_backlog = 512 << 10;         // An agent with this much not yet taken starts no page.
  size_t large_answer = 32 << 10;          // With more than this, any read takes turns as a page does.
  // Answers sent since the last committed entry was. So they can't queue up in the network ahead of Raft.
  size_t answer_window = 2 << 20;

  // Off, since an ordinary network card needs none and it costs waits. Set it where a machine runs out of
  // packets first, as behind tunnels in software. See wire::Outbox, and journal/outbox.md.
  uint32_t packet_budget = 0;
  size_t agents_recalled_at_once = 64;  // Under a budget, a write's recalls from any more are spread out.

  Duration escrow_period = 200ms;          // Over which these two are measured.
  double most_escrowed_requests = 20'000;  // A second.
  Duration least_escrow_saving = 150us;    // Of a commit over the leader's own sync, beyond half a sync.

  // Off: it sends this share of the agents through followers whatever the load, which costs each call a round
  // trip. Only for tests, by LARCH_FORCED_RELAY_PERCENT. See journal/outbox.md.
  uint32_t forced_relay_percent = 0;

  Duration merge_pause = 2ms;       // Between the steps of a large merge, for the sake of other sessions.
  Duration transfer_patience = 1s;  // Then any follower will do.
  Duration longest_transfer = 5s;   // Then it begins no further try.
  size_t large_probe = 9000;        // Fills a jumbo frame.
  Duration redial = 100ms;
  Duration peer_silence = 2s;  // A connection that brings no answers for this long is replaced.

  size_t apply_batch_bytes = 1 << 20;

  // The store is flushed, so that the log can be cut, after this much log.
  size_t flush_after_bytes = 256 << 20;
  uint64_t flush_after_entries = 500'000;
  uint64_t batches_per_durable_check = 256;
};

}  // namespace larch::server
