#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sim/timeline.h"
#include "wire/flow/multiplexer.h"
#include "wire/transport.h"

namespace larch::sim {

class Process;

struct Weather {
  Duration latency = 500us;  // One way; each packet takes once to twice this.
  size_t byte_weight = 1;    // What a byte counts for in a backlog, so that small messages reach real limits.
  size_t piece_bytes = wire::Multiplexer::kPieceBytes;
  // Odds, as one in so many. Zero means never.
  uint64_t delay_odds = 0;     // That a packet, and so all behind it, is held up.
  uint64_t mischief_odds = 0;  // That a Raft message is lost, repeated or overtaken.
};

// What makes one direction of one link worse than the weather does. Its queue has no end.
struct Shape {
  uint64_t bits_per_second = 0;  // Zero is no limit.
  Duration delay{};
  Duration handshake{};      // Added for a connection's first bytes, as TLS would.
  uint64_t loss_odds = 0;    // One packet in so many is lost, and TCP sends it again after a timeout.
  size_t largest_frame = 0;  // Nothing larger passes, nor anything behind it. Zero is no limit.
};

// TCP between processes. A cut link holds its packets until it is mended or the connection times out.
class Network {
 public:
  explicit Network(Timeline& timeline) : timeline_(timeline) {}

  // New connections to its name reach this process. Old ones stay where they are.
  void listen(Process& process);
  Process& listener(const std::string& address) const { return *listeners_.at(address); }
  // One way, and for good: it comes on top of any shape.
  void set_distance(const std::string& from, const std::string& to, Duration delay) {
    distances_[from][to] = delay;
  }
  void set_weather(const Weather& weather) { weather_ = weather; }

  wire::ConnectionId dial(Process& from, const std::string& address);
  std::optional<Duration> dial_trip(wire::ConnectionId connection) const { return end(connection).dial_trip; }
  void send(wire::ConnectionId connection, const wire::Message& message);
  void flush(wire::ConnectionId connection);
  size_t backlog(wire::ConnectionId connection) const;
  bool is_congested(wire::ConnectionId connection) const;
  const wire::Peer* peer(wire::ConnectionId connection) const;
  Instant last_progress(wire::ConnectionId connection) const;
  void close(wire::ConnectionId connection);
  std::vector<wire::ConnectionId> connections_of(const Process& process) const;  // The open ones.
  // The process has died. With its machine, it can't tell its peers.
  void drop_connections(const Process& process, bool silently);

  // One way. Cuts add up, and each is mended on its own.
  void cut(const Process& from, const Process& to);
  void mend(const Process& from, const Process& to);
  void mend_all();
  bool reaches(const Process& from, const Process& to) const { return !cuts_.contains({&from, &to}); }
  // One way. It replaces the last, and mend_all() ends it.
  void shape(const Process& from, const Process& to, const Shape& shape);
  // Resets some connection, losing what is in flight. Each side learns of it in its own time.
  void reset_one();

 private:
  enum class Kind { syn, accepted, data, fin };
  struct Packet {
    Time arrives;
    Kind kind = Kind::data;
    std::string bytes;
  };
  enum class State { unborn, dialling, open, closed };
  struct End {
    Process* owner = nullptr;
    wire::ConnectionId peer;
    State state = State::unborn;
    bool local = false;
    bool told_peer = false;  // Of its closing.
    wire::Peer other;        // From opening.
    wire::Multiplexer multiplexer;
    Time dialled;
    std::optional<Duration> dial_trip;
    std::string outbox;
    std::string partial_frame;
    std::deque<Packet> inbound;
    size_t inbound_bytes = 0;
    bool has_had_data = false;
    bool pumping = false;  // A delivery is scheduled, or waits for a mend.
    Time parked_since = Time::max();
  };

  struct ShapedLink {
    Shape shape;
    Time busy_until;
  };

  End& end(wire::ConnectionId connection) { return ends_[connection.value - 1]; }
  const End& end(wire::ConnectionId connection) const { return ends_[connection.value - 1]; }
  void emit(wire::ConnectionId from, Kind kind, std::string bytes = {});
  void queue_packet(wire::ConnectionId to, Packet packet);
  void pump(wire::ConnectionId to);
  bool is_too_large(wire::ConnectionId to) const;
  void park(wire::ConnectionId to);
  void unpark();
  void arrive(wire::ConnectionId to, Packet packet);
  void accept(wire::ConnectionId connection);
  void receive(wire::ConnectionId connection, std::string_view bytes);
  void lose(wire::ConnectionId connection, const char* reason);

  Timeline& timeline_;
  Weather weather_;
  std::map<std::string, Process*> listeners_;
  std::map<std::string, std::map<std::string, Duration>> distances_;
  std::deque<End> ends_;
  std::multiset<std::pair<const Process*, const Process*>>
      cuts_;  // Only looked up, so its order is no matter.
  std::map<std::pair<const Process*, const Process*>, ShapedLink> shaped_;  // Likewise.
  std::vector<wire::ConnectionId> parked_;
};

}  // namespace larch::sim
