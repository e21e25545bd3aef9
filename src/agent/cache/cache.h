#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "agent/cache/fetcher.h"
#include "agent/cache/lapsed_ranges.h"
#include "agent/cache/turns.h"
#include "agent/counters.h"
#include "agent/guesser.h"
#include "tree/write_index.h"
#include "wire/message.h"

namespace larch::agent {

// A cache of ranges. An agent has two, which differ in how they learn of writes.
// - Under a lease, the leader recalls a range before another agent's write. Its own are tracked here.
// - Without one, a Subscriber brings news of every write.
class Cache {
 public:
  struct Served {
    std::vector<Result> results;  // Of the first reads.
    std::vector<wire::Copy> copies;
  };

  Cache(Upkeep upkeep, size_t max_bytes, uint32_t piece_bytes, Shelf& shelf, Guesser& guesser,
        Counters& counters);

  bool follows() const { return holdings_.follows(); }
  void share_memory_with(const Cache& other) { holdings_.share_memory_with(other.holdings_); }
  void tidy();  // Fits it into its share, and adds its size to the counters.

  // With no results the reads must be forwarded. Only ranges up to `largest_copy` bytes are copied.
  // Unless it `is_new_enough`, it only notes what they miss.
  Served serve(Instant now, const wire::Reads& reads, size_t largest_copy, bool is_new_enough);
  const cache::Miss* miss() const { return missed_ ? &missed_->miss : nullptr; }  // Of the last serve().
  bool awaits_record(const cache::Miss& miss) const { return fetcher_.awaits_record(miss.position()); }
  // For reads that serve() could not answer, as they are forwarded. May add a FillRequest.
  void before_forwarding(Instant now, wire::Reads& reads);
  // Fetches of the records that the session is expected to read next, after a serve().
  std::vector<wire::Reads> fetch_ahead(Instant now, const wire::Credentials& session) {
    return fetcher_.fetch_ahead(now, session);
  }
  void set_thrifty(bool is) { fetcher_.set_thrifty(is); }
  std::vector<wire::Reads> take_errands(Instant now) { return fetcher_.take_errands(now); }
  // Takes the Fill out, if there is one. Returns the grant that was kept for it.
  std::optional<wire::Reply> on_answers(Instant now, wire::Answers& answers) {
    return fetcher_.on_answers(now, answers);
  }

  bool has_requests_in_flight() const { return !writes_.empty(); }
  std::string_view leftover() const;
  bool is_in_flight(const wire::Request& request) const;
  // Before the request leaves this process.
  void on_request(Instant now, const wire::Request& request);
  // What to send along with it, if anything.
  std::optional<wire::Reads> fetch_for(const wire::Request& request);
  void on_reply(const wire::Reply& reply);
  // If true, on_answers() gives it back.
  bool keep_grant(wire::Reply& reply) { return fetcher_.keep_grant(reply) || turns_.keep_grant(reply); }
  Turns& turns() { return turns_; }

  void on_recall(Instant now, const wire::Recall& recall);
  // What to send ahead of a read or a lock call that goes to the leader.
  std::vector<wire::Reads> fill_holes(Instant now, const wire::Credentials& session) {
    return fetcher_.fill_holes(now, session);
  }
  void on_detached();
  void forget_all();
  bool wants_lease() { return holdings_.ranges().size() > 0 || fetcher_.busy() || needs_lease(); }
  // A session is queued for a lock whose value comes with it. A lapse would cost the whole queue round trips.
  bool needs_lease() const { return turns_.needs_lease(); }
  void on_lease(Instant end);
  LogPoint as_of() const { return holdings_.as_of(); }
  void advance_to(LogPoint logged) { holdings_.advance_to(logged); }
  void end_lease() { holdings_.set_lease_end({}); }
  std::vector<wire::RangeId> take_released() { return holdings_.take_released(); }  // For a Release.

  void on_news(Instant now, const wire::News& news);
  bool holds_any() const { return holdings_.holds_any(); }
  Holdings::Map& ranges() { return holdings_.ranges(); }
  std::vector<wire::HeldRange> held_ranges();
  void forget_fetches() { fetcher_.clear(); }
  void revoke_all_copies();

 private:
  using Exchange = std::tuple<wire::Route, SessionId, RequestNumber>;  // Names a Request and its Reply.
  struct Write {
    Command command;
    std::vector<Span> spans;
  };

  std::optional<Result> answer(Instant now, const wire::Credentials& reader, const Read& read, bool is_usable,
                               size_t largest_copy, std::vector<wire::Copy>& copies);
  void on_hit(Instant now, Holdings::Entry& entry, uint32_t streak, size_t largest_copy,
              std::vector<wire::Copy>& copies);
  bool copy(Instant now, Holdings::Entry& entry, size_t largest_copy, std::vector<wire::Copy>& copies);
  void make_all_stale();
  void give_up(Instant now, const std::vector<wire::RangeId>& ranges);
  bool is_being_written(const Span& span) const;
  void patch(std::span<const Update> updates);
  size_t patch_one_range(std::span<const Update> updates);  // With the first few. Returns how many.

  Counters& counters_;
  Holdings holdings_;
  FillPolicy policy_;
  Guide guide_{holdings_, policy_};
  Fetcher fetcher_;
  LapsedRanges lapsed_;
  Turns turns_{holdings_, counters_};
  Guesser& guesser_;
  absl::flat_hash_map<Exchange, Write> writes_;  // Every Request in flight.
  WriteIndex<std::monostate> being_written_;
  std::optional<Fetcher::Missed> missed_;  // By the last serve().
};

}  // namespace larch::agent
