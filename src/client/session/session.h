#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "base/backoff.h"
#include "client/session/call.h"
#include "client/session/failed_locks.h"
#include "client/session/held_locks.h"
#include "client/session/labels.h"
#include "client/session/lease.h"
#include "client/session/line.h"
#include "client/session/refusals.h"
#include "usage/meter.h"
#include "usage/trail.h"

namespace larch::client {

class Core;

// Names a call to its session, for when the program takes its result.
struct Receipt {
  uint64_t serial = 0;
  bool is_own = false;  // If not, it is no single call of the queue, and came after that one.
  DeferredScope scope;
  std::function<void()> on_failure_heard;
};

// One session's calls, from being made to being answered, and its lease.
//
// The queue is in the order of the calls, and they are answered from its front. The numbered ones come first,
// and so do the orphans and the accepted writes. In flight is either one batch of reads or a run of requests,
// with nothing behind a lock call or a commit in parts, and nothing but orphans while there are any.
class Session {
 public:
  using Turn = client::Turn;

  struct Terms {
    // Of a command that try_execute() didn't take, or of a turn for a commit. The next barrier covers a write
    // too.
    DeferredScope scope;
    TicketLife ticket;              // If it has one, call hear() when the program takes a failure.
    bool stands_alone = false;      // As Place::last.
    bool lasting = false;           // Made on AsyncSession::lasting().
    std::optional<Result> refusal;  // It has failed already, and ends so in its turn.
    std::optional<Floor> floor;     // Of a read that needs no lease.
  };

  Session(Core& core, SessionOptions options, uint64_t nonce, uint64_t secret);

  // From the handle.
  void check_process() const;  // Throws in a forked child.
  AsyncSession& lasting_calls() { return *lasting_calls_; }
  void add(Work work, Callback done, Terms terms);
  void follow_up(Work work, Place place, Callback done, bool lasting);
  // Only from the callback of a read or a turn.
  void keep_place(Work work, std::optional<Result> refusal, Callback done, bool lasting);
  std::optional<Result> try_read(const Read& read, const Floor* floor = nullptr);
  LogPoint restamp(const Provenance& provenance) const;
  Vintage newest_vintage() const;
  void peek_at_answers(absl::FunctionRef<bool(const Read&, const Result&)> visit) const;
  Key edge_of(const Query& query) const;
  // The one call that needs no guard. It reads the real clock.
  std::optional<Result> read_unguarded(const Read& read, const Floor* floor = nullptr) const;
  LogPoint restamp_unguarded(const Provenance& provenance) const;
  static bool may_answer_at_once(const Command& command, Deferral deferral);
  std::optional<Result> try_execute(Command& command, Deferral deferral, const DeferredScope& scope = {});
  void on_refused_at_once(const DeferredScope& scope, const Result& failure);  // It gets a serial.
  void barrier(DeferredScope scope, Callback done);  // With no scope, it reports for them all.
  DeferredState deferred_state() const;
  void check_room(size_t calls) const;
  void check_room_for(const Command& command) const;
  uint64_t last_serial() const { return last_serial_; }
  void hear(const Receipt& receipt, Status status);
  void hear_warning(uint64_t serial) { unheard_warnings_.erase(serial); }
  void begin_wait();
  bool has_lock_in_doubt() { return undecided_locks_ > 0 || failed_locks_.remain() || is_caller_in_line(); }
  uint64_t writes_made() const { return writes_made_; }
  size_t count_of(const Key& name, LockMode mode) const { return locks_.count_of(name, mode); }
  void restore_at_close(const std::weak_ptr<const RestoreWarning>& warning);
  void cancel_lock();
  void cancel_lock(uint64_t serial);  // If that was never sent, its callback runs inside this call.
  // The same, but its callback always does, with `cancelled`. The program need not read that, and a grant
  // that was on its way is given back.
  void drop_lock(uint64_t serial);
  bool bind_to_scope(const Unlock& grant) { return locks_.bind_to_scope(grant, caller().id); }
  void keep_turn_until(Instant end);
  void abandon();
  void silence() { silent_ = true; }  // No callback of the program's follows.
  bool is_silenced() const { return silent_; }
  void let_go();  // No call follows, so it closes. Those that were made are still called back.
  const std::atomic<bool>& is_let_go() const { return let_go_; }
  void release();
  SessionId id() const { return credentials_.id; }
  const std::string& cluster() const { return cluster_; }
  SessionState state() const;
  Instant sure_until() const { return lease_.sure_until(); }

  // From the core. Only run() sends. It reads the clock itself, as its callbacks may take any time.
  void on_opened(Instant now, const wire::Opened& opened);
  void start_afresh(uint64_t nonce, uint64_t secret);  // Only while it is opening.
  void on_reply(Instant now, wire::Reply&& reply);
  void on_answers(Instant now, wire::Answers&& answers);
  void on_renewed(Instant ping_sent);
  void on_pause(Duration length);  // Which the clock didn't count.
  void on_ended();
  void on_lost();  // Whatever was in flight.
  void on_timer(Instant now);
  void on_uncongested();
  void run();
  bool report_doubt(Instant now);  // Returns whether the callback has ended the turn.

  usage::Meter& meter() { return meter_; }
  void report_usage(Instant now, wire::Usage& usage) { meter_.report(now, id(), !calls_.empty(), usage); }
  void set_label(std::string label);  // Throws if it is too long.
  usage::Trail& trail() { return trail_; }
  void add_label_to(wire::Ping& ping);
  bool mark_runnable();
  bool mark_congested() { return !std::exchange(congested_, true); }
  bool wants_renewal() const;
  bool finished() const { return released_ && ended() && calls_.empty() && !runnable_; }
  uint64_t nonce() const { return nonce_; }
  const wire::Credentials& credentials() const { return credentials_; }

 private:
  using Call = QueuedCall;
  using InScope = QueuedCall::InScope;
  // That of the read or turn whose callback is running.
  struct OpenPlace {
    uint64_t serial = 0;
    TicketLife ticket;
    DeferredScope scope;
    Holder holder;
    ptrdiff_t steps = 0;  // That have been put there.
    bool is_given_up = false;
  };
  struct Barrier {
    uint64_t after = 0;  // The serial of the last call that it covers.
    DeferredScope scope;
    Callback done;
  };
  struct Answer {
    Callback done;
    Result result;
    std::optional<uint64_t> failed_lock;
    std::optional<uint64_t> place;  // The serial of a read or a turn that was given up.
  };
  static constexpr std::chrono::hours kLongestTimedWait{24 * 365};  // Keeps sums of times far from overflow.
  enum class Phase { opening, open, expired, closed };

  static Result expired();
  static std::optional<Result> refusal_of(const Work& work);
  static std::optional<Result> refusal_of(const Command& command);

  bool ended() const { return phase_ == Phase::expired || phase_ == Phase::closed; }
  // After a failed batch the cluster keeps the session's locks until it is closed.
  bool is_refused(const Call& call) const { return ended() && !(doomed_ && call.is<CloseSession>()); }
  SessionState state_at(Instant now) const;
  void end(Phase phase, Result refusal);
  void back_off(Instant now);
  bool needs_close() const;
  bool has_orphans() const { return !calls_.empty() && calls_.front().is_orphan; }
  std::deque<Call>::iterator after_numbered() {
    return calls_.begin() + static_cast<ptrdiff_t>(last_number_ - confirmed_);
  }
  void check_invariants() const;

  // Each of these calls back, and returns whether it stopped short, as at the end of the turn.
  bool tell_untold();
  bool report_state();
  bool deliver();

  void enqueue(Call call);
  Call take_out_front();
  Call take_front();
  void answer_locally(Call& call);
  void ask_again_from(std::deque<Call>::iterator later);
  std::optional<Result> read_copy(const Read& read, const Floor* floor, const std::string* label = nullptr);
  void publish_idleness();
  bool passes_count_limit(const Call& call) const;

  // In session_aborts.cpp.
  static Result aborted();
  void note_failure(Call& call, bool was_aborted = false);
  void on_lock_failed(Call& call, const std::deque<Call>::iterator& behind);
  void abort_from(const std::deque<Call>::iterator& first);
  void abort(Call& call);
  bool gives_back(Call& call);
  bool was_handed(const Call& unlock, const Key& name) const;
  std::deque<Call>::iterator find_lock(uint64_t serial);
  void cancel(Call& lock);
  void note_warning(const Call& granted);
  void keep_warning(uint64_t serial, const std::deque<Call>::iterator& before, bool as_orphan);
  void keep_warnings_before_close();

  // In session_sharing.cpp.
  Holder caller() const;
  bool is_caller_in_line() const;
  bool is_held_by_another(const Call& call) const;
  static Result refusal_to_wait(const Call& call);
  bool starves_waiter(const Call& call) const;
  void leave_line();
  void rejoin(uint64_t serial);
  Instant end_of_wait(Call& call, Instant now) const;
  bool step_aside();  // The first call does, if it must and can.
  void end_wait(uint64_t serial, Result failure);
  void on_wait_over(uint64_t serial, Instant now);
  void move_line(Instant now);

  // In session_unlocks.cpp.
  bool is_stray(const Key& name, LockMode mode, HolderId holder) const;
  bool meets_anothers(const Command& command, HolderId holder) const;
  bool meets_anothers(const Call& call) const {
    return call.is_unlock() && !call.settled && meets_anothers(std::get<Command>(call.work), call.holder.id);
  }
  void spare_anothers();
  Batch free_counts(Unlock unlock, Holder holder);

  // In session_deferral.cpp.
  bool has_only_batches() const { return !has_orphans() && untold_.empty() && batches_ == calls_.size(); }
  Batch batch_for(Command&& command, Holder holder);
  std::optional<Result> take_covered(const Lock& lock, Holder holder);
  void accept(Instant now, Batch&& batch);
  void send_batch_now();
  void join_scope(Call& call, DeferredScope scope);
  void on_new_write(const DeferredScope& scope);
  void settle(Call& call);
  void answer_if_covered(Call& call);
  void on_scoped_call_ended(const Call& call, const Result& result);
  bool answer_barriers();  // As deliver().

  // In session_giving_up.cpp.
  Instant give_up_time(Instant now);
  void give_up();
  Result given_up(bool may_apply) const;
  void give_up_in_place(Call step);
  void note_parts(Call& call);
  bool goes_again(const Call& call) const;
  void undo_grant(const Call& call);
  bool must_let_go() const;
  bool resend_refused_writes();
  void drop_calls();

  // In session_messages.cpp.
  void transmit(Instant now);
  void send_reads(Instant now);
  void send_requests(Instant now);
  void send_request(Instant now, Call& call);
  void send_open(Instant now);
  void send_confirmation(Instant now);
  void keep_turn(Instant now);
  void set_timer(Instant now);

  Core& core_;
  const std::unique_ptr<AsyncSession> lasting_calls_;
  SessionOptions options_;
  uint64_t nonce_;
  wire::Credentials credentials_;
  std::string cluster_;
  Phase phase_ = Phase::opening;
  Result refusal_;  // What calls get once the session has ended.
  SessionState reported_ = SessionState::opening;
  Lease lease_;
  // For read_unguarded(): the lease's sure end while no call is ahead of a read, and else the past.
  std::atomic<Instant> idle_until_{};

  std::deque<Answer> untold_;  // Of calls that were given up or dropped. They come before all in the queue.
  std::deque<Call> calls_;
  Instant waiting_since_ = kNever;  // When the first call after the orphans became so.
  uint64_t last_awaited_ = 0;       // The last call of the program's own, if that has not been given up.
  std::optional<OpenPlace> open_place_;
  // Those that are answered, until their commit is. The cluster may drop them meanwhile.
  std::vector<Call> parts_;
  RequestNumber last_number_;
  RequestNumber confirmed_;

  wire::Grain grain_ = 0;
  mutable usage::Meter meter_{nonce_};
  Labels labels_;
  usage::Trail trail_;
  usage::Will::Share will_;  // If it wants reprieves, which must end with its process.
  HeldLocks locks_;
  FailedLocks failed_locks_;
  Refusals refusals_;
  Line line_{locks_};
  std::set<uint64_t>
      unheard_warnings_;  // The grants whose tickets have yet to tell the program of an expiry.
  std::vector<std::weak_ptr<const RestoreWarning>> unrepaired_;  // Of the grants in open transactions.
  size_t undecided_locks_ = 0;
  size_t batches_ = 0;  // Accepted calls.
  Load unacknowledged_;
  Instant hold_until_;  // Of the last batch, if nothing is behind it.
  uint64_t last_serial_ = 0;
  uint64_t writes_made_ = 0;
  uint64_t last_in_scope_ = 0;
  std::deque<Barrier> barriers_;
  std::optional<Result> lost_;  // What every barrier gets, once accepted writes have failed.
  MissedWrites missed_;         // Of all scopes.

  wire::ReadsId reads_tag_;
  size_t reads_in_flight_ = 0;
  Backoff backoff_{2ms, 200ms};
  // How many requests may be unanswered. Those behind a refused one are wasted, so refusals narrow it.
  double window_ = wire::kRequestWindow;
  Instant resume_at_;            // After a `retry`.
  Instant cancel_at_ = kNever;   // When to send a Cancel for the lock in flight.
  Instant cancelled_at_;         // When the first copy of that Cancel left.
  Instant confirm_at_ = kNever;  // When to confirm a large reply, if no request has by then.
  Instant keep_turn_at_ = kNever;
  Instant end_of_turn_;
  Instant timer_ = kNever;

  bool just_warned_ = false;  // The last call was a lock, and its grant followed an expiry.
  bool doomed_ = false;
  bool had_large_reply_ = false;
  bool runnable_ = false;
  bool congested_ = false;
  bool abandoning_ = false;
  bool silent_ = false;
  std::atomic<bool> let_go_ = false;
  bool released_ = false;
};

}  // namespace larch::client
