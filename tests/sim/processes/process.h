#pragma once

#include <deque>
#include <string>
#include <vector>

#include "sim/network.h"

namespace larch::sim {

// A running program: an event loop, a drifting clock, and the ways in which both can fail.
class Process : public wire::Transport {
 public:
  Process(Timeline& timeline, Network& network, std::string name, wire::Role role);

  const std::string& name() const { return name_; }  // Also its address.
  wire::Role role() const { return role_; }
  virtual std::string certificate() const { return name_; }  // The name in it.
  bool running() const { return running_; }
  bool powered() const { return powered_; }
  bool paused() const { return paused_; }

  void start();
  void kill();
  void cut_power();
  void pause();
  void resume();
  // It takes this long over each message from an agent, one after another. Others' don't wait behind those.
  void set_cost_of_message(Duration cost) { cost_of_message_ = cost; }
  void deliver(wire::ConnectionId connection, wire::Message&& message);

  Instant now() const;
  Time time_of(Instant instant) const;

  // Each runs the task on the loop, later if it is paused, and never after it has died. A poll follows.
  void post(const Task& task);
  void after(Duration delay, Task task);
  void request_poll();

  virtual wire::Endpoint& endpoint() = 0;
  wire::ConnectionId dial(const std::string& address) override { return network_.dial(*this, address); }
  void send(wire::ConnectionId connection, const wire::Message& message) override;
  size_t backlog(wire::ConnectionId connection) const override { return network_.backlog(connection); }
  bool is_congested(wire::ConnectionId connection) const override {
    return network_.is_congested(connection);
  }
  const wire::Peer* peer(wire::ConnectionId connection) const override { return network_.peer(connection); }
  std::optional<Duration> dial_trip(wire::ConnectionId connection) const override {
    return network_.dial_trip(connection);
  }
  Instant last_progress(wire::ConnectionId connection) const override {
    return network_.last_progress(connection);
  }
  void close(wire::ConnectionId connection) override { network_.close(connection); }
  void flush_later(wire::ConnectionId connection) { unflushed_.push_back(connection); }

 protected:
  Timeline& timeline() const { return timeline_; }
  Random& random() const { return timeline_.random(); }
  Network& network() const { return network_; }
  void set_clock();
  void share_clock_with(const Process& neighbour);

 private:
  virtual void on_start() = 0;
  virtual void on_death() = 0;
  virtual void on_power_loss() {}
  virtual void after_event() {}

  void die(bool silently);
  void read_next();
  void poll_at(Time when);
  void poll();

  Timeline& timeline_;
  Network& network_;
  const std::string name_;
  const wire::Role role_;
  bool powered_ = true;
  bool running_ = false;
  bool paused_ = false;
  uint64_t life_ = 0;
  Duration clock_offset_{};
  int64_t drift_per_million_ = 0;
  std::deque<Task> inbox_;
  Duration cost_of_message_{};
  std::deque<std::pair<wire::ConnectionId, wire::Message>> unread_;
  Time next_poll_ = Time::max();
  Time next_timer_ = Time::max();
  Time wanted_wake_ = Time::max();
  std::vector<wire::ConnectionId> unflushed_;
};

}  // namespace larch::sim
