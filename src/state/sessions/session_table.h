#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "state/entry.h"
#include "state/ledger.h"
#include "state/machine.h"
#include "state/sessions/shares.h"

namespace larch::state {

// Where a Reply goes.
struct Caller {
  AttachmentId attachment;
  wire::Route route;
  LARCH_FIELDS(attachment, route)
  bool operator==(const Caller&) const = default;
};

// An `ending` session is not renewed. Nor is a `doomed` one, which is answered as if it had expired, but
// keeps its locks, since its client may not know yet.
enum class Phase : uint8_t { open, ending, expired, closed, doomed };
constexpr Phase last_value(Phase /*any*/) { return Phase::doomed; }

// Only SessionTable changes one.
struct alignas(kCacheLineBytes) Session {
  struct Progress {
    Phase phase = Phase::open;
    ClusterTime deadline{};  // The end of the lease or, once it has ended, of the memory of it.
    RequestNumber used;
    RequestNumber confirmed;
    std::optional<Caller> waiting;  // Of the Lock that has the next number.
    // Where its last Ping or Open came from, if it takes signals.
    Since<8, std::optional<Caller>> listener;
    Since<8, wire::SignalCounts> signals;
    Since<8, bool> wants_reprieves;
    Since<8, uint8_t> reprieves;       // Since it was last heard.
    Since<9, ClusterTime> lengthened;  // By new leaders, since then.
    LARCH_FIELDS(phase, deadline, used, confirmed, waiting)
    LARCH_ADDED_FIELDS(listener, signals, wants_reprieves, reprieves, lengthened)
  };
  struct Identity {
    uint64_t digest = 0;  // Of the secret.
    uint64_t nonce = 0;
    ClusterTime opened{};
    wire::Owner owner;
    LARCH_FIELDS(digest, nonce, opened, owner)
  };

  bool ended() const { return progress.phase == Phase::expired || progress.phase == Phase::closed; }
  bool doomed() const { return progress.phase == Phase::doomed; }
  bool is_served() const { return !ended() && !doomed(); }
  bool is_silent() const { return progress.reprieves.value > 0; }
  OpenSession summary() const;

  SessionId id;
  Progress progress;
  bool progress_changed = false;
  size_t place_in_ledger = 0;
  std::list<Session*>::iterator lease;
  std::map<RequestNumber, Result> replies;  // The unconfirmed ones, but for plain successes.
  SecretCheck secret;
  Table identity_table = Table::identities;
  Identity identity;
};

// Of the secret, in a row of either table of identities.
uint64_t digest_in(Table table, const Session::Identity& row);

// Sessions, their leases and their stored replies.
class SessionTable {
 public:
  SessionTable(const Options& options, Ledger& ledger, Shares& shares, const Rows& rows);

  // Only saves time: the sessions that the entry names come into the processor's cache together.
  void expect(const Entry& entry) const;
  Session* find(SessionId id);
  Session* find(const wire::Credentials& credentials);
  Session* find(const wire::Open& open);
  const Session& at(SessionId id) const { return *sessions_.at(id); }
  const absl::btree_map<SessionId, const Session*>& live() const { return live_; }
  size_t live_count() const { return leases_.size(); }
  uint64_t expiries() const { return counters_.expiries; }

  // For a new cluster, which has seen no expiry.
  void begin_anew();
  // From an epoch's beginning until the next use_ids_through. See lost_numbers.h.
  void await_date();
  bool awaits_date() const { return counters_.awaits_date; }
  bool has_only_that_date() const { return counters_.has_only_that_date; }
  void use_ids_through(SessionId id);
  bool is_of_lost_history(SessionId id) const;  // So none of its calls has applied here.
  // At an entry that begins an epoch. Only the latest few are kept.
  void note_last_calls(Index entry);
  Session& open(const wire::Open& open, ClusterTime now);
  void renew(Session& session, ClusterTime now);
  // Gives a lapsed session another lease, if it may have one. Others must lose nothing by that, so it may
  // neither hold nor await a lock but its job's. Each lapse tests that anew.
  bool reprieve(Session& session, bool has_locks, ClusterTime now);
  // Lengthens the short leases that can still be renewed. Their agents may not have reached the last leader.
  void begin_term(ClusterTime now);
  void shorten_lease(Session& session, ClusterTime now);  // To what its last renewal gave it.
  void refuse_renewals(Session& session);
  void cut_lease(Session& session, ClusterTime now);  // It lapses with the next entry.
  void doom(Session& session) { change(session).phase = Phase::doomed; }
  void set_listener(Session& session, Caller caller, bool takes_signals) {
    change(session).listener = {takes_signals ? std::optional(caller) : std::nullopt};
  }
  void count_signal(Session& session, JobSignal signal) {
    wire::SignalCounts& counts = change(session).signals.value;
    ++(signal == JobSignal::stop ? counts.stops : counts.interrupts);
  }
  void adopt(Session& session, wire::CertificateHash certificate);  // Unless it has one.
  void set_label(Session& session, std::string_view label);         // It is cut to its limit.
  void end(Session& session, Phase how, ClusterTime now);
  std::vector<Session*> lapsed(ClusterTime now, ClusterTime elapsed) const;  // Those to end now, by id.
  std::optional<ClusterTime> next_lapse() const;
  const std::list<Session*>& leases() const { return leases_; }  // By deadline.
  void forget_ended(ClusterTime now);

  // Uses the next number.
  void store_reply(Session& session, const Result& result);
  // For a number that is used and not confirmed.
  static Result stored_reply(const Session& session, RequestNumber number);
  void confirm(Session& session, RequestNumber number);
  std::vector<LargeReplies> take_large_replies();  // Those that have changed since the last call.
  void set_waiting(Session& session, std::optional<Caller> caller);

  // Hands the ledger the progress of each session, once however often it changed.
  void save();
  void check_invariants() const;

 private:
  struct Skipped {
    SessionId after;
    SessionId through;
    LARCH_FIELDS(after, through)
    bool operator==(const Skipped&) const = default;
  };
  struct Counters {
    SessionId last_id;
    uint64_t expiries = 0;
    bool awaits_date = false;
    bool has_only_that_date = false;  // A restore by 0.9.0 has already leapt to its certificates' date.
    std::vector<Skipped> skipped;     // By the latest epochs. From format 9.
    LARCH_FIELDS(last_id, expiries)
    LARCH_ADDED_FIELDS(awaits_date, has_only_that_date, skipped)
  };
  using EndedQueue = absl::btree_set<std::pair<ClusterTime, SessionId>>;

  // From a row of that table.
  Session& add(SessionId id, Session::Identity identity, Table table);
  Session::Progress& change(Session& session);
  EndedQueue& queue_of(Phase phase) { return phase == Phase::expired ? expired_ : closed_; }
  void forget(Session& session);

  const Options& options_;
  Ledger& ledger_;
  Shares& shares_;
  Counters counters_;
  absl::flat_hash_map<SessionId, std::unique_ptr<Session>> sessions_;
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, Session*> by_nonce_and_secret_;
  std::list<Session*> leases_;  // By deadline. No lease is longer than a renewed one, which goes to the back.
  absl::btree_map<SessionId, const Session*> live_;
  EndedQueue expired_;
  EndedQueue closed_;
  std::set<Index> last_calls_;
  std::vector<Session*> changed_;
  absl::btree_set<SessionId> large_replies_changed_;
};

}  // namespace larch::state
