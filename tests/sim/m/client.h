#pragma once

#include "client/client.h"

namespace larch::sim {
class Caller;
struct SimulatedEngine;
}  // namespace larch::sim

// The compiler reads this ahead of the M library's files, where these names then hide those of `larch`. So
// the library has the simulator's clock, and the shipped client core without the blocking client's threads.
namespace larch::gtm {

struct BootClock {
  static Instant now();
};

class Ticket {
 public:
  std::optional<Result> take(Duration patience);
  bool notifies() const;
  void notify_on_loop(std::function<void()> task);
  uint64_t call() const;

 private:
  friend class Session;
  struct State;
  std::shared_ptr<sim::Caller> caller_;
  std::shared_ptr<State> state_;
};

struct Walk {
  Ticket start_next_page();  // Only call-outs walk.
};

// All that it sends and hears goes into the History.
class Session {
 public:
  explicit Session(std::shared_ptr<sim::Caller> caller) : caller_(std::move(caller)) {}

  std::optional<Result> try_read(const Read& read);
  std::optional<Result> try_read(const Read& read, const client::Floor& floor);
  Ticket start(Read read, const client::Floor& floor) { return enqueue(std::move(read), false, floor); }
  client::Progress progress() const;
  void set_following(bool follows);
  void ask_for_news(const client::Floor& floor);
  std::optional<Result> try_execute(Command& command);
  Ticket start(larch::Call call) { return enqueue(std::move(call), /*stands_alone=*/false); }
  Ticket give_back(Unlock unlock) { return enqueue(Command(std::move(unlock)), /*stands_alone=*/true); }
  void cancel_lock();
  void cancel_lock(uint64_t call);
  void keep_turn_until(Instant end);
  LogPoint restamp(const Provenance& provenance);
  SessionState state() const;
  bool holds_all(const std::vector<Key>& names) const;

  Duration quickest_trip() const;
  Instant stamped_at() const;
  Instant sure_until() const;
  Duration in_recalls() const;
  uint32_t grain() const;
  bool is_busy(const Key& counter) const;
  bool is_limited() const;
  bool foresees_refusal(const Command& command) const;
  bool foresees_refusal(const Read& read) const;
  Key edge_of(const Query& query) const;

  void count(wire::RunCount count);
  void hurry_counts() {}
  static bool wants_routine() { return false; }
  void set_routine(std::string_view /*name*/) {}

 private:
  Ticket enqueue(larch::Call call, bool stands_alone, std::optional<client::Floor> floor = {});

  std::shared_ptr<sim::Caller> caller_;
};

class Client {
 public:
  explicit Client(const ClientOptions& /*options*/) {}
  Session start_session(SessionOptions options);
};

}  // namespace larch::gtm
