#pragma once

#include <deque>

#include "server/applier.h"
#include "server/escrow/escrow_switch.h"
#include "server/locks/early_grants.h"
#include "server/locks/lock_lines.h"
#include "server/reads/read_service.h"
#include "server/relay/spreader.h"

namespace larch::server {

// All that a server does for agents while it leads one term. None of it outlives the term.
class Leader {
 public:
  struct Parts {
    consensus::Raft& raft;
    wire::Transport& transport;
    Host& host;
    const SessionRoll& sessions;
    const uint32_t& format;  // Of the state, as far as it has applied.
    const Options& options;
    Counters& counters;
  };
  struct Load {
    size_t agents = 0;
    size_t ranges = 0;
    size_t held_requests = 0;
    size_t reads = 0;
    size_t relayed_agents = 0;
    Duration lag{};
    bool crowded = false;
  };

  Leader(const Parts& parts, Instant now);
  Leader(const Leader&) = delete;
  Leader& operator=(const Leader&) = delete;

  // Anything that an agent may send. What comes by a path that is not attached is dropped.
  void on_message(Instant now, Path path, wire::Message&& message);
  void on_path_closed(Instant now, Path path);
  void on_connection_closed(Instant now, wire::ConnectionId connection);
  void on_applied(Instant now, Applied&& applied);
  void on_read(ReadJob&& job);
  Instant poll(Instant now);

  // Logs an operator's input. It has been applied once has_applied(the result).
  uint64_t order(Instant now, const state::Input& input);
  bool has_applied(uint64_t input) const { return proposer_.applied_inputs() >= input; }

  // Takes back every cache lease, so that the next leader need not wait them out, and then passes on the
  // lead. It can't be undone: if the target doesn't take over, another server will.
  void hand_over(Instant now, ServerId target);
  void detach_all();

  bool ready() const { return proposer_.first_entry_applied(); }
  Term term() const { return term_; }
  Load load() const {
    return {links_.size(),          leases_.size(),  gate_.held(),       reads_.outstanding(),
            links_.relayed_count(), spreader_.lag(), spreader_.crowded()};
  }

 private:
  struct Handover {
    ServerId target;
    Instant began;
    bool caches_clear = false;
  };

  struct HeldHeartbeat {
    LinkId link;
    wire::Heartbeat heartbeat;
    Instant until;
  };

  void on_request(Instant now, LinkId link, wire::Request&& request, WriteGate::Claim claim = {});
  void send_outcome(Instant now, const state::Outgoing& outgoing);
  bool grant_early(Instant now, LinkId link, wire::Request& unlock, const WriteGate::Claim& claim);
  void on_reads(LinkId link, wire::Reads&& reads);
  void on_draft(Instant now, LinkId link, wire::Draft&& draft);
  bool has_room_for_reply(Instant now, const wire::Request& request);
  void on_open(Instant now, LinkId link, wire::Open&& open);
  void on_heartbeat(Instant now, LinkId link, const wire::Heartbeat& heartbeat);
  bool can_give_leases(Instant now) const;
  void answer_heartbeat(Instant now, LinkId link, const wire::Heartbeat& heartbeat);
  Instant answer_held_heartbeats(Instant now);
  void detach(Instant now, LinkId link, bool gave_up_ranges);
  void save_packets_if_crowded();
  Instant step_merges(Instant now);
  void continue_handover(Instant now, Handover& handover);

  const Parts parts_;
  const Term term_;
  Links links_;
  RangeLeases leases_;
  Proposer proposer_;
  Receipts receipts_;
  WriteGate gate_;
  ReadService reads_;
  LockLines lines_;
  EarlyGrants early_grants_{proposer_, receipts_};
  CommitTimer commits_;
  Lifelines lifelines_;
  Spreader spreader_;
  EscrowSwitch escrow_switch_;
  Index applied_;
  uint64_t merge_step_ = 0;  // The last one's input number.
  Duration merge_pause_{};
  Instant next_merge_step_;
  std::optional<Handover> handover_;
  std::deque<HeldHeartbeat> held_heartbeats_;
};

}  // namespace larch::server
