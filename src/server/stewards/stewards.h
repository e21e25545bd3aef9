#pragma once

#include <deque>
#include <map>
#include <vector>

#include "server/coherence/range_leases.h"
#include "server/leader/submission.h"

namespace larch::server {

// On the leader: the followers that keep agents' ranges in its place. Any of them may have leased any key, so
// each must clear every write before it is logged. journal/stewards.md says why that is enough.
class Stewards {
 public:
  struct Standing {
    ServerId server;
    wire::ConnectionId connection;
    size_t wards = 0;
    double strain = 0;
    Instant owes_since = kNever;  // The answer to a bulletin.
    bool lags = false;            // Its answers have long been late, while another's are prompt.
  };

  Stewards(wire::Outbox& outbox, const Proposer& proposer, const RangeLeases& leases, Counters& counters)
      : outbox_(outbox), proposer_(proposer), leases_(leases), counters_(counters) {}

  void on_attached(ServerId server, wire::ConnectionId connection);
  // Writes go on waiting for its steward while its lease may run.
  void on_detached(wire::ConnectionId connection, AttachmentId ward);

  bool have_cleared(const Submission& write) const { return has_cleared(write.notice); }
  // Does nothing if all have had notice of it. take_woken() names its session once they have cleared it.
  void announce(Submission& write);
  // The write has just been logged, or dropped.
  void on_left_gate(wire::NoticeId notice);
  void on_clearance(wire::ConnectionId connection, const wire::Clearance& clearance);
  std::vector<SessionId> take_woken() { return std::exchange(woken_, {}); }
  bool will_wake(const Submission& write) const;

  // Ends the office of those whose wards' leases are all over.
  Instant expire(Instant now);
  // The term is over, and every ward has been detached.
  void end_all();
  // After all that may announce a write, and after the replies to what has applied.
  void publish(Instant now);

  template <class Visit>
  void for_each(const Visit& visit) const {
    for (const Office& office : offices_) visit(static_cast<const Standing&>(office));
  }

 private:
  struct Office : Standing {
    wire::NoticeId seen;
    std::map<wire::NoticeId, SessionId> delayed;
    std::deque<std::pair<wire::NoticeId, Instant>> unanswered;  // The last notice of each turn.
    size_t late_answers = 0;                                    // In a row, and since when.
    Instant late_since;
    bool is_prompt = false;  // By its last answer.
    std::deque<AttachmentId> former_wards;
    // The last input that it had no notice of, until it is told that this has applied.
    std::optional<InputNumber> missed;
  };

  Office* find(wire::ConnectionId connection);
  bool has_cleared(wire::NoticeId notice) const;
  void wake_if_cleared(wire::NoticeId notice, SessionId session);
  SessionId session_of(wire::NoticeId notice) const;
  void time_answers(Instant now, Office& office);
  void end(Office&& office);
  void send_bulletin();

  wire::Outbox& outbox_;
  const Proposer& proposer_;
  const RangeLeases& leases_;
  Counters& counters_;

  std::vector<Office> offices_;
  wire::NoticeId last_notice_;
  wire::NoticeId last_before_appointment_;
  std::deque<SessionId> unseen_;  // Of the last notices, from the first that some steward has yet to answer.
  std::deque<std::pair<InputNumber, wire::NoticeId>> unapplied_;
  wire::Bulletin next_;
  std::vector<SessionId> woken_;
};

}  // namespace larch::server
