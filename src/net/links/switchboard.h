#pragma once

#include <memory>
#include <unordered_map>
#include <vector>

#include "net/links/carrier.h"

namespace larch::net {

// The loop's side of all Links. It shares them among Carriers, delivers what those bring, and sends them away
// to their own threads while the loop has much to do.
class Switchboard {
 public:
  // Hears nothing from a link that it has closed.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void received(Instant now, wire::ConnectionId id, const Peer& peer, wire::Message&& message) = 0;
    virtual void lost(wire::ConnectionId id, const Peer& peer, const Carrier::Failure& failure) = 0;
  };

  struct Post;
  // All that the loop knows of one link. It changes only between calls of the Endpoint, or by send().
  struct Line {
    size_t backlog() const { return untold() + gauges.waiting + gauges.ready; }
    bool is_congested() const { return untold() + gauges.waiting > gauges.congested_above; }
    size_t untold() const { return given - gauges.accepted; }

    Post* post = nullptr;
    uint64_t given = 0;  // Bytes.
    uint64_t last_turn = 0;
    Carrier::Gauges gauges;
    Peer peer;
    std::optional<Duration> dial_trip;
  };

  Switchboard(Loop& loop, const NetworkOptions& options, Owner& owner);
  ~Switchboard();

  void add(wire::ConnectionId id, Peer peer, std::optional<Duration> dial_trip, std::unique_ptr<Link> link);
  Line* find(wire::ConnectionId id);
  std::vector<wire::ConnectionId> all() const;
  void send(wire::ConnectionId id, Line& line, const wire::Message& message);
  void send(wire::ConnectionId id, Line& line, wire::Message&& message);
  // False if it doesn't know the link.
  bool close(wire::ConnectionId id);
  // Closes it, and tells the owner.
  void fail(wire::ConnectionId id, const Carrier::Failure& failure);

  // As for a Loop::Poller. poll() says whether it delivered anything.
  bool poll(Instant now);
  void flush();
  bool look();
  bool has_news() const;

  double strain() const { return strain_; }

 private:
  template <class Message>
  void queue(wire::ConnectionId id, Line& line, Message&& message);
  void watch(const std::shared_ptr<Post>& post);
  void take_readings(Post& post);
  bool deliver(Post& post);
  void deliver(Instant now, Carrier::Event& event);
  void judge_load(Instant now);
  void set_away(bool is_away);

  Loop& loop_;
  const NetworkOptions& options_;
  Owner& owner_;
  std::vector<std::shared_ptr<Post>> posts_;  // Those for servers come first.
  size_t posts_for_servers_ = 0;
  std::unordered_map<wire::ConnectionId, Line> lines_;
  std::vector<wire::ConnectionId> overflowed_;
  uint64_t turn_ = 1;
  size_t lines_in_turn_ = 0;

  bool is_away_ = false;
  Instant polled_at_;
  Instant period_start_;
  Duration work_before_period_{};
  double strain_ = 0;
};

}  // namespace larch::net
