#pragma once

#include "client/transaction/block.h"
#include "sim/actors/block_session.h"

namespace larch::sim {

// Runs a program's tries in the shipped Block, and holds them against a model of levels and lock counts. The
// History checks that a try which commits read and wrote as its program would have, alone, at that place.
// It must last until the session has answered all that it sent.
class BlockUser {
 public:
  struct Step {
    std::variant<Read, Command, BlockStep> call;
    bool is_awaited = true;  // If not, the next is made at once.
    std::optional<Result> result;
    std::vector<size_t> locks_ahead;  // That were unanswered when it was made.
  };
  struct Program {
    std::vector<Step> steps;     // The last ends the block.
    std::optional<Lock> behind;  // A call of the session's own, which doesn't wait for that.
  };

  BlockUser(Timeline& timeline, Caller& caller, Program program);
  void run(Task then);

 private:
  using Counts = std::map<std::pair<Key, LockMode>, size_t>;

  void begin_try();
  void go_on();
  void make(size_t position);
  void on_answer(size_t position, Result result);
  void end_try();
  std::vector<const Step*> standing() const;  // Those answered, and not undone with a level.
  std::vector<Observation> reads_before_writes() const;
  Attempt attempt_of(const Commit& commit);
  Counts counts_with(const std::vector<const Step*>& steps, bool unlocks) const;
  void expect(const Counts& counts, const char* when);
  void check_commit();

  Timeline& timeline_;
  Caller& caller_;
  const Program program_;
  BlockSession session_;
  const std::shared_ptr<Block> block_ =
      std::make_shared<Block>(session_, [this] { return Instant() + (timeline_.now() - Time()); });
  Task then_;
  size_t tries_ = 0;
  bool has_met_outage_ = false;

  // Of this try.
  std::deque<Step> made_;
  History::Start start_;
  Counts before_;
  size_t unanswered_ = 0;
  bool is_making_ = false;
  bool has_sent_check_ = false;
  bool has_sent_writes_ = false;
};

}  // namespace larch::sim
