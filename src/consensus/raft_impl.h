#pragma once

#include <map>
#include <optional>
#include <random>
#include <set>
#include <utility>
#include <variant>

#include "consensus/answer_timer.h"
#include "consensus/log/log.h"
#include "consensus/log/write_queue.h"
#include "consensus/members/quorums.h"
#include "consensus/members/tally.h"
#include "consensus/raft.h"

// The inside of Raft. raft.h states the contracts.
namespace larch::consensus {

inline constexpr Instant kLongAgo = Instant::min();
inline constexpr Duration kSteadyAfter = 2s;  // Well beyond the pauses within one change of members.

inline auto freshness(EntryId last) { return std::tuple(last.term, last.index); }

// Entries that are read back from the disk for one consumer.
struct Backfill {
  LoadId tag;  // Of the Load in progress, if any.
  std::vector<Entry> entries;
};

// One server's share of a site lease.
struct Grant {
  Instant from = kLongAgo;
  bool is_sure = false;  // It can't have forgotten a fence.
  bool has_lost_data = false;
};

// What a leader knows of one follower.
struct Progress {
  Index next;            // The first entry not sent.
  bool probing = false;  // No entries go out until it is known to match at `next - 1`.
  Index accepted;
  Index synced;
  Index window_start;  // Flow control counts the bytes from here to `next`.
  Backfill backfill;
  Instant heartbeat_due = kLongAgo;
  Instant hastened_until = kLongAgo;
  Index told_commit;
  Instant last_reply = kLongAgo;
  Instant beat_due = kLongAgo;               // Unless something recent is answered first.
  Instant unanswered_since = kNever;         // The first message after that reply.
  std::map<ServerId, Instant> seen_polling;  // By each other follower.
  Instant rested_at = kLongAgo;              // See Raft::note_resting.
  AnswerTimer answers;

  Nonce nonce;  // All above and below is about this start of the follower.
  Instant first_heard = kNever;
  Grant grant;
  Instant forerunner_granted = kLongAgo;  // The last sure grant of the start before.
  bool ran_since_serving = false;
  bool is_tiebreaker = false;
  bool verified = false;
  Admission admission;               // While verified.
  Index counted;                     // Like `synced`, but only from replies made while verified.
  Instant promised_from = kLongAgo;  // The latest Append::sent echoed while verified.
  Index voucher_entry;               // Proposed after we heard that it is unverified.
  bool admitted_by_election = false;
  bool short_of_space = false;
  bool disk_hangs = false;
  bool is_fenced = false;
  bool is_overfull = false;
  StoreHealth store = StoreHealth::sound;
  Index applied;
};

struct Transfer {
  ServerId target;
  Instant deadline;
  Instant ask_at = kLongAgo;
};

// One entry after another is timed to its commit.
struct TimedCommit {
  Index index;
  Instant began;
  Duration late_before{};  // The time that the late ones in a row before it took.
};

struct Leader {
  Index term_start;
  Instant elected;
  Instant earlier_leases_ended;
  Index agreed;   // A quorum has it, so every later leader will. A commit may also need a second site.
  Index vouched;  // Enough have it to vouch for a server by it.
  Instant steady_from;
  std::map<ServerId, Progress> followers;
  std::optional<Transfer> transfer;
  bool lease_given_up = false;
  Instant lease = kLongAgo;
  Instant granted_from = kLongAgo;      // When the site lease began. kNever if none is needed.
  Instant alone_since = kLongAgo;       // By the last resort. Earlier grants may have been withdrawn.
  Instant lease_missed_since = kNever;  // Although a quorum answers.
  Instant commits_from = kLongAgo;
  TimedCommit timed;

  bool wants_escrow = false;
  Escrow escrow;
  Instant escrow_opened;
  uint64_t escrows = 0;  // Opened in this term.
  Index escrow_ended;    // All that the last one made safe is in the log up to here.
};

struct Follower {
  ServerId leader;
  Index accepted;  // The log matches this leader's up to here.
  Index reported_synced;
  Duration latest_sent{};
  std::optional<Mismatch> mismatch;
  Instant reply_due = kNever;
  ServerId poller;              // For the next reply.
  std::optional<Message> vote;  // Leaves once it is on disk.
};

struct Candidate {
  Instant closes;  // To the unverified starts that are not in `polled`.
  Tally polled;
  Tally tally;
  bool admits_anew = false;  // There is no verified quorum, so all earlier admissions end.
  bool own_vote_synced = false;
  Instant leases_ended;                   // As far as the voters know.
  std::map<ServerId, Deposits> deposits;  // By voter.
};

class RaftImpl {
 public:
  // raft_impl.cpp
  RaftImpl(ServerId self, const Options& options, const Recovered& disk, uint64_t seed, Instant now);
  void on_message(Instant now, Message&& message);
  void on_written(Instant now, uint64_t sequence);
  Effects poll(Instant now);
  ServerId leader() const;
  void learn_address(const Message& message);
  const std::string& address_of(ServerId id) const;
  void set_applied(Index index) { applied_ = index; }
  void set_short_of_space(bool is_short) { short_of_space_ = is_short; }
  void set_room_for_held_log(size_t bytes) { room_for_held_log_ = std::max(bytes, options_.in_flight_bytes); }

  // admission.cpp
  void force(Forcing forcing);

  // promotion.cpp
  void heed_promotion(Term promotion);
  void promote(Instant now, std::vector<ServerId> heirs, Testimony testimony);
  void withdraw();
  std::optional<Dismissal> dismissal_of(ServerId id) const;
  std::optional<Parting> on_dismissal(ServerId from, const Dismissal& dismissal);
  Term promotion() const { return writes_.state().promotion; }
  bool is_fenced() const { return promotion() > log_.membership().promotion; }

  // site_lease.cpp
  Instant lease_until() const;
  void on_pause(Instant now) { paused_at_ = now; }
  Change go_on_alone(Instant now);

  // delivery.cpp
  std::vector<Entry> take_committed(size_t max_bytes);
  void on_loaded(LoadId tag, std::vector<Entry> entries);
  void on_store_durable(Index index, Index wanted);
  void set_store_flawed(bool is_flawed) { store_flawed_ = is_flawed; }
  StoreHealth store_health() const;
  Index stop_delivery();
  void on_snapshot_installed(const SnapshotPosition& position);
  void on_snapshot_failed(Instant now);

  // leader.cpp
  Index append(Payload payload, std::optional<Membership> membership = std::nullopt);
  std::vector<ServerId> silent_followers(Duration patience) const;
  void end_wait_for_leases(Instant now) {
    auto& leader = std::get<Leader>(role_);
    leader.commits_from = std::min(leader.commits_from, now);
  }

  // election.cpp
  void on_hung_up(ServerId id);

  // members.cpp
  Change add_member(ServerId id, const std::string& address, const Place& place);
  Change remove_member(ServerId id);
  Change rearrange(const Membership& wanted);
  void note_resting(Instant now, ServerId id);
  bool wants_password() const;
  void add_password(uint64_t password);

  // office.cpp
  Change transfer_leadership(Instant now, ServerId target);
  std::optional<Successor> preferred_successor() const;
  void hasten_commits(ServerId id, Instant until);
  bool is_fit_to_lead(ServerId id) const;
  bool has_room_to_grow(const Membership& membership) const;
  std::optional<Successor> readiest_successor(StoreHealth at_worst) const;

  // escrow.cpp
  void set_recovery(Recovery recovery) { recovery_ = std::move(recovery); }
  void want_escrow(bool wanted);
  void require_of_keepers(Index applied) { required_of_keepers_ = applied; }
  bool takes_deposits(EscrowId escrow) const;
  std::optional<uint64_t> deposit(EscrowId escrow, Deposit deposit);

  // report.cpp
  Report report(Instant now) const;

  // invariants.cpp
  void check(Invariants& rules) const;

  ServerId self() const { return self_; }
  Nonce nonce() const { return nonce_; }
  Term term() const { return writes_.state().term; }
  bool verified() const { return trust_ == Trust::verified; }
  bool is_arbiter() const { return is_arbiter_; }
  const Log& log() const { return log_; }
  WriteQueue& writes() { return writes_; }
  Index commit() const { return commit_; }
  Index synced() const;
  const Leader* leading() const { return std::get_if<Leader>(&role_); }

 private:
  struct Contact {
    std::string address;  // As its own log has it.
    Term led;             // These two say whether that log is newer than ours.
    EntryId last;
    Trust trust = Trust::verified;
    Instant heard = kLongAgo;
  };

  enum class Fetch { none, beside_delivery, in_place_of_delivery };

  // The highest value that enough members have reached, if the leader has `own`.
  template <class T, class ValueOf>
  T reached(Enough enough, const Leader& leader, T none, T own, ValueOf value_of) const {
    return reached_by(enough, log_.membership(), none, [&](const Member& member) -> T {
      return member.id == self_ ? own : value_of(leader.followers.at(member.id));
    });
  }

  // raft_impl.cpp
  bool keeps_promises(const Promises& made, Index store) const;
  void adopt_store(const SnapshotPosition& position);
  Contact& contact_of(ServerId id);
  bool knows_better(const Contact& contact) const;
  void enter_term(Term term, ServerId vote = {});
  void step_down();
  Message envelope(ServerId to, decltype(Message::body) body) const;
  void send(ServerId to, decltype(Message::body) body);
  bool due(Instant when);
  Duration up_to(Duration most);
  bool disk_stalled() const;

  // admission.cpp
  bool admits(ServerId server, Admission admission) const;
  void become_verified(Admission admission);
  std::optional<Voucher> voucher_for(const Leader& leader, ServerId id) const;
  void heed_voucher(const Message& message, const Append& append, Follower& follower);
  void heed_roll_of(const Message& message);
  void raise_roll(const Roll& roll);
  void bar_forerunners(ServerId server, Index entry);
  void repeat_bar_of_addition();
  void note_heir(ServerId server, Term forced);
  bool has_trusted_quorum(const Tally& tally) const;
  bool may_admit_anew(const Tally& tally) const;
  ServerId server_with_newer_log() const;
  bool is_newborn() const;
  void note_log_of(ServerId server, EntryId holds);
  void note_missed_founding();

  // promotion.cpp
  bool shares_promotion(const Message& message);
  bool is_heir() const;

  // epochs.cpp
  Index known_commit() const;
  Index commit_heard_of() const;
  bool lacks_no_write(const std::vector<ServerId>& sound) const;
  bool must_begin_at_commit(const Tally& tally) const;
  std::optional<Membership> begin_epoch(const Candidate& winner);
  void list_tail(const Parting& parting, std::vector<Deposit> deposits);
  bool may_hold_lost_writes() const;
  Term last_term_held() const;
  std::optional<Parting> parting_from(const Epochs& epochs) const;
  bool has_reached_start_of(const Epochs& epochs, ServerId leader);
  bool has_parted_with_lost(ServerId leader, const Append& append);

  // site_lease.cpp
  Instant granted_by(const Grantors& grantors, const Leader& leader, Index through = {}) const;
  bool is_at_own_site(ServerId id) const;
  bool missed_no_last_resort(const Leader& leader) const;
  void extend_site_lease(Leader& leader);
  Instant site_lease_until(const Leader& leader) const;
  bool has_site_lease(const Leader& leader, Instant now) const { return now < site_lease_until(leader); }
  bool may_vouch_for(const Leader& leader, ServerId id) const;
  bool has_left(const Leader& leader, const std::vector<ServerId>& site) const;
  Grantors wanted_grantors(const Leader& leader, const Membership& membership) const;
  bool would_be_granted(const Leader& leader, const Membership& next) const;
  bool change_grantors(Leader& leader);
  Index held_as_promotions_expect(const Leader& leader) const;
  void tell_tiebreaker(const Leader& leader, ServerId id, Progress& progress);
  void follow_as_tiebreaker(const Message& message, const Append& append, Follower& follower);

  // election.cpp
  void on(const Message& message, const VoteRequest& request);
  void on(const Message& message, const VoteReply& reply);
  void on(const Message& message, const TakeOver& request);
  void run_election_timer();
  void postpone_standing();
  const Member* own_seat() const;
  bool may_stand() const;
  void start_poll();
  void end_polling();
  bool has_heard_everyone_out() const;
  ServerId silent_founder() const;
  Tally::Vote own_vote() const {
    return {self_, nonce_, trust_, writes_.admission(), writes_.forcing().term};
  }
  void start_election(Ballot ballot, bool admits_anew = false);
  void request_votes(Ballot ballot, Term term);
  void count_own_vote(Candidate& candidate);
  void conclude(const Candidate& candidate);

  // follower.cpp
  void on(const Message& message, const Append& append);
  bool contradicts_commit(EntryId theirs, Index their_commit);
  void on(const Message& message, const Beat& beat);
  Follower* follow(const Message& message, Duration sent);
  bool has_twin(Index index, uint32_t their_checksum);
  bool copy_may_lose_writes(EntryId their_start, const Epochs& their_epochs);
  bool store_entries(const Append& append);
  void refuse(const Message& message, const Append& append, Follower& follower);
  void answer_leader(Follower& follower);

  // leader.cpp
  void become_leader(Candidate winner);
  void on(const Message& message, const AppendReply& reply);
  void rewind(Progress& progress, const Mismatch& mismatch);
  void lead(Leader& leader);
  void advance_commit(Leader& leader);
  void extend_lease(Leader& leader);
  Instant quorum_lost_at(const Leader& leader) const;
  bool hears_verified(Enough enough, const Leader& leader) const;
  bool stalls_alone(const Leader& leader);
  void time_commits(Leader& leader) const;
  bool has_better_placed_follower(const Leader& leader);
  void note_recovery_from_try();
  bool has_voucher(const Progress& progress) const;
  void replicate(const Leader& leader, ServerId id, Progress& progress);
  void send_append(const Leader& leader, ServerId id, Progress& progress, std::vector<Entry> entries);

  // members.cpp
  void track_members(Leader& leader);
  bool membership_settled(const Leader& leader) const;
  void change_to(Leader& leader, Membership next);
  bool could_go_on_with(const Leader& leader, const Membership& next) const;
  void finish_changes(Leader& leader);
  std::optional<Member> next_step_of(const Leader& leader, const Member& member) const;
  bool has_caught_up(const Leader& leader, ServerId id) const;
  bool can_spare(const Leader& leader, const Member& unseated) const;
  Instant last_sign_of(const Leader& leader, ServerId id) const;
  void replace_dead_voter(const Leader& leader);
  bool is_worth_suspending(const Leader& leader, ServerId id) const;

  // arbiter.cpp
  Stored held_by_stores(const Leader& leader) const;
  void shed_log();
  bool is_overfull() const;
  void relieve_arbiters(const Leader& leader);
  void skip_to(const SnapshotPosition& position);
  void pass_lead_on(Leader& leader);

  // office.cpp
  bool keeps_up(const Progress& progress, size_t lag_bytes) const;
  bool is_close_behind(const Progress& progress, size_t lag_bytes) const;
  bool is_sound(const Leader& leader, ServerId id) const;
  bool are_sound(Enough enough, const Leader& leader, const Membership& membership,
                 ServerId without = {}) const;
  bool can_take_over(ServerId id, const Progress& progress) const;
  void begin_transfer(Leader& leader, ServerId target);
  bool continue_transfer(Leader& leader);
  bool is_too_far_to_lead(Leader& leader);
  bool is_stuck_for_want_of_store(const Leader& leader);
  bool stays_in_office(Leader& leader);

  // escrow.cpp
  void tend_escrow(Leader& leader);
  bool has_better_keepers(const Leader& leader) const;
  bool are_enough_keepers(const std::vector<ServerId>& keepers) const;
  bool can_keep(const Leader& leader, ServerId id) const;
  void close_escrow(Leader& leader);
  void tell_keepers_of_commit(Leader& leader) const;
  Deposits deposits_for(Ballot ballot, EntryId candidates_last) const;
  std::vector<Deposit> recover_deposits(const Candidate& candidate) const;

  // delivery.cpp
  void keep_commit();
  std::vector<Entry> read(Backfill& backfill, Index first, Index limit, size_t bytes);
  void load(Backfill& backfill, Index first, Index limit);
  bool may_fetch(const Append& append) const;
  void start_fetch(ServerId from, Index at_least, bool ends_there = false);
  bool delivers() const { return !is_arbiter_ && !store_lost_ && fetch_ != Fetch::in_place_of_delivery; }
  bool has_damaged_store() const { return !is_arbiter_ && (store_lost_ || store_flawed_); }

  // invariants.cpp
  void check(const Leader& leader, Invariants& rules) const;

  // report.cpp
  std::string role_name(Instant now) const;
  struct Advice {
    std::string words;
    Remedy remedy = Remedy::none;
  };
  Advice advice(Instant now) const;
  Advice advice_without_leader(Instant now) const;

  const ServerId self_;
  const Options options_;
  std::mt19937_64 random_;
  const Nonce nonce_;
  Instant now_;
  Log log_;
  WriteQueue writes_;
  Recovery recovery_;
  Effects effects_;
  std::variant<Follower, Candidate, Leader> role_;
  std::map<ServerId, Contact> contacts_;
  std::string own_address_;

  Trust trust_ = Trust::unverified;
  Instant forgotten_votes_end_;              // An election that an earlier start voted in may run until then.
  bool is_as_formed_ = false;                // It has neither voted nor followed since its folder was formed.
  std::map<ServerId, EntryId> others_hold_;  // By their polls and answers, since there was last a leader.
  EntryId others_commit_;                    // The last that any has named since there was a leader.
  Instant polls_since_ = kNever;

  bool missed_no_promotion_ = false;  // As in a Report.
  bool ran_since_serving_ = false;    // This process has served, or followed a leader that had.
  bool is_removed_ = false;           // By a Dismissal.
  Term parted_in_;                    // It holds nothing that the history of this term's leader has lost.
  Instant promote_at_;
  Testimony testimony_;  // For the promotion that this server is an heir of.
  Instant paused_at_ = kLongAgo;

  Instant promised_until_;  // No vote before this, except in a transfer. Leases rest on it.
  Instant leases_end_;      // Of all those leases.
  Instant stand_at_;
  std::optional<Tally> poll_;  // For the next term. An election for this one may still be open.
  unsigned failed_elections_ = 0;
  unsigned leaseless_terms_ = 0;  // In a row, that this server gave up for its distance from a quorum.
  Instant gave_way_at_ = kLongAgo;
  Instant tries_the_silent_from_ = kLongAgo;

  Index commit_;
  bool knows_commit_ = true;  // As in a Report.
  Instant commit_kept_at_ = kLongAgo;
  Index delivered_;
  Stored stored_;  // By the leader's last word.
  Backfill replay_;
  LoadId last_load_tag_;
  Fetch fetch_ = Fetch::none;
  unsigned failed_fetches_ = 0;
  unsigned tries_to_reach_epoch_ = 0;
  bool is_arbiter_ = false;  // By the last leader's word, or at first by the log.
  bool store_lost_ = false;
  bool store_flawed_ = false;
  size_t room_for_held_log_ = SIZE_MAX;
  bool short_of_space_ = false;
  Index applied_;
  Index required_of_keepers_;
  Instant fetch_again_at_ = kLongAgo;
};

}  // namespace larch::consensus
