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

  // Then call renew() before any read or call.
  bool has_input() const { return has_input_.load(std::memory_order_relaxed); }
  bool is_due(Instant now) const { return has_input() || now >= floor_.until; }
  // `can_follow`: every input will be told, and a wait for news can be hidden in a run.
  void renew(Session& session, bool can_follow);

  bool follows() const { return follows_; }
  const client::Floor& whole() const { return floor_; }
  // For a read that will be checked. It sees the process's own writes, without which it would surely fail.
  client::Floor early() const;
  // Whether an early read could be older than the whole floor allows.
  bool is_behind(const Session& session) { return follows_ && !is_reached_ && !look(session.progress()); }
  void ask_early(Session& session);  // So that the news travels while the run computes.

  void on_answer(Result& answer);
  void on_reply(const Result& reply);
  // To a request that left after the last renewal, or to a read that waited for the whole floor.
  void on_fresh_reply(const Result& reply);
  void on_wait_for_news();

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
  bool wants_to_follow_ = false;
  bool follows_ = false;
  bool is_mixed_ = false;

  client::Floor floor_;
  LogPoint own_point_;  // Of the last reply.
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
