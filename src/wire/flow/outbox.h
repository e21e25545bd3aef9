#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <set>
#include <vector>

#include "wire/transport.h"

namespace larch::wire {

// How long a message may wait to share a packet.
enum class Patience {
  none,
  unawaited,  // No caller waits for it, but more for that peer is likely soon.
  spread,     // One of hundreds that are sent together, which would hold up all else.
  renewal,
  notice,  // It matters only once the peer sends.
};

// The one place where messages wait to save packets. Without a budget few do. With one, a message waits
// as long as its patience allows, and whatever leaves takes along all that is held for its connection, so
// the order is kept. Once agents have had the whole budget, they wait in line. Messages to servers stand
// outside that, so that neither kind can starve the other.
class Outbox final : public Transport {
 public:
  // Packets a second, or zero. All that leaves for one connection between two polls counts as one.
  explicit Outbox(Transport& network, uint32_t budget = 0) : network_(network), budget_(budget) {}

  void set_budget(uint32_t budget) { budget_ = budget; }
  uint32_t budget() const { return budget_; }
  uint64_t packets() const { return packets_; }  // Counted only under a budget.

  void send(ConnectionId connection, const Message& message) override;
  void give(ConnectionId connection, Message&& message) override {
    send({}, connection, std::move(message), Patience::none);
  }
  void send(Instant now, ConnectionId connection, Message&& message, Patience patience);
  void send_by(Instant due, ConnectionId connection, const Message& message);  // Even without a budget.
  // One of a steady stream to a server, which leaves in that server's next turn.
  void send_in_batch(ConnectionId connection, const Message& message);
  // Last in each turn.
  Instant poll(Instant now);

  ConnectionId dial(const std::string& address) override { return network_.dial(address); }
  size_t backlog(ConnectionId connection) const override;
  bool is_congested(ConnectionId connection) const override { return network_.is_congested(connection); }
  const Peer* peer(ConnectionId connection) const override { return network_.peer(connection); }
  std::optional<Duration> dial_trip(ConnectionId connection) const override {
    return network_.dial_trip(connection);
  }
  Instant last_progress(ConnectionId connection) const override { return network_.last_progress(connection); }
  void close(ConnectionId connection) override;
  double strain() const override { return network_.strain(); }

 private:
  struct Box {
    std::vector<Message> held;
    size_t bytes = 0;
    Instant due = kNever;  // Its place in `alarms_`, if it has one.
    bool is_in_line = false;
    bool is_open = false;  // A packet leaves in this turn, so nothing need wait.
  };

  Instant deadline(Instant now, Patience patience);
  bool is_rationed(ConnectionId connection) const;
  bool must_queue(ConnectionId connection) const;
  void hold(ConnectionId connection, Box& box, const Message& message);
  void join_line(ConnectionId connection, Box& box);
  void open(ConnectionId connection, Box& box);
  Instant send_batches(Instant now);

  Transport& network_;
  uint32_t budget_;
  absl::flat_hash_map<ConnectionId, Box> boxes_;  // Those that hold something or are open.
  std::set<std::pair<Instant, ConnectionId>> alarms_;
  std::deque<ConnectionId> line_;
  std::vector<ConnectionId> opened_;
  std::vector<ConnectionId> batches_;  // The servers that await a turn, in order.
  Instant next_batch_;
  Instant last_spread_;
  double credit_ = 0;  // Packets.
  Instant credited_at_;
  uint64_t packets_ = 0;
};

}  // namespace larch::wire
