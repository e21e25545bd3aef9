#pragma once

#include <deque>
#include <map>
#include <optional>

#include "consensus/raft.h"
#include "server/coherence/write_history.h"
#include "server/peers.h"

namespace larch::server {

// Finds out how far a copy must be to be fresh. A *horizon* is the leader's last logged write, taken under
// its lease. So it covers every write that anybody had been told of, or had read, when it was asked for.
class Horizons {
 public:
  Horizons(consensus::Raft& raft, Peers& peers, wire::Transport& transport)
      : raft_(raft), peers_(peers), transport_(transport) {}

  // Names a question that has yet to be asked.
  wire::WishId ask();
  std::optional<LogPoint> answer_to(wire::WishId question) const;
  // Whether the store has all that the leader had logged a moment ago, changes of rights included.
  bool is_in_touch(Instant now) const;

  double strain_of_leader() const { return strain_of_leader_; }  // By its last answer.

  void on_question(Instant now, wire::ConnectionId follower, ServerId id, const wire::WantHorizon& question);
  void on_answer(const wire::Horizon& answer);
  void on_close(wire::ConnectionId connection) { unanswered_.erase(connection); }
  void on_pause() { in_touch_until_ = {}; }
  // `lead` is null unless this server leads, and has applied all of earlier terms.
  Instant poll(Instant now, const WriteHistory* lead, LogPoint applied, bool keeps_in_touch);
  // Whether any has been answered since the last call.
  bool take_progress() { return std::exchange(has_progress_, false); }

 private:
  struct Question {
    wire::WishId tag;
    Instant asked_at;
    LogPoint answer;
  };

  void pose(Instant now);

  consensus::Raft& raft_;
  Peers& peers_;
  wire::Transport& transport_;
  std::deque<Question> questions_;  // Those whose answers the store has yet to reach.
  Question reached_;
  wire::WishId last_asked_;
  wire::WishId last_answered_;
  Instant asked_at_ = Instant::min();
  ServerId asked_of_;
  Instant in_touch_until_;
  double strain_of_leader_ = 0;
  bool is_wanted_ = false;
  bool has_progress_ = false;
  std::map<wire::ConnectionId, wire::WishId> unanswered_;  // Followers' questions.
};

// How long a server answers from its store after a horizon was asked for, without another.
inline constexpr Duration kInTouchFor = 200ms;
// After a change of rights has applied on the leader, no server or copy answers by the old ones for longer.
inline constexpr Duration kEndOfUnleasedReads =
    lengthened_for_drift(std::max(kInTouchFor, wire::kLongestTrustInNews));

}  // namespace larch::server
