#pragma once

#include <cstdint>

namespace larch::server {

// Since the process started.
struct Counters {
  uint64_t reads = 0;
  uint64_t requests = 0;
  uint64_t refusals = 0;
  uint64_t denials = 0;
  uint64_t entries = 0;
  uint64_t entries_applied = 0;
  uint64_t entry_wait_us = 0;
  uint64_t cache_hits = 0;
  uint64_t fills = 0;
  uint64_t fills_declined = 0;
  uint64_t mends = 0;
  uint64_t fill_bytes = 0;
  uint64_t subscriptions = 0;
  uint64_t subscribers_sent_away = 0;
  uint64_t ranges_resumed = 0;
  uint64_t news = 0;
  uint64_t news_pushed = 0;
  uint64_t news_updates = 0;
  uint64_t news_drops = 0;
  uint64_t news_answers = 0;
  uint64_t news_reads_declined = 0;
  uint64_t heartbeats = 0;
  uint64_t recalls = 0;
  uint64_t recalls_lapsed = 0;
  uint64_t recalls_ahead = 0;
  uint64_t ranges_retired = 0;
  uint64_t requests_warmed = 0;
  uint64_t rescues = 0;
  uint64_t early_grants = 0;
  uint64_t receipts = 0;
  uint64_t deposits = 0;
  uint64_t deposits_refused = 0;
  uint64_t reads_behind_receipts = 0;
  uint64_t transactions = 0;
  uint64_t conflicts = 0;
  uint64_t transactions_too_old = 0;
  uint64_t late_runs = 0;
  uint64_t claims = 0;
  uint64_t claims_expired = 0;
  uint64_t writes_behind_claims = 0;
  uint64_t terms_led = 0;
  uint64_t quick_starts = 0;
  uint64_t leads_given_up = 0;
  uint64_t snapshots = 0;
  uint64_t expiries = 0;
};

}  // namespace larch::server
