#pragma once

#include <map>

#include "client/async_client.h"
#include "client/reads/one_instant.h"
#include "client/transaction/transaction.h"

namespace larch::client {

// Invariant: no answer reaches a block's program unless it was true at one instant with all the earlier ones
// of its try. That takes no trip for a first read, for copies that the process had before the try, or while
// the earlier answers' copies hold.
class BlockInstant {
 public:
  BlockInstant(AsyncSession& session, Transaction& transaction)
      : session_(session), transaction_(transaction) {
    begin_try();
  }

  void begin_try();
  void on_turn(const Result& claimed) {
    if (claimed.ok()) instant_.on_turn(claimed.provenance.as_of);
  }
  void on_answer(const Read& read, const Result& answer);  // Each that the session gave.
  void before_lone_read();                                 // One that is sent with no other call unanswered.

  void before_walk_goes_on(uint64_t walk);  // In its last page. It throws if that tears the try.

  // Ok or a conflict, if it can tell without asking the cluster.
  std::optional<Result> verdict();
  // Only in the callback of a read or a turn, whose place it keeps.
  void check(Callback done);
  bool is_torn() const { return is_torn_; }  // Then the try is lost.

 private:
  static Result torn();
  bool holds_now();
  void check_news(Callback done);
  void check_all(Callback done);
  void send(Commit check, Callback done);
  void on_all_held();

  AsyncSession& session_;
  Transaction& transaction_;
  OneInstant instant_;
  std::optional<size_t> before_lone_read_;  // How many answers the try then had.
  // Answers to later calls of a pipeline that are known to be of the instant. Both are encoded.
  std::map<std::string, std::string> checked_ahead_;
  uint64_t steps_of_walks_ = 0;
  bool is_torn_ = false;
};

}  // namespace larch::client
