#pragma once

#include <atomic>

#include "client/client.h"

namespace larch::gtm {

// How old this process's reads may be. While it *follows*, it takes no lease, and keeps this invariant: a
// read that the program can show to anybody is as of a position that was fresh after its last input, and that
// is no earlier than any reply or answer that it has had. docs/internals/news.md says why that is enough.
class Floor {
 public:
  // Whatever the program has just learnt from outside, or is about to. These may be in a signal handler.
  void on_input() { has_input_.store(true, std::memory_order_relaxed); }
  void on_second(int64_t shown);  // A reading of the clock that shows no more than that.

  void want_to_follow(Session& session, bool wants);
  // Then call renew() before any read or call.
  bool has_input() const { return has_input_.load(std::memory_order_relaxed); }
  bool is_due(Instant now) const { return has_input() || now >= floor_.until; }
  enum class Follow : uint8_t { no, unless_polling, yes };  // Only if every input will be told.
  void renew(Session& session, Follow follow);

  uint64_t inputs() const { return inputs_; }  // The renewals that have found one.
  bool follows() const { return follows_; }
  const client::Floor& whole() const { return floor_; }
  // For a read that will be checked. It is only as high as the read needs, to have a chance.
  client::Floor early(const Read& read) const;
  client::Floor before_own_writes() const;
  bool lacks_own_write(const Read& read) const;  // Whether the news of one that it may meet could be due.
  // Whether the *next* read could be older than the whole floor allows, if it were early.
  bool would_read_early(const Session& session) {
    return follows_ && !is_reached_ && !look(session.progress());
  }
  // Whether the agent has the news up to the whole floor. Only then does a copy that holds vouch for a read.
  bool is_reached(const Session& session) { return !would_read_early(session) && (!follows_ || is_reached_); }
  void ask_early(Session& session);  // So that the news travels while the run computes.

  void on_answer(Result& answer);
  void on_turn(Result& claimed);
  // `written`: all that the request could have changed, if it has applied and waited for nobody.
  void on_reply(const Result& reply, std::optional<std::vector<Span>> written = {});
  void on_fresh_reply(const Result& reply,
                      Instant sent);  // Next, if its request left after the last renewal.

  // Leased and unleased copies are of different instants, so a transaction that has both must be checked.
  void begin_instant() { is_mixed_ = false; }
  bool vouches_for(const CopyId& copy) const { return !copy.follows || !is_mixed_; }

 private:
  struct Wish {
    uint64_t number = 0;
    Instant made;
  };

  bool look(const client::Progress& progress);
  bool is_polling(Instant now, bool has_input);
  void start_afresh(const client::Progress& progress, Instant now);
  void raise(LogPoint point);

  std::atomic<bool> has_input_ = true;
  std::atomic<int64_t> second_ = 0;  // It had begun before the floor was last made fresh.
  uint64_t inputs_ = 0;
  bool wants_to_follow_ = false;
  bool follows_ = false;
  bool is_mixed_ = false;

  client::Floor floor_;
  LogPoint early_point_;  // Early reads wait for this.
  // A reply from escrow comes before the news of its write. Only early reads that it touches wait for that.
  LogPoint own_point_;
  std::vector<Span> own_writes_;
  bool is_reached_ = false;

  // Without input, news is asked for in the background, so that a loop sees others' writes.
  Wish wish_;
  Instant trusted_until_;

  bool has_asked_ = false;
  bool expects_commit_ = false;  // A reply made the floor fresh after the input before the last.
  bool had_reply_ = false;       // Since the last.
  Instant debt_until_;
  bool is_poller_ = false;
};

}  // namespace larch::gtm
