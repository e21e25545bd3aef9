#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <tuple>
#include <vector>

#include "agent/cache/ahead_window.h"
#include "agent/cache/guide.h"
#include "agent/cache/travel_log.h"
#include "agent/counters.h"
#include "cache/lookup.h"

namespace larch::agent {

// Asks the leader for ranges, and hands them to the holdings.
class Fetcher {
 public:
  struct Missed {
    cache::Miss miss;
    FillPolicy::Place place;
    uint32_t streak = 0;
  };

  Fetcher(Holdings& holdings, FillPolicy& policy, Guide& guide, Counters& counters, uint32_t piece_bytes)
      : holdings_(holdings), policy_(policy), guide_(guide), counters_(counters), piece_bytes_(piece_bytes) {}

  // Adds a FillRequest to reads whose first missed, if that is worth one.
  void on_miss(Instant now, Missed missed, wire::Reads& reads);
  // Takes the Fill out. Returns the grant that was kept for it, if any.
  std::optional<wire::Reply> on_answers(Instant now, wire::Answers& answers);

  // A program locks a chart in order to read it, and the range can travel while the lock commits.
  std::optional<wire::Reads> fetch_for_lock(const wire::Request& request, const Key& name);
  // Takes the reply if it is a grant whose range is just behind it. A read in between would go to the leader.
  bool keep_grant(wire::Reply& reply);

  // Nearly every action reads a dictionary, so a recalled piece of one stays as a hole.
  void on_recall(Instant now, Holdings::Iterator range, bool runs_guess);
  void note_hole(const std::string& begin);  // Of any stale range.
  // Fetches for all the holes, to go with a call that must wait for the leader anyway. The leader answers
  // only sessions, so they borrow the caller's.
  std::vector<wire::Reads> fill_holes(Instant now, const wire::Credentials& session);

  // Fetches of the records that the session's walks come to next.
  std::vector<wire::Reads> fetch_ahead(Instant now, const wire::Credentials& session);

  void on_first_read(Instant now, const wire::Credentials& session, cache::Position position);
  void on_end_of_action(const wire::Credentials& session);
  void set_thrifty(bool is) { is_thrifty_ = is; }  // The servers are full, so no itinerary goes alone.
  // Itineraries to report, and fetches of what a server has foretold from others'.
  std::vector<wire::Reads> take_errands(Instant now);

  // Whether a fetch that is on its way is likely to bring that position.
  bool awaits_record(cache::Position position) const;
  bool busy() const { return !fetches_.empty() || !for_locks_.empty() || !ahead_.empty(); }
  void clear();

 private:
  using Exchange = std::tuple<wire::Route, SessionId, wire::ReadsId>;  // Names a Reads and its Answers.
  struct Fetch {
    Exchange exchange;
    wire::Credentials session;
    Span bounds;
    cache::Miss miss;
    FillPolicy::Place place;
    FillPolicy::Plan plan;
    std::optional<Nodes> stale;  // What was once held for the bounds.
    int unread_refills = 0;
    std::optional<wire::Reply> grant;
    std::optional<Instant> asked_at;  // If the leader answers it at once.
    size_t bytes_ahead = 0;           // Its share of the window, if it was foretold or is along a walk.
    uint32_t rule = 0;
    std::vector<fill::Lead> leads;

    bool will_fill_bounds() const { return !plan.wide || bytes_ahead > 0; }  // Most likely.
  };

  bool can_fetch(cache::Position position) const;
  bool choose_bounds(Instant now, const wire::Reads& reads, const Missed& missed, bool is_on_walk,
                     Fetch& fetch);
  void bound_by_record(const Key& key, const FillPolicy::Plan& plan, Fetch& fetch);
  void bound_by_stale(Holdings::Iterator stale, Fetch& fetch);
  void follow(const FillPolicy::Plan& plan, Fetch& fetch) const;
  void narrow(Fetch& fetch);
  Fetch ask(Fetch fetch, wire::Reads& reads) const;
  void pursue(fill::Pursuit& pursuit, wire::Reads& reads);
  std::optional<Fetch> take(const Exchange& exchange);
  std::optional<Fetch> plan_refill(Instant now, const std::string& begin, Holdings::Iterator found);
  void on_unasked(Instant now, const wire::Fill& fill);
  void install(Instant now, Fetch& fetch, const wire::Fill& fill);
  size_t install_records(Instant now, SessionId session, const wire::Fill& fill,
                         const fill::Findings& findings);
  bool fetch_stop(Instant now, const wire::Credentials& session, const fill::Stop& stop);
  void release(const wire::Fill& fill);

  Holdings& holdings_;
  FillPolicy& policy_;
  Guide& guide_;
  Counters& counters_;
  const uint32_t piece_bytes_;
  std::vector<Fetch> fetches_;
  // These may last as long as a lock is waited for, so they stand in the way of no other.
  absl::flat_hash_map<Exchange, Fetch> for_locks_;
  // Nor do these, which are along walks.
  absl::flat_hash_map<Exchange, Fetch> ahead_;
  AheadWindow window_;
  TravelLog travels_{holdings_, policy_};
  bool is_thrifty_ = false;
  std::deque<std::pair<wire::Credentials, fill::Stop>> foretold_;  // Until the window has room.
  double packing_ = 1;  // A wide fill's bytes on the link, for each of its nodes', of late.
  std::deque<std::pair<wire::Credentials, fill::Itinerary>> unreported_;
  Instant missed_at_;
  std::vector<wire::Reads> errands_;
  std::vector<std::string> holes_;  // Where those begin that are to be filled before they are missed.
  wire::ReadsId last_tag_;
};

// The key that a read is about.
const Key& subject_of(const Read& read);

}  // namespace larch::agent
