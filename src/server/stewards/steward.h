#pragma once

#include <deque>
#include <map>
#include <vector>

#include "server/applied_sessions.h"
#include "server/coherence/range_leases.h"
#include "server/host.h"
#include "server/stewards/unsettled_writes.h"

namespace larch::server {

// On a follower: answers the reads of the agents that the leader has made its wards, keeps their ranges, and
// recalls those for the writes that the leader announces. Whatever it can't be sure of goes to the leader.
// journal/stewards.md says why its answers are right.
class Steward {
 public:
  struct Parts {
    wire::Outbox& outbox;
    Host& host;
    const AppliedSessions& sessions;
    const Options& options;
    Counters& counters;
  };
  struct ForLeader {
    wire::ChannelId channel;
    wire::Reads reads;
  };

  Steward(const Parts& parts, wire::ConnectionId upstream, Term term)
      : parts_(parts), term_(term), upstream_(upstream), reported_(parts.counters) {}

  // The store holds at least the log up to `applied`. None: it is not fit to be read.
  void set_applied(Index applied) { applied_ = applied; }
  void on_attached(wire::ConnectionId agent, wire::ChannelId channel, const wire::Attached& attached);
  void on_detached(Instant now, AttachmentId ward, bool gave_up);
  // The clock may have missed some time.
  void on_pause();

  // True if it has taken the message, which is otherwise for the leader.
  bool from_ward(Instant now, AttachmentId id, wire::Message& message);
  // Just before the leader's message is handed down.
  void to_ward(Instant now, AttachmentId id, wire::Message& message);
  void on_bulletin(Instant now, const wire::Bulletin& bulletin);
  void on_read(ReadJobPtr job);

  Instant poll(Instant now);
  std::vector<ForLeader> take_for_leader() { return std::exchange(for_leader_, {}); }
  size_t ranges() const { return leases_.size(); }

 private:
  struct Ward {
    wire::ChannelId channel;
    Index reads_from;
    wire::HeartbeatId beat;  // The one that is unanswered, and when it passed.
    Instant beat_at;
    bool wants_lease = false;  // By that heartbeat, for its cache.
    bool has_read = false;     // Since then.
    Instant sure_until;        // The leader logs no write unannounced before this.
  };
  struct Running {
    AttachmentId ward;
    Index applied;
    Instant deadline;
    wire::Reads reads;
  };

  bool start_read(Instant now, AttachmentId id, wire::Reads& reads);
  void run_reads();
  // False if it must wait for a renewal.
  bool finish_read(Instant now, ReadJob& job);
  bool is_settled(const ReadJob& job, Index applied) const;
  void answer(AttachmentId ward, wire::Answers&& answers, Index applied);
  void leave_to_leader(Running&& read);
  bool lease(AttachmentId ward, wire::Fill& fill);
  static void on_heartbeat(Instant now, Ward& ward, wire::Heartbeat& heartbeat);
  void on_renewal(Instant now, AttachmentId id, const wire::HeartbeatReply& reply);
  bool clear(Instant now, wire::NoticeId notice, const UnsettledWrites::Write& write);
  Instant finish_recalls(Instant now);
  Instant give_up_slow_reads(Instant now);
  void send_clearance(Instant now);

  const Parts parts_;
  const Term term_;  // That this server follows.
  const wire::ConnectionId upstream_;
  Attachments attachments_{parts_.outbox, {}};
  RangeLeases leases_{attachments_, parts_.options, parts_.counters};
  absl::flat_hash_map<AttachmentId, Ward> wards_;
  UnsettledWrites unsettled_;
  LogPoint logged_;
  Index applied_;

  wire::Clearance next_;
  Instant clearance_due_;
  Counters reported_;

  std::map<uint64_t, Running> running_;  // By ReadJob::of_steward.
  std::deque<ReadJobPtr> arrived_;
  Instant stalled_from_;
  std::vector<ReadJobPtr> finished_;
  // The bytes of the jobs that have arrived or are running, even if they were given up.
  absl::flat_hash_map<uint64_t, size_t> unread_;
  size_t unread_bytes_ = 0;
  std::vector<ForLeader> for_leader_;
};

}  // namespace larch::server
