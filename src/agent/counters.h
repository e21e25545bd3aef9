#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "wire/run_counts.h"

namespace larch::agent {

// What an agent has done since it started, and what it holds now.
struct Counters {
  uint64_t requests = 0;
  uint64_t deposits = 0;
  uint64_t early_replies = 0;
  uint64_t contradictions = 0;
  uint64_t reads_forwarded = 0;
  uint64_t reads_cached = 0;
  uint64_t reads_on_copies = 0;
  uint64_t refusals = 0;
  uint64_t calls_held_back = 0;
  uint64_t attachments = 0;
  uint64_t silences = 0;
  uint64_t fills = 0;
  uint64_t fill_bytes = 0;
  uint64_t fills_declined = 0;
  uint64_t keys_left_out = 0;
  uint64_t refills = 0;
  uint64_t mends = 0;
  uint64_t fetches_with_locks = 0;
  uint64_t fetches_ahead = 0;
  uint64_t records_followed = 0;
  uint64_t fetches_foretold = 0;
  uint64_t ranges_brought = 0;
  uint64_t wakings_ahead = 0;
  uint64_t revalidations = 0;
  uint64_t recalls = 0;
  uint64_t subscriptions = 0;
  uint64_t resumptions = 0;
  uint64_t fresh_requests = 0;
  uint64_t waits_for_news = 0;
  uint64_t news = 0;
  uint64_t news_updates = 0;
  uint64_t ranges_dropped = 0;
  uint64_t copies = 0;
  uint64_t copy_bytes = 0;
  wire::RunCounts runs;

  uint64_t clients = 0;
  uint64_t attached = 0;
  uint64_t relayed = 0;
  uint64_t following = 0;
  uint64_t cache_ranges = 0;
  uint64_t cache_bytes = 0;
};

struct Metric {
  std::string_view name;
  uint64_t Counters::*value;
  std::string_view help;
};

inline constexpr std::array kTotals = {
    Metric{"requests", &Counters::requests, "Writes and lock calls sent to the leader."},
    Metric{"deposits", &Counters::deposits, "Writes and lock calls that also went into escrow."},
    Metric{"early_replies", &Counters::early_replies, "Requests answered from receipts, before commit."},
    Metric{"contradictions", &Counters::contradictions, "Early replies that the commit then contradicted."},
    Metric{"reads_forwarded", &Counters::reads_forwarded, "Reads sent to a server."},
    Metric{"reads_cached", &Counters::reads_cached, "Reads answered from the agent's cache."},
    Metric{"reads_on_copies", &Counters::reads_on_copies, "Reads that clients answered from their copies."},
    Metric{"refusals", &Counters::refusals, "Messages refused as retryable, because of overload."},
    Metric{"calls_held_back", &Counters::calls_held_back, "M calls that waited here, because of overload."},
    Metric{"attachments", &Counters::attachments, "Times attached to a leader."},
    Metric{"silences", &Counters::silences, "Attachments given up because the leader was silent."},
    Metric{"fills", &Counters::fills, "Ranges fetched."},
    Metric{"fill_bytes", &Counters::fill_bytes, "Bytes of ranges fetched, as they crossed the network."},
    Metric{"fills_declined", &Counters::fills_declined, "Fills that the leader refused."},
    Metric{"keys_left_out", &Counters::keys_left_out, "Parts of fills that were being written."},
    Metric{"refills", &Counters::refills, "Holes fetched again before a read missed them."},
    Metric{"mends", &Counters::mends, "Recalled ranges that the leader mended with the writes."},
    Metric{"ranges_brought", &Counters::ranges_brought, "Ranges that came with a grant, for that turn."},
    Metric{"fetches_with_locks", &Counters::fetches_with_locks, "Ranges asked for along with a lock call."},
    Metric{"fetches_ahead", &Counters::fetches_ahead, "Records asked for before a session read them."},
    Metric{"records_followed", &Counters::records_followed,
           "Records that came because a pointer led to them."},
    Metric{"fetches_foretold", &Counters::fetches_foretold,
           "Ranges asked for because the same action needed them on other machines."},
    Metric{"wakings_ahead", &Counters::wakings_ahead, "Times that a client was told that its reply is near."},
    Metric{"revalidations", &Counters::revalidations, "Ranges kept across a change of attachment."},
    Metric{"recalls", &Counters::recalls, "Ranges given up for another agent's write."},
    Metric{"subscriptions", &Counters::subscriptions, "Times that it asked a server to send it news."},
    Metric{"resumptions", &Counters::resumptions, "Subscriptions that kept the last one's ranges."},
    Metric{"fresh_requests", &Counters::fresh_requests, "Requests for news up to the present."},
    Metric{"waits_for_news", &Counters::waits_for_news, "Times that a client waited for news."},
    Metric{"news", &Counters::news, "Messages of news received."},
    Metric{"news_updates", &Counters::news_updates, "Writes that news has brought."},
    Metric{"ranges_dropped", &Counters::ranges_dropped, "Ranges lost to a write too large for news."},
    Metric{"copies", &Counters::copies, "Ranges copied to clients."},
    Metric{"copy_bytes", &Counters::copy_bytes, "Bytes of ranges copied to clients."},
};

inline constexpr std::array kGauges = {
    Metric{"clients", &Counters::clients, "Connected client processes."},
    Metric{"attached", &Counters::attached, "1 while attached to a leader."},
    Metric{"relayed", &Counters::relayed, "1 while attached through a follower."},
    Metric{"following", &Counters::following, "1 while M processes read without a lease."},
    Metric{"cache_ranges", &Counters::cache_ranges, "Ranges held."},
    Metric{"cache_bytes", &Counters::cache_bytes, "Memory that the ranges take."},
};

}  // namespace larch::agent
