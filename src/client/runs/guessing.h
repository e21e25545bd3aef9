#pragma once

#include <map>
#include <set>
#include <utility>

#include "client/runs/doubts.h"
#include "client/runs/new_records.h"
#include "client/runs/run.h"

namespace larch::client {

// Answers what a run asks of the database: from the cache, by a guess, or by waiting. It learns which guesses
// to distrust. Only speed depends on its choices.
class Guessing {
 public:
  Guessing(RunSource& source, Transaction& transaction) : source_(source), transaction_(transaction) {}

  // If that is allowed, it fails as `retry` if the agent has begun to fetch the answer.
  Result answer(const Read& read, int lost_tries);
  void allow_putting_off(bool allowed) { can_be_put_off_ = allowed; }
  std::optional<Result> answer_outside_run(const Read& read);
  // After each call of the transaction, which can't be changed inside one.
  void hide_empty_subtrees();
  const Key& doubted() const { return doubted_; }  // The first node whose guess is probably wrong, if any.

  Duration take_time_waited() { return std::exchange(waited_, {}); }

  void begin_try();
  void on_lost(const Key& culprit, bool has_changed);  // Before the transaction restarts.
  // Where the next try will look for a free record, if no header tells those who add there apart.
  std::optional<Span> tail_to_claim() const;
  void on_claimed();  // After it has its claim's answers.
  void on_applied(bool only_read, int lost_tries);
  NewRecords& new_records() { return new_records_; }

 private:
  bool will_commit() const { return transaction_.has_writes() || !transaction_.reads().locks().empty(); }
  bool has_room_for_guess() const;
  bool is_too_new(const Read& read, const Result& answer) const;
  void doubt_if_changing(const Read& read, Result& answer);
  std::optional<Result> answer_from_last_run(const Read& read);
  Result answer_miss(const Read& read, int lost_tries);
  std::optional<Result> answer_if_new(const Read& read, const NewRecords::Candidate& candidate,
                                      int lost_tries);
  std::optional<Result> answer_if_probe(const Read& read);
  Result ask_agent(const Read& read, int lost_tries);
  void on_mistake(const Read& question);

  RunSource& source_;
  Transaction& transaction_;
  NewRecords new_records_;
  Transaction::Snapshot last_writes_;
  Doubts changing_;         // Questions whose guesses have been wrong.
  Doubts fruitless_;        // Those that began a run which would have been quicker as plain reads.
  int fruitless_runs_ = 0;  // In a row.
  std::string first_question_;
  // The changing nodes that turns went on to read, by the node that had cost the try before. A stale try may
  // take a short cut past them.
  std::map<Key, std::set<Key>> read_later_;
  Key culprit_;
  Key last_record_;  // Of the file that this try will probe.
  std::vector<Condition> lost_guesses_;
  std::vector<Key> last_assumed_empty_;
  std::vector<Key> assumed_empty_;  // By this try.
  size_t hidden_ = 0;               // Of those.
  Duration waited_{};
  size_t probes_ = 0;
  size_t guessed_bytes_ = 0;
  size_t most_guesses_ = 0;  // In one try of this run.
  Key doubted_;
  std::string blamed_;  // The question whose mistake has been counted for this try.
  bool can_be_put_off_ = false;
};

}  // namespace larch::client
