#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <thread>
#include <unordered_map>
#include <variant>
#include <vector>

#include "base/threads/handoff.h"
#include "base/threads/mutex.h"
#include "net/links/link.h"

namespace larch::net {

// Works some of a Network's Links. While it is at home the loop's thread does that, and no hand-over costs
// time. While it is away a thread of its own does. Either way everything passes through the same queues, so a
// change of place can't disturb the order. All calls are for the loop's thread.
class Carrier {
 public:
  struct Failure {
    std::string reason;
    bool is_of_tls = false;
  };
  struct Event {
    wire::ConnectionId link;
    uint64_t weight_so_far = 0;  // Of all events up to this one.
    std::variant<wire::Message, Failure> what;
  };
  // What a link has still to send, of the first `accepted` bytes that it was given.
  struct Gauges {
    uint64_t accepted = 0;
    size_t ready = 0;
    size_t waiting = 0;
    size_t congested_above = wire::Multiplexer::kLeastCongestion;
    Instant last_progress;
  };
  struct Reading {
    wire::ConnectionId link;
    Gauges gauges;
  };

  // Without a name it has no thread, and stays at home. Throws std::system_error.
  Carrier(Loop& loop, const std::string& thread_name, Duration spin);
  // Closes every link, after what it was told to send.
  ~Carrier();

  // These three take effect at the next flush.
  void adopt(wire::ConnectionId id, std::unique_ptr<Link> link) { orders_.add(id, 0U, std::move(link)); }
  template <class Message>
  void send(wire::ConnectionId id, Message&& message, size_t bytes) {
    orders_.add(id, bytes, std::forward<Message>(message));
  }
  void close(wire::ConnectionId id) { orders_.add(id, 0U, Close{}); }
  // With `wants_help`, its thread does the work even at home.
  void flush(bool wants_help = false);

  // Readable while a socket needs a visit.
  int descriptor() const { return sockets_.get(); }
  void visit_sockets();

  bool has_news() const { return events_.has_any() || readings_.has_any(); }
  template <class Use>
  size_t take_events(size_t most, const Use& use) {
    uint64_t weight = 0;
    const size_t count = events_.take(most, [&](Event& event) {
      weight = event.weight_so_far;
      use(event);
    });
    if (count > 0) on_events_taken(weight);
    return count;
  }
  template <class Use>
  size_t take_readings(const Use& use) {
    return readings_.take(SIZE_MAX, use);
  }

  void set_away(bool is_away);
  // How long its thread has worked, in all.
  Duration time_worked() const { return time_worked_.load(std::memory_order_relaxed); }

 private:
  static constexpr size_t kSocketsInRound = 64;

  struct Close {};
  struct Order {
    wire::ConnectionId link;
    size_t bytes = 0;
    std::variant<wire::Message, std::unique_ptr<Link>, Close> what;
  };
  struct Carried {
    std::unique_ptr<Link> link;
    uint64_t accepted = 0;
    bool is_touched = false;
    bool watches_room = false;
    Gauges told;
  };

  void on_events_taken(uint64_t weight_so_far);
  void ring();

  void run(Duration spin);
  void sleep();
  // Returns whether there was anything to do.
  bool work(bool reads, bool on_own_thread);
  void carry_out(Order& order) ABSL_EXCLUSIVE_LOCKS_REQUIRED(working_);
  bool may_read(Instant now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(working_);
  bool read_sockets(Instant now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(working_);
  void write_touched(bool tells_all) ABSL_EXCLUSIVE_LOCKS_REQUIRED(working_);
  void tell_gauges(wire::ConnectionId id, Carried& carried, bool tells_all)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(working_);
  // An exception ends the link.
  template <class Step>
  void with_link(wire::ConnectionId id, const Step& step) ABSL_EXCLUSIVE_LOCKS_REQUIRED(working_);
  template <class Step>
  void touch(wire::ConnectionId id, const Step& step) ABSL_EXCLUSIVE_LOCKS_REQUIRED(working_);
  Link::Deliver delivery_from(wire::ConnectionId id);
  void watch(int operation, wire::ConnectionId id, const Carried& carried) const;
  void drop(wire::ConnectionId id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(working_);

  Loop& loop_;
  const Descriptor sockets_;  // An epoll.
  Descriptor bell_;

  // The holder of `working_` has the far end of each.
  Handoff<Order> orders_;
  Handoff<Event> events_;
  Handoff<Reading> readings_;

  alignas(kCacheLineBytes) Mutex working_;
  std::unordered_map<wire::ConnectionId, Carried> links_ ABSL_GUARDED_BY(working_);
  std::vector<wire::ConnectionId> touched_ ABSL_GUARDED_BY(working_);
  std::array<epoll_event, kSocketsInRound> round_ ABSL_GUARDED_BY(working_){};
  std::span<const epoll_event> unvisited_ ABSL_GUARDED_BY(working_);  // The rest of `round_`.
  std::unique_ptr<char[]> read_space_ ABSL_GUARDED_BY(working_);      // NOLINT(*-avoid-c-arrays)
  uint64_t weight_given_ ABSL_GUARDED_BY(working_) = 0;
  uint64_t weight_seen_taken_ ABSL_GUARDED_BY(working_) = 0;
  Instant taken_at_ ABSL_GUARDED_BY(working_);  // Or when there was last nothing to take.
  std::atomic<Duration> time_worked_{};

  alignas(kCacheLineBytes) std::atomic<uint64_t> weight_taken_ = 0;
  std::atomic<bool> is_away_ = false;
  std::atomic<bool> is_asleep_ = false;
  std::atomic<bool> awaits_loop_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace larch::net
