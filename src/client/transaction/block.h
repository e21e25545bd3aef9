#pragma once

#include <map>
#include <memory>

#include "client/async_client.h"
#include "client/transaction/blind_splices.h"
#include "client/transaction/block_instant.h"
#include "client/transaction/block_locks.h"
#include "client/transaction/block_step.h"
#include "client/transaction/growing_claim.h"
#include "client/transaction/lock_waits.h"
#include "client/transaction/transaction.h"

namespace larch {

// A transaction on a session. Its calls take effect in the order made, and any number may be unanswered.
// A write that fails also fails the commit, so that the others never apply without it.
// A try ends once, in the place of the step that ends it. Its reads are judged, its warnings and locks are
// settled, and its claim goes. No result and no later call of the session passes that.
// Make it with std::make_shared, and end it with a commit or a rollback. It is used on the client's loop, and
// only while the session exists. A callback may run inside the call that it answers.
class Block : public std::enable_shared_from_this<Block> {
 public:
  // What takes a place in the session's queue for a lock or a commit: a command, a turn, or a failure.
  using Entry = std::variant<Command, std::monostate, Result>;
  using Enqueue = absl::FunctionRef<uint64_t(Entry, Callback, bool is_commit)>;  // Returns its name, or zero.
  using WalkId = uint64_t;

  explicit Block(AsyncSession& session, std::function<Instant()> now = BootClock::now)
      : session_(session.lasting()), now_(std::move(now)) {}

  bool is_open() const { return is_open_; }

  // Each answers if it need not wait. If not, the call has yet to be made.
  std::optional<Result> try_read(const Read& read);
  std::optional<Result> try_execute(Command& command);

  void read(Read read, Callback done);
  // Takes an Update, a Merge, a Lock, an Unlock or an Atomic. That one's conditions are tested by the commit.
  // They see the earlier writes, unless it has no updates. It also takes a Commit of one BriefLock: see
  // Session::hold.
  void execute(Command command, Callback done);
  void execute(Command command, Callback done, Enqueue enqueue);
  void add(Increment increment, Callback done);  // As Transaction::add.
  // As BlockLocks::give_back. It may come after the end.
  void give_back(Unlock unlock, Callback done, uint64_t call = 0);
  Result refuse(const Error& error);  // For a write that could not even be made into a Command.

  // Like any call, a commit goes on with no callback if the session is destroyed meanwhile.
  void take(BlockStep step, Callback done);
  void take(BlockStep step, Callback done, Enqueue enqueue);
  // With that one, the program calls this when it takes the failure of the next step.
  std::function<void()> hearing_of_next_step();
  void drop() { take(BlockStep::roll_back, nullptr); }  // It needs no room in the queue.
  // Whether a failure is the session's, and so true whatever was read.
  static bool is_outage(Status status);

  // A walk sees the writes that were made before it, and ends if any of those is undone.
  WalkId open_walk();
  void read_page(WalkId walk, Page page, Callback done);
  // Of its last page, the program has seen only what lies in that span. False if the walk has ended.
  // It throws `conflict` if the rest of that page is not of the try's instant.
  bool cut_page(WalkId walk, std::optional<Span> seen);
  void close_walk(WalkId walk);

 private:
  // Runs again with each answer that it waited for, so it keeps its own progress.
  using Work = std::function<Result(Transaction::Database)>;
  using Send = absl::FunctionRef<void(Entry, Callback)>;
  enum class Kind { read, write, control };  // The last runs even if its turn was aborted.
  using Outcome = client::BlockLocks::Outcome;
  struct Task;
  struct Ending;
  struct Level {
    client::BlockLocks::Mark locks;
    size_t sums = 0;
    WalkId first_walk = 0;
    uint64_t first_step = 0;
    std::optional<Result> failure;
    bool began_torn = false;
  };

  // In block.cpp.
  static Result has_ended();
  static Result failed_condition(size_t position);
  void run(Kind kind, Work work, Callback done, std::optional<Read> likely_read = {});
  Callback resuming(std::shared_ptr<Task> task, std::optional<Read> asked);
  template <class Attempt>
  std::optional<Result> attempt(Kind kind, const Attempt& work, const Task* task = nullptr);
  std::optional<Result> if_of_one_instant(Kind kind, Result& result);
  void note(Kind kind, const Result& result);
  Callback unless_silenced(Callback done);
  Result answer(const Read& read, Transaction::Database database);
  Result write(Update update, Transaction::Database database);
  Result splice(const Update& update, Transaction::Database database);
  void settle_splices();
  Result require(const Condition& condition, bool sees_writes, Transaction::Database database);
  Work work_of(Command command);
  void lock(Lock lock, Callback done, Enqueue enqueue);
  void hold(Lock lock, Callback done, Enqueue enqueue);
  bool has_turn_at_once() const;
  uint64_t enqueue_plainly(Entry entry, Callback done);

  // In block_steps.cpp.
  void in_turn(Callback done, std::function<void(const std::shared_ptr<Ending>&)> act);
  void carry_out(BlockStep step, const std::shared_ptr<Ending>& ending, Send send);
  void end_level(bool keep, const std::shared_ptr<Ending>& ending);
  void note_failed_levels(uint64_t from_step);
  void check_reads(Transaction::Turn turn, const std::shared_ptr<Ending>& ending, Send send);
  void check_last_reads(const std::shared_ptr<Ending>& ending);
  void check_in_place(Transaction::Turn turn, const std::shared_ptr<Ending>& ending);
  void check_before_wait(const Lock& lock);
  bool was_checked_before_timeout() const;
  void commit(const std::shared_ptr<Ending>& ending, Send send);
  void on_verdict(Result verdict, const std::shared_ptr<Ending>& ending);
  void finish(const std::shared_ptr<Ending>& ending);
  void retry(const std::shared_ptr<Ending>& ending);
  void await_claim(Claim claim, const std::shared_ptr<Ending>& ending);
  void claim_after_lock();
  void release(std::vector<client::BlockLocks::Step> steps, const std::shared_ptr<Ending>& ending);
  std::shared_ptr<Ending> ending_with(Callback done);

  AsyncSession& session_;
  const std::function<Instant()> now_;
  // As of the calls that have been made.
  bool is_open_ = true;
  WalkId next_walk_ = 0;
  uint64_t steps_ = 0;
  size_t unanswered_ = 0;
  bool may_splice_ = false;       // In a call that had to wait for its turn.
  uint64_t writes_at_retry_ = 0;  // The session's.

  // As of those that have had their turn.
  Transaction transaction_;
  client::BlockInstant instant_{session_, transaction_};
  client::GrowingClaim growth_;
  client::BlindSplices splices_;
  client::BlockLocks locks_;
  client::LockWaits waits_;
  std::vector<Level> levels_;
  std::map<WalkId, Transaction::Snapshot> walks_;
  std::optional<Result> failure_;
  std::map<uint64_t, Result> failed_levels_;  // By their last steps, until the program has heard.
  std::optional<Read> missed_;                // What the last attempt has to wait for.
  Nodes sums_;
  size_t conditions_ = 0;
  std::vector<size_t> positions_;  // Among those, of each that the commit carries.
  size_t condition_bytes_ = 0;     // That it carries.
  Instant began_ = now_();
  bool is_running_ = true;
  bool has_claim_ = false;
  std::optional<size_t> checked_reads_;  // So many held just before the last wait for a lock.
  bool has_timed_out_ = false;           // In that wait.
  bool has_met_holder_ = false;          // A commit has found a name taken that it was to hold.
  bool may_have_applied_ = false;
};

}  // namespace larch
