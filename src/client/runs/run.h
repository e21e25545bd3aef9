#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/async_client.h"
#include "client/runs/memo.h"
#include "client/transaction/transaction.h"

namespace larch {

// What a run needs of its session.
class RunSource {
 public:
  virtual ~RunSource() = default;
  // As AsyncSession::try_read. An answer with `provenance.is_guess` may be false.
  virtual std::optional<Result> try_read(const Read& read) = 0;
  // As Transaction::Database: it may wait, fail or throw.
  virtual Result read(const Read& read) = 0;
  virtual LogPoint restamp(const Provenance& provenance) = 0;  // As AsyncSession::restamp.
  virtual bool has_reached_floor() { return true; }            // See Transaction::stands_here.
  // Whether its cache has yet to hear of the last run's writes there, and a read that doesn't wait for that.
  virtual bool lacks_last_run(const Read& /*read*/) { return false; }
  virtual Result read_before_last_run(const Read& read) { return this->read(read); }
  virtual Key edge_of(const Query& /*query*/) { return {}; }  // As AsyncSession::edge_of.
  virtual bool shows_warnings() { return true; }              // As in SessionOptions.
  virtual Instant now() = 0;
  virtual Duration wall_clock() { return std::chrono::system_clock::now().time_since_epoch(); }
  // When this process last learnt the leader's time. With kNever, no commit can have a deadline.
  virtual Instant stamped_at() { return kNever; }
  virtual Duration quickest_trip() { return {}; }          // Of a ping, which waits behind no other work.
  virtual Duration computed() { return Duration::max(); }  // The processor's time in this try.
  virtual uint32_t grain() { return 0; }                   // The wire::Grain that this process was last told.
  virtual bool is_busy(const Key& /*counter*/) { return false; }  // By the last wire::BusyCounters.
  virtual void sleep(Duration /*span*/) {}
};

// A stretch of one session's calls that applies at one instant, for a program that can be rewound. Locks are
// assumed free and reads may be guessed, so the program must show nobody anything until the run has applied.
// Keep one for the session's life, since it learns what to guess. It sends nothing by itself, except for
// reads.
class Run {
 public:
  // What the caller must do after end(), and after each answer.
  struct Next {
    enum class Step : uint8_t {
      ask,    // Make `calls` back to back, and give the last one's result to on_answer().
      go_on,  // The run has applied. `result` is that of its last increment, which may have failed.
      // Rewind, and make the same calls again, with no begin(). `calls` has any claim, which may travel
      // during the rewind. Give its result to on_claimed() before any other call.
      try_again,
      // Nothing has applied. Rewind, and await each call up to where this try ended, so that an error is
      // raised in its place.
      await_calls,
      fail,  // The session has ended, or the outcome is unknown. Rewind, and raise `result`.
    };

    Step step = Step::go_on;
    std::vector<Call> calls;  // Unless the step says otherwise, send them and await nothing.
    Result result;            // After a lost try, `key` is the node or lock at fault, if that is known.
  };

  static constexpr int kMostTries = 4;

  explicit Run(RunSource& source);
  ~Run();

  // Between runs, for a read that this process's cache can't answer. It may wait. None: there is a guess, so
  // begin a run, and read it there.
  std::optional<Result> read_unless_guessed(const Read& read);
  // Of an increment that was awaited. The record with that number is probably new.
  void on_sum(const Key& counter, std::string_view sum);

  void begin();  // At the checkpoint. The session must have no write or lock call unanswered.
  bool is_open() const;
  int lost_tries() const;

  // As those of Transaction. After a failure, end the run before the program hears of it.
  Result read(const Read& read);
  std::optional<client::Memo::Answer> recall(const Read& read);  // In its place, if this try has asked that.
  Result write(Update update);  // An Increment reads its node, so give a busy counter's to end().
  Result merge(const Merge& merge);
  // Levels, for transactions inside the run. They undo only writes, so unlock what a rollback drops.
  size_t level() const;
  void begin_level();
  void commit_level();
  void roll_back(size_t level);

  // True: it is granted, with no warning and no fencing number. False: end the run, and then await this call
  // with its whole timeout, since an earlier try found it taken, or it is invalid, or the run has no room.
  // `is_hopeful`: only this run's own tries count.
  [[nodiscard]] bool lock(const Lock& lock, bool is_hopeful = false);
  // For such a call, until the next begin(). `brief`: an earlier try freed those names again. `crowded`: and
  // the lock table has them busy. So wait only for a berth, and then begin another run at that call.
  enum class Use : uint8_t { kept, brief, crowded };
  Use use_of(const Lock& lock) const;
  void on_berth(const Key& name);  // After that begin(). Others have theirs too, so it claims first.
  // Or, for such a call that doesn't wait, when all that the try has yet to apply is an open transaction's.
  // Execute this, which takes nothing, and pass on its result. With `busy`, the call has failed in the run.
  enum class Look : uint8_t { granted, busy, unclear };
  std::optional<Command> look_at(const Lock& lock);
  Look on_looked(const Lock& lock, const Result& result);
  // Also of locks from before the run. False: end the run, and then make the call.
  [[nodiscard]] bool unlock(const Unlock& unlock);
  [[nodiscard]] bool unlock_all();

  // For a reading of the wall clock that follows a write, a lock call or a guess, and that shows only whole
  // ticks. True: the run will apply within this tick or not at all. It may first sleep through the tick's
  // last moments. False: end the run before the reading.
  // `holds_up_others`: it really has such a lock already, so one late try is enough.
  [[nodiscard]] bool take_reading(Duration tick, bool holds_up_others = false);

  // Whether anything that the program has been told may be false.
  bool has_assumed() const;
  void on_early_read();  // An answer may be older than the program's last input, which excuses one lost try.
  bool has_only_read() const;
  bool stands_here();              // Whether end() would now need no commit.
  bool is_ahead_of_facts() const;  // Whether any of that may have yet to become true.
  // From then on, end it at the first place where it may be cut: it is full, or holds others up. Any call
  // may move this.
  Instant due() const;
  void excuse(Duration idle);  // The process has had no processor for so long.
  void fall_due();             // Before an end() at a deadline of the caller's own.

  // At level 0. `last` applies after all the rest, reads nothing, and so meets no conflict.
  Next end(std::optional<Increment> last = {});
  Next on_answer(Result answer);
  void on_claimed(const Result& answer);
  // For a rewind of the caller's own: forgets this try's calls, and keeps its claim. It is no lost try.
  void start_over();
  // Ends it with nothing applied. Send the calls, and await nothing.
  std::vector<Call> abandon();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace larch
