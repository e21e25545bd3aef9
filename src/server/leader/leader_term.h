#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <span>

#include "server/applier.h"
#include "server/coherence/lease_grants.h"
#include "server/leader/follower_lag.h"
#include "server/leader/large_writes.h"
#include "server/leader/leadership_transfer.h"
#include "server/leader/merge_driver.h"
#include "server/leader/request_intake.h"
#include "server/locks/berth_order.h"
#include "server/locks/grant_fills.h"
#include "server/reads/read_service.h"
#include "server/relay/agent_router.h"
#include "server/upgrades/old_crowds.h"

namespace larch::server {

// Owns all that a server does for agents while it leads one term, and none of that outlives the term. Its own
// job is only to hand each event to the right parts, in the right order.
class LeaderTerm {
 public:
  struct Parts {
    consensus::Raft& raft;
    wire::Outbox& outbox;
    Host& host;
    const AppliedSessions& sessions;
    LatestWrites& writes;
    const Options& options;
    Counters& counters;
    WallClocks& clocks;
    Publisher& publisher;
  };
  struct Load {
    size_t agents = 0;
    size_t ranges = 0;
    size_t held_requests = 0;
    size_t reads = 0;
    size_t relayed_agents = 0;
    size_t subscribers = 0;
  };

  // `format` is the state's, as far as it has applied.
  LeaderTerm(const Parts& parts, uint32_t format, Instant now);
  LeaderTerm(const LeaderTerm&) = delete;
  LeaderTerm& operator=(const LeaderTerm&) = delete;

  // Anything that an agent may send. What comes by a path that is not attached is dropped.
  void on_message(Instant now, Path path, wire::Message&& message);
  void note_starvation(ServerId server, bool is_starved) { router_.note_starvation(server, is_starved); }
  void on_path_closed(Instant now, Path path);
  void on_connection_closed(Instant now, wire::ConnectionId connection);
  void on_written(const state::Writes& writes) { leases_.holes().on_applied(writes); }  // Before the next.
  void on_applied(Instant now, Applied&& applied);
  void on_preview(Preview&& preview);
  void on_scouted(Instant now, Scouting&& scouting);
  void on_read(ReadJobPtr job);
  Instant poll(Instant now);

  // Logs an operator's input. It has been applied once has_applied(the result).
  InputNumber order(Instant now, const state::Input& input);
  bool has_applied(InputNumber input) const { return proposer_.has_applied(input); }
  // After this, only agents that are attached now can have anything cached.
  Instant end_of_detached_leases() const { return end_of_detached_leases_; }
  // Each ends with its agent's return, its grant or its session.
  bool has_doubted_waits() const { return has_doubted_waits_; }
  // With none of those, once the result has applied, nothing that came by an ended attachment can take effect
  // any more.
  InputNumber return_detached_waits(Instant now);

  // Every holder of an earlier leader's lease has given it up.
  void end_wait_for_leases(Instant now) { gate_.open_early(now); }
  std::optional<wire::LeaseHolders> holders_to_tell(Instant now) {
    return holders_.poll(now, term_, gate_.is_open());
  }
  uint64_t holders_version() const { return holders_.version(); }

  // It can't be undone: if the target doesn't take over, another server will.
  void transfer_leadership(Instant now, ServerId target);
  // A transfer to anyone that is never given up, for a caller that won't ask again.
  void promise_to_leave(Instant now);
  void detach_all();

  bool ready() const { return proposer_.first_entry_applied(); }
  // `unapplied` are the inputs of this term's entries that have not applied.
  void check(Instant now, std::span<const state::Input> unapplied, Invariants& rules) const;
  Term term() const { return term_; }
  LogPoint logged() const { return proposer_.logged(); }
  const WriteHistory& history() const { return history_; }
  AnswerWindow& answer_window() { return reads_.window(); }
  Load load() const {
    return {attachments_.size(), leases_.size(), gate_.held(), reads_.outstanding(),
            attachments_.relayed_count()};
  }

 private:
  void scout(Scouting::What what) { parts_.host.scout({term_, std::move(what)}); }
  void dispatch(Instant now, AttachmentId attachment, wire::Message&& message);
  void on_attach(Instant now, Path path, const wire::Attach& attach);
  void allow_caching(bool allowed);
  void detach(Instant now, AttachmentId attachment, bool gave_up_ranges);
  void on_reads(Instant now, AttachmentId attachment, wire::Reads&& reads);
  void submit_claim(Claims::Turn&& claim);
  void send_outcome(Instant now, state::Outgoing& outgoing);

  const Parts parts_;
  const Term term_;
  uint32_t format_;
  Instant end_of_detached_leases_;
  Attachments attachments_;
  Proposer proposer_;
  FollowerLag follower_lag_;
  MergeDriver merges_{proposer_, parts_.options, std::bind_front(&LeaderTerm::scout, this)};
  // Coherence of agents' caches.
  RangeLeases leases_;
  HolderList holders_;
  LeaseGrants lease_grants_;
  WriteHistory history_{proposer_, parts_.writes};
  LockHistory lock_history_{parts_.options.write_window / 8};
  LockProbes lock_probes_{lock_history_, [this](Preview&& probe) {
                            probe.term = term_;
                            parts_.host.preview(std::move(probe));
                          }};
  Overlaps overlaps_;
  Claims claims_{
      attachments_,
      lock_probes_,
      overlaps_,
      [this](const Span& span, bool is_busy) { is_busy ? history_.reserve(span) : history_.unreserve(span); },
      parts_.options,
      parts_.counters};
  BerthOrder berth_order_{std::bind_front(&LeaderTerm::submit_claim, this)};
  OldCrowds old_crowds_{lock_history_, [this](Claims::Turn&& turn) { reads_.on_turn(std::move(turn)); },
                        std::bind_front(&LeaderTerm::submit_claim, this)};
  ReadChecks read_checks_{proposer_, parts_.writes};
  WriteGate gate_;
  EarlyRecalls early_recalls_{leases_};
  // Transactions.
  Resolver resolver_{proposer_, read_checks_, lock_history_, overlaps_, parts_.options, parts_.counters};
  UncommittedValues uncommitted_{proposer_, history_};
  // Answers ahead of the commit.
  EscrowLeader escrow_;
  Fences fences_;
  EarlyGrants early_grants_{proposer_, escrow_, fences_};
  // What travels with a grant.
  GrantFills grant_fills_;
  LockPrefetch lock_prefetch_{grant_fills_};
  // Requests and reads.
  RequestIntake intake_;
  ReadService reads_;
  AgentRouter router_;
  LargeWrites large_writes_{{parts_.host, attachments_, proposer_, gate_, parts_.options, parts_.counters},
                            std::bind_front(&LeaderTerm::dispatch, this)};

  Index applied_;
  std::shared_ptr<const state::Standing> standing_;
  bool has_doubted_waits_ = false;
  std::optional<LeadershipTransfer> transfer_;
};

}  // namespace larch::server
