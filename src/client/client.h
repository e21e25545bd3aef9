#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "client/async_client.h"
#include "client/floor.h"
#include "client/session/holder.h"
#include "client/ticket.h"
#include "client/transaction/block_step.h"
#include "wire/run_counts.h"

// The blocking client. Any thread may make any call, and so may a callback.
// A call that fails throws larch::Error, unless it returns a Result.
namespace larch {

namespace client {
class MissedWrites;
struct Receipt;
}  // namespace client

class Block;
class Connection;
class SessionLink;

using Timeout = std::optional<std::chrono::milliseconds>;  // None waits for ever, and zero not at all.

struct Grant {
  uint64_t fence = 0;         // Above that of any earlier conflicting holder.
  bool after_expiry = false;  // The last holder's session expired, so its work may be half done.
};

struct Node {
  Key key;
  std::string value;
};

// A subtree or a node's children as they were at one instant. For one thread at a time.
//   for (const NodeView& node : session.walk({.root = Key::of("PAT", 7)})) ...
class Walk {
 public:
  // The next node, which lasts until the next call, or null at the end.
  const NodeView* next();
  // Instead of next(): the next page, which is not empty, or none at the end.
  std::optional<Nodes> next_page();
  // Instead of next(): as AsyncWalk::next.
  Ticket start_next_page();
  void leave_unseen(size_t count);  // With that: as AsyncWalk::leave_unseen, but it throws.

  class Iterator {
   public:
    explicit Iterator(Walk& walk) : walk_(&walk), node_(walk.next()) {}
    const NodeView& operator*() const { return *node_; }
    void operator++() { node_ = walk_->next(); }
    bool operator==(std::default_sentinel_t /*end*/) const { return node_ == nullptr; }

   private:
    Walk* walk_;
    const NodeView* node_;
  };
  Iterator begin() { return Iterator(*this); }
  static std::default_sentinel_t end() { return {}; }

 private:
  friend class Session;
  struct State;
  explicit Walk(std::shared_ptr<State> state) : state_(std::move(state)) {}
  std::shared_ptr<State> state_;
};

class ScopedLock;

// An ordered, exactly-once session. Copies share it. It closes, without waiting, when the last copy and the
// last of its walks, their tickets and its scoped locks are gone. Calls that were made still get their
// results.
class Session {
 public:
  std::optional<std::string> get(Key key);
  int data(Key key);                                        // 0, 1, 10 or 11.
  std::optional<Key> order(Key key, bool reverse = false);  // The next sibling. The last subscript may be "".
  std::optional<Node> query(Key key, bool reverse = false);
  Walk walk(Page pages);

  void set(Key key, std::string value);
  void kill(Key key);
  void zkill(Key key);
  void merge(Key destination, Key source);
  std::string increment(Key key, std::string by = "1");
  // An increment with no sum. In a block it reads nothing, so it meets no conflict.
  void add(Key key, std::string by = "1");
  Ticket start_add(Increment increment);
  // The sum of each Increment, or none if a condition failed.
  std::optional<std::vector<std::string>> atomic(Atomic group);

  // Runs `work` in a block and commits that. After a conflict it waits for its turn and runs it again, up to
  // kMostTries in all. If `work` throws, nothing applies, and the exception comes out only if its reads are
  // found to hold. On a block's handle, it runs `work` once, as a level.
  void transact(const std::function<void(Session& block)>& work);
  // The same, but it returns its failure. `work` returns false to roll back, which gives `cancelled`.
  Result try_transact(const std::function<bool(Session& block)>& work);
  static constexpr int kMostTries = 100;

  // A handle on this session for one transaction. Its writes and unlocks are held back, and its reads see
  // them. Letting go of its last copy rolls it back, unless it has ended. On such a handle, this returns the
  // same.
  Session atomic_block();
  // On that handle. The sum of each increment, or none after a conflict or a failed condition.
  std::optional<std::vector<std::string>> commit();
  Ticket start_commit() { return start_step(BlockStep::commit); }
  Result step(BlockStep step) { return start_step(step).take({}).value(); }
  Ticket start_step(BlockStep step);

  // A handle on this session whose sets, kills and unlocks return before they are acknowledged. Tell nobody
  // of them until barrier() has returned. Writes on other handles are awaited as ever.
  // Its reads wait for them.
  Session deferring() const;
  // Returns once every write deferred so far is on two disks. If an accepted one has failed, the session has
  // ended. It also throws for an awaited write of this handle whose ticket has not told of its failure. On a
  // handle that doesn't defer, it does that for the writes of all that do.
  void barrier();
  Ticket start_barrier();
  DeferredState deferred_state() const;
  bool has_deferred() const { return deferred_state() != DeferredState::acknowledged; }
  // Runs `work` with a deferring handle, and then the barrier. If `work` throws, its writes still go on.
  void deferred(const std::function<void(Session&)>& work);

  // None if the time ran out.
  std::optional<Grant> lock(std::vector<Key> names, Timeout timeout = {},
                            LockMode mode = LockMode::exclusive);
  void unlock(std::vector<Key> names, LockMode mode = LockMode::exclusive);
  void unlock_all();  // The caller's own, or if it has none, every lock that no scope holds.
  // An unlock of what a call is known to have been granted, so that it is never taken for the unlock of a
  // later call that fails. It is carried out even if nobody waits for it. In a block, `call` is that of
  // the grant's ticket. Without it, this is for the latest grant that has not been undone.
  Ticket give_back(Unlock unlock, uint64_t call = 0);
  // In transact(): as scoped_lock(), until the transaction ends. It mostly costs no round trip, and gives no
  // fencing number: the commit tests that the names are free. Only a later try waits, or is warned.
  Grant hold(std::vector<Key> names, Timeout timeout = {}, LockMode mode = LockMode::exclusive);
  Ticket start_hold(Lock lock);
  // Throws `lock_timeout` if the time runs out.
  ScopedLock scoped_lock(std::vector<Key> names, Timeout timeout = {}, LockMode mode = LockMode::exclusive);
  // Ends the earliest unanswered lock call, such as another thread's, unless its outcome is decided.
  void cancel_lock();
  void cancel_lock(uint64_t call);  // The same, for the call of one ticket.
  // For a binding whose caller can't stay to see how that ends. Unless the ticket has a grant by now, the
  // caller holds nothing, and need not read the failure.
  void drop_lock(uint64_t call);
  // For a binding whose scope begins after the grant: from now on no other holder can unlock it.
  // False if one already has.
  bool bind_to_scope(const Unlock& grant);

  // Any primitive, such as SetPiece or Page.
  Result read(Read read);
  Result execute(Command command);
  // Never waits. Answers if no call is unanswered and this process's cache holds the answer.
  std::optional<Result> try_read(const Read& read);
  LogPoint restamp(const Provenance& provenance);  // As AsyncSession::restamp.
  // Never waits. As AsyncSession::try_execute.
  std::optional<Result> try_execute(Command& command);
  // For a binding whose caller's write makes no Command. As any refused write, it fails an atomic block.
  Result refuse_write(const Error& error);
  // For a binding whose caller may not look at a write that has failed at once. The barrier then reports it.
  Ticket start_failed(Result failure);
  // Sends the calls together and returns their results in order.
  std::vector<Result> pipeline(std::vector<Call> calls);
  // Returns at once. The callback runs on the client's thread for callbacks, in the order of the session's
  // calls, even if the session is closed or let go meanwhile. At most kMaxQueuedCalls may be unanswered.
  void submit(Call call, Callback done);
  // Returns at once, with a ticket to wait on.
  Ticket start(Call call);

  // For a binding that sees all its program's inputs, and so reads without a lease. Not in a block.
  client::Progress progress() const;
  void set_following(bool follows);  // Whether it mostly does.
  void ask_for_news(const client::Floor& floor);
  std::optional<Result> try_read(const Read& read, const client::Floor& floor);
  Ticket start(Read read, const client::Floor& floor);

  // As AsyncSession::set_label. It never waits.
  void set_label(const std::string& label);

  // For a binding that knows how long a user has waited for an answer.
  void count_answer(Duration took);
  // For a binding that makes runs: adds to the agent's metrics within a second, or, after hurry_counts(),
  // with the next call.
  void count(wire::RunCount count);
  void hurry_counts();
  // For a binding's own Claim: its turn lasts until then, for as long as this process runs.
  void keep_turn_until(Instant end);
  bool holds_all(const std::vector<Key>& names) const;  // Exclusively, and by those very names.
  // For a binding that can tell `larch top` where its program is. It is wanted once a second, and quick to
  // ask.
  bool wants_routine() const;
  void set_routine(std::string_view name);
  // For a binding that runs ahead: whether the agent has limited rights, which is quick to ask, and whether
  // they forbid this, as far as this process has heard.
  bool is_limited() const;
  bool foresees_refusal(const Command& command) const;
  bool foresees_refusal(const Read& read) const;
  Key edge_of(const Query& query) const;   // As AsyncSession::edge_of.
  uint32_t grain() const;                  // As RunSource::grain.
  Duration quickest_trip() const;          // As RunSource::quickest_trip.
  Instant stamped_at() const;              // As RunSource::stamped_at.
  bool is_busy(const Key& counter) const;  // As RunSource::is_busy.
  Duration in_recalls() const;  // How long this process's writes have waited for others' caches, in all.

  // Waits for the earlier calls and frees every lock. Later calls fail as `expired`.
  // Throws as barrier() does if deferred writes were lost.
  void close();
  // Stops renewing, so that the locks end with the lease. Unanswered calls end as `outcome_unknown`.
  void abandon();
  SessionId id() const;         // None while opening.
  std::string cluster() const;  // As AsyncSession::cluster.
  SessionState state() const;
  Instant sure_until() const;  // It is `in_doubt` from then on, unless it is renewed.

 private:
  friend class Client;
  friend class ScopedLock;
  explicit Session(std::shared_ptr<SessionLink> link) : link_(std::move(link)) {}
  void refuse_barrier_in_block() const;
  // Under the driver's guard.
  std::optional<Result> answer_at_once(const Read& read);
  std::optional<Result> answer_at_once(Command& command);
  client::Receipt begin(Call call, Callback done, std::optional<std::weak_ptr<const void>> ticket = {});
  template <class Start>
  client::Receipt begin_in_block(const Start& start, std::optional<std::weak_ptr<const void>> ticket = {});

  std::shared_ptr<SessionLink> link_;
  std::shared_ptr<Block> block_;
  std::shared_ptr<client::MissedWrites> scope_;  // If it defers.
};

// Unlocks when it goes out of scope. No other thread's unlock frees it.
class ScopedLock {
 public:
  ScopedLock(ScopedLock&& other) noexcept;
  ScopedLock& operator=(ScopedLock&&) = delete;
  ~ScopedLock();

  const Grant& grant() const { return grant_; }
  void unlock();  // Unlike the destructor, this reports a failure, such as `expired`.

 private:
  friend class Session;
  ScopedLock(Session session, Unlock unlock, Grant grant, uint64_t call);
  Session session_;
  std::optional<Unlock> unlock_;
  Grant grant_;
  uint64_t call_;
  client::HolderId holder_ = client::current_holder().id;
};

// One connection to an agent and one thread, for any number of sessions, and a second thread if there are
// callbacks. Copies share them, and they last as
// long as any session. Their end waits up to a second for closing sessions. A forked child needs its own:
// there, calls on what it inherited throw `invalid`, and destructors do nothing.
class Client {
 public:
  explicit Client(ClientOptions options = {});

  // Waits until the session is open. Throws `unavailable` if `options.give_up_after` passes first.
  Session open(SessionOptions options = {});
  // Returns at once; the session's calls wait for it to open.
  Session start_session(SessionOptions options = {});
  // Whether a session that was let go has yet to close. For a process that will end without destructors.
  bool is_closing_sessions() const;

 private:
  std::shared_ptr<Connection> connection_;
};

// Locks belong to threads. For coroutines, call this whenever one runs, with a number of its own below 2^63:
// the thread's calls are then that task's. Zero makes them the thread's again.
using client::act_for_task;

// Returns the result if it is ok, and else throws it as an Error.
Result or_throw(Result result);

}  // namespace larch
