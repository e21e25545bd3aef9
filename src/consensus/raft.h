#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/invariants.h"
#include "consensus/log/disk.h"
#include "consensus/members/takeover.h"
#include "consensus/messages.h"
#include "consensus/options.h"

namespace larch::consensus {

// Copy this server's store, make the copy durable, and put it in place of ours. Exactly one of
// on_snapshot_installed and on_snapshot_failed must follow, and stop_delivery must come before the first.
struct FetchSnapshot {
  ServerId from;
  std::string address;
  Index at_least;           // A copy that stands before this is of no use.
  bool ends_there = false;  // Then only the others' logs will do, and no entry beyond that may apply.
};

// All may be done at once and in any order: a message that depends on a write appears only after it.
struct Effects {
  std::vector<Message> messages;  // Each goes to address_of(message.to). Drop it if there is no connection.
  std::optional<WriteBatch> write;
  std::vector<Load> loads;
  std::optional<FetchSnapshot> fetch;
  // The leader lacks this committed entry, so acknowledged writes are lost. The server must stop.
  std::optional<Index> contradicted;
  bool by_twin = false;     // Or rather, it has another with the same index and term.
  bool by_forcing = false;  // Or it may: a forcing came after this entry, and its log begins after that.
  // The server must list and drop what a promotion has lost, and start again. Nothing else is to be done.
  std::optional<Parting> parting;
  Instant wake = kNever;  // Poll again no later than this.
};

// ok: in effect and committed. pending: ask again. refused: it would break a limit, or names no voter.
// unsafe: too few sound voters would remain. ungranted: no site lease would be left. cramped: commits would
// need a disk that is short of space.
enum class Change { ok, pending, not_leader, refused, unsafe, ungranted, cramped };

// What a server's advice comes to, for the tools.
enum class Remedy : uint8_t { none, second_site, forcing, promotion, end_of_move };

struct Report {
  struct Peer {
    Member member;
    Index match;         // These two are known only to the leader.
    bool sound = false;  // It could help to commit an entry now.
  };

  // leader, waiting (for a site lease), follower, candidate, learner, replica, arbiter, tiebreaker,
  // unverified, fenced or outsider.
  std::string role;
  Term term;
  ServerId leader;
  Index first_index;
  Index last_index;
  Term last_term;
  Index commit_index;
  bool verified = false;
  bool known_bad = false;
  StoreHealth store = StoreHealth::sound;
  std::string advice;  // For an operator; empty if all is well.
  Remedy remedy = Remedy::none;
  std::vector<Peer> members;
  uint32_t format = 0;  // These three are the membership's.
  uint64_t changes = 0;
  Term logged_promotion;
  bool are_members_committed = false;
  bool knows_commit = true;  // A voter of release 0.9.0 stored none.
  std::string preferred_site;
  std::vector<std::string> outlook;
  Epochs epochs;
  Term promotion;
  Nonce start;
  bool is_removed = false;  // Though its own log may not say so.
  // It has every fence that it was given: it has not rebooted since a leader with a site lease vouched for
  // it.
  bool missed_no_promotion = false;
  std::vector<Grantors> grantors;  // The present ones and any former, unless neither has a tiebreaker.
};

// While it is open, a request is safe once it is synced in the leader's log and deposited with every keeper.
struct Escrow {
  EscrowId id;  // None, if none is open.
  std::vector<ServerId> keepers;
  std::vector<Nonce> starts;  // Of the keepers. No other process with the same id will do.
};

// What a new leader does with the deposits that the votes brought.
struct Recovery {
  std::function<Payload(const std::vector<Deposit>&)> join;  // Into the first entry of its term.
  Duration wait{};  // From earlier_leases_ended() until any such entry commits.
};

// A follower that could take over, and how far it has applied the log.
struct Successor {
  ServerId id;
  Index applied;
};

class RaftImpl;

// One server's share of Raft. It touches no socket, disk, clock or thread: feed it events, then call poll()
// and carry out the effects. `now` never goes back, and is read after the event happened.
class Raft {
 public:
  // `seed` must be fresh randomness at each start: it gives the nonce and the election jitter.
  // `now` may be any time after the last start ended. What that one promised is waited out from then.
  Raft(ServerId self, const Options& options, const Recovered& disk, uint64_t seed, Instant now);
  ~Raft();

  void on_message(Instant now, Message&& message);
  // In place of that, if the sender has not been found at address_of(message.from). It counts for nothing,
  // but that address may change, if the sender knows better.
  void on_unproven(const Message& message);
  // Covers the earlier batches too.
  void on_written(Instant now, uint64_t sequence);
  // Every Load must be answered.
  void on_loaded(LoadId tag, std::vector<Entry> entries);
  // During a fetch, no committed entry is handed out from now on. The copy must reach the result.
  Index stop_delivery();
  // take_committed carries on after `position`.
  void on_snapshot_installed(const SnapshotPosition& position);
  void on_snapshot_failed(Instant now);
  // No crash takes the store back before `index`, so the log up to it may be dropped. Within a limit, it
  // is kept from `wanted` on, unless that is none.
  void on_store_durable(Index index, Index wanted = {});
  // A flawed store serves until a copy of a sound leader's has replaced it.
  void set_store_flawed(bool is_flawed);
  StoreHealth store_health() const;
  // While it is, this server keeps little log, and tells the leader.
  void set_short_of_space(bool is_short);
  // That server was stopped on purpose, and its machine is up. So it can come back verified, and keeps its
  // vote.
  void note_resting(Instant now, ServerId id);
  void set_room_for_held_log(size_t bytes);  // For an archive or a follower that lags.
  // On the leader: false if a quorum needs a disk that is short of space.
  bool has_room_to_grow() const;
  // How far the state machine is. A follower tells the leader.
  void set_applied(Index index);
  // On the leader: of the voters that could take over, the one that has applied the most, if there is one.
  std::optional<Successor> readiest_successor(StoreHealth at_worst = StoreHealth::flawed) const;
  // The same among those that are fit, and whose site or role suits the lead better.
  std::optional<Successor> preferred_successor() const;
  // On the leader: that follower could take over, and its disk is sound, quick, and no shorter of space.
  bool is_fit_to_lead(ServerId id) const;
  // Call after every burst of events and calls, take_committed and propose included.
  Effects poll(Instant now);

  // Leads, and is not in the last step of a transfer.
  bool can_propose() const;
  // Needs can_propose() and a payload that is not empty. The entry's term is term().
  Index propose(Payload payload);
  // On the leader: those that have said nothing since a message, while another has answered one that was sent
  // `patience` later. So neither our own pause nor a queue in our link makes any seem silent.
  std::vector<ServerId> silent_followers(Duration patience) const;
  // On the leader: until then, that follower is told of each entry and commit at once, since it serves
  // readers.
  void hasten_commits(ServerId id, Instant until);
  // Bytes not yet both committed and on this server's disk. The host stops proposing when it is too much.
  size_t backlog_bytes() const;
  // The next committed entries, each once and in order, starting after the store's position: about
  // `max_bytes`, and at least one if any is ready. Those not in memory come after a Load.
  std::vector<Entry> take_committed(size_t max_bytes);
  // For a bookmark. `index` was handed out, and is not before the last on_store_durable.
  SnapshotPosition position_at(Index index) const;

  // No server wins a later term before any time that this ever returned, even if this one steps down or
  // restarts, except by a transfer that this one began. Instant::min() when there is no lease.
  // To serve reads, the host must also have applied term_start().
  Instant lease_until() const;
  // The clock may have missed some time, so no lease that was asked for before now counts.
  void on_pause(Instant now);
  // On the leader: no lease of an earlier term ran after this, unless its holder gave it up for a transfer.
  Instant earlier_leases_ended() const;
  // On the leader: the host knows better, so recovered deposits need not wait.
  void end_wait_for_leases(Instant now);
  // That server has closed its connections. If it led, this one stands as soon as its promise allows.
  void on_hung_up(ServerId id);
  // On the leader: the first entry of its term, which is empty or holds recovered deposits.
  Index term_start() const;

  // Before any event, if deposits may ever be made.
  void set_recovery(Recovery recovery);
  // On the leader. An escrow opens at a later poll, and may close at any event.
  void want_escrow(bool wanted);
  void require_of_keepers(Index applied);  // From now on, in any term that this server leads.
  const Escrow& escrow() const;
  // On a follower: the escrow that the kept deposits belong to, and whether this one is that or a later one.
  EscrowId escrow_of_deposits() const;
  bool takes_deposits(EscrowId escrow) const;
  // It is on disk once written() reaches the result. None: it is refused.
  std::optional<uint64_t> deposit(EscrowId escrow, Deposit deposit);
  uint64_t written() const;
  // Of those whose requests have committed, or can no longer take effect.
  void drop_deposits(const std::function<bool(const Deposit&)>& is_settled);

  // These four are idempotent: call again while the answer is `pending`.
  // Adds a learner, which takes its role once it has caught up; `ok` comes then. Or changes an address.
  Change add_member(ServerId id, const std::string& address, const Place& place = {});
  // `wanted` is membership() with other roles and sites. `ok` comes once the votes match the roles. A leader
  // keeps its own vote until it has handed over.
  Change rearrange(const Membership& wanted);
  // A leader that removes itself steps down when that commits. Only an arbiter begins a transfer by itself.
  Change remove_member(ServerId id);
  // Without a target, picks the best follower. Succeeds or ends with this server stepping down, unless the
  // target never catches up. `ok`: the target leads, or with no target some other server does.
  Change transfer_leadership(Instant now, ServerId target = {});
  // A leader wants a password at first, and after each removal. It must be unguessable.
  bool wants_password() const;
  void add_password(uint64_t password);
  // The last that is known to be committed. Every log that could win this server's vote has it.
  std::optional<uint64_t> password() const;
  // Once all the present hold it, they can elect without the absent, until a leader has committed. It can
  // lose acknowledged writes.
  void force(Forcing forcing);

  // Unless its log has that promotion, this server is fenced: it serves nothing, and follows only a leader
  // that has it. True once that is on disk.
  bool heed_promotion(Term promotion);
  Term promotion() const;  // The latest that it has heard of.
  // Once all the heirs have been told, and have waited, they elect one of them and are the only voters.
  void promote(Instant now, std::vector<ServerId> heirs, Testimony testimony = {});
  // A leader is about to go on alone. So until one has vouched for this server again, it agrees to no
  // promotion. True once that is on disk.
  bool withdraw();
  // An operator's word that no other site serves. The leader then needs no site lease, until a
  // tiebreaker is back. Call again while the answer is `pending`.
  Change go_on_alone(Instant now);
  // None for a member, or if this server can't be sure.
  std::optional<Dismissal> dismissal_of(ServerId id) const;
  // Says how this log differs, if it may have writes that the cluster has lost.
  std::optional<Parting> on_dismissal(ServerId from, const Dismissal& dismissal);

  ServerId self() const;
  Nonce nonce() const;
  Term term() const;
  bool is_leader() const;
  // Then it hands out no entry, and its host serves nothing, even while it leads.
  bool is_arbiter() const;
  ServerId leader() const;          // None, if unknown.
  ServerId serving_leader() const;  // For agents: none while an arbiter leads.
  bool verified() const;            // Else the host serves nothing.
  Index last_index() const;
  Index synced_index() const;  // On this server's disk.
  Index commit_index() const;
  const Membership& membership() const;  // The latest in the log, committed or not.
  // Also knows servers that have only sent a message. Empty if unknown.
  const std::string& address_of(ServerId id) const;
  Report report(Instant now) const;
  void check(Invariants& rules) const;

 private:
  std::unique_ptr<RaftImpl> impl_;
};

}  // namespace larch::consensus
