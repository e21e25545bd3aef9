#include "sim/network.h"

#include <utility>

#include "sim/describe.h"
#include "sim/processes/process.h"

namespace larch::sim {
namespace {

// As in net::Network.
constexpr Duration kConnectTimeout = 1s;
constexpr Duration kDeadPeerTimeout = 10s;
constexpr Duration kLocalLatency = 20us;
constexpr Duration kResendTimeout = 200ms;
constexpr size_t kShapedPacketBytes = 3000;
constexpr size_t kSocketBuffer = 1024;  // Tiny, so that small runs see a backlog.

}  // namespace

void Network::listen(Process& process) { listeners_[process.name()] = &process; }

wire::ConnectionId Network::dial(Process& from, const std::string& address) {
  const wire::ConnectionId near{ends_.size() + 1};
  const bool local = from.role() == wire::Role::local;
  const wire::Multiplexer fresh(weather_.piece_bytes);
  ends_.push_back({.owner = &from,
                   .peer = near + 1,
                   .state = State::dialling,
                   .local = local,
                   .multiplexer = fresh,
                   .dialled = timeline_.now()});
  ends_.push_back({.owner = listeners_.at(address), .peer = near, .local = local, .multiplexer = fresh});
  emit(near, Kind::syn);
  from.after(kConnectTimeout, [this, near] {
    if (end(near).state == State::dialling) lose(near, "no answer");
  });
  return near;
}

void Network::send(wire::ConnectionId connection, const wire::Message& message) {
  if (!connection || end(connection).state != State::open) return;
  End& from = end(connection);
  if (timeline_.tracing()) {
    timeline_.trace("{} -> {} {}", from.owner->name(), end(from.peer).owner->name(), describe(message));
  }
  Random& random = timeline_.random();
  if (std::holds_alternative<wire::RaftFrame>(message) && random.one_in(weather_.mischief_odds)) {
    if (random.one_in(2)) {
      std::string late;
      wire::append_frame(late, message);
      timeline_.after(random.spread(1ms, 2s), [this, connection, late] {
        if (end(connection).state == State::open) emit(connection, Kind::data, late);
      });
    }
    if (random.one_in(2)) return;
  }
  if (from.outbox.empty()) from.owner->flush_later(connection);
  from.local ? wire::append_frame(from.outbox, message) : from.multiplexer.send(message, from.outbox);
}

void Network::flush(wire::ConnectionId connection) {
  End& from = end(connection);
  if (from.state != State::open) return;
  from.multiplexer.pump(from.owner->now(), from.outbox);
  if (from.outbox.empty()) return;
  timeline_.absorb(from.outbox);
  emit(connection, Kind::data, std::exchange(from.outbox, {}));
}

size_t Network::backlog(wire::ConnectionId connection) const {
  if (!connection || end(connection).state != State::open) return 0;
  const End& from = end(connection);
  const size_t beyond_socket = std::max(end(from.peer).inbound_bytes, kSocketBuffer) - kSocketBuffer;
  return (from.outbox.size() + from.multiplexer.waiting_bytes() + beyond_socket) * weather_.byte_weight;
}

bool Network::is_congested(wire::ConnectionId connection) const {
  return connection && end(connection).state == State::open && end(connection).multiplexer.is_congested();
}

const wire::Peer* Network::peer(wire::ConnectionId connection) const {
  return connection && end(connection).state == State::open ? &end(connection).other : nullptr;
}

Instant Network::last_progress(wire::ConnectionId connection) const {
  return connection && end(connection).state == State::open ? end(connection).multiplexer.last_progress()
                                                            : Instant{};
}

void Network::close(wire::ConnectionId connection) {
  if (!connection) return;
  End& closing = end(connection);
  closing.multiplexer.drain(closing.outbox);
  flush(connection);
  closing.state = State::closed;
  if (!std::exchange(closing.told_peer, true)) emit(connection, Kind::fin);
}

std::vector<wire::ConnectionId> Network::connections_of(const Process& process) const {
  std::vector<wire::ConnectionId> found;
  for (wire::ConnectionId id{1}; id.value <= ends_.size(); ++id) {
    if (end(id).owner == &process && end(id).state == State::open) found.push_back(id);
  }
  return found;
}

void Network::drop_connections(const Process& process, bool silently) {
  for (wire::ConnectionId id{1}; id.value <= ends_.size(); ++id) {
    End& dropped = end(id);
    if (dropped.owner != &process || dropped.state == State::closed || dropped.state == State::unborn)
      continue;
    dropped.state = State::closed;
    if (silently && !dropped.local) {
      timeline_.after(kDeadPeerTimeout, [this, peer = dropped.peer] { lose(peer, "timed out"); });
    } else {
      close(id);
    }
  }
}

void Network::emit(wire::ConnectionId from, Kind kind, std::string bytes) {
  const wire::ConnectionId to = end(from).peer;
  End& receiver = end(to);
  Random& random = timeline_.random();
  const Duration least = receiver.local ? kLocalLatency : weather_.latency;
  Time arrives = timeline_.now() + random.between(least, 2 * least);
  if (!receiver.local && random.one_in(weather_.delay_odds)) arrives += random.spread(1ms, 600ms);
  if (!distances_.empty()) arrives += distances_[end(from).owner->name()][receiver.owner->name()];
  const bool is_first = kind == Kind::data && !std::exchange(receiver.has_had_data, true);
  const auto shaped = shaped_.find({end(from).owner, receiver.owner});
  if (shaped == shaped_.end()) return queue_packet(to, {arrives, kind, std::move(bytes)});

  auto& [shape, busy_until] = shaped->second;
  if (is_first) arrives += shape.handshake;
  size_t sent = 0;
  do {
    std::string part = bytes.substr(sent, kShapedPacketBytes);
    sent += part.size();
    busy_until = std::max(busy_until, timeline_.now());
    if (shape.bits_per_second > 0) busy_until += Duration(8s) * part.size() / shape.bits_per_second;
    for (Duration wait = kResendTimeout; random.one_in(shape.loss_odds); wait *= 2) arrives += wait;
    queue_packet(to, {arrives + (busy_until - timeline_.now()) + shape.delay, kind, std::move(part)});
  } while (sent < bytes.size());
}

void Network::queue_packet(wire::ConnectionId to, Packet packet) {
  End& receiver = end(to);
  const Time arrives = packet.arrives;
  receiver.inbound_bytes += packet.bytes.size();
  receiver.inbound.push_back(std::move(packet));
  if (!std::exchange(receiver.pumping, true)) timeline_.at(arrives, [this, to] { pump(to); });
}

void Network::pump(wire::ConnectionId to) {
  End& receiver = end(to);
  if (!reaches(*end(receiver.peer).owner, *receiver.owner)) return park(to);
  while (!receiver.inbound.empty() && receiver.inbound.front().arrives <= timeline_.now()) {
    if (is_too_large(to)) return park(to);
    Packet packet = std::move(receiver.inbound.front());
    receiver.inbound.pop_front();
    receiver.inbound_bytes -= packet.bytes.size();
    arrive(to, std::move(packet));
  }
  receiver.pumping = !receiver.inbound.empty();
  if (receiver.pumping) timeline_.at(receiver.inbound.front().arrives, [this, to] { pump(to); });
}

bool Network::is_too_large(wire::ConnectionId to) const {
  const auto shaped = shaped_.find({end(end(to).peer).owner, end(to).owner});
  const size_t largest = shaped != shaped_.end() ? shaped->second.shape.largest_frame : 0;
  return largest != 0 && !end(to).inbound.empty() && end(to).inbound.front().bytes.size() > largest;
}

void Network::park(wire::ConnectionId to) {
  parked_.push_back(to);
  end(to).parked_since = timeline_.now();
  timeline_.after(kDeadPeerTimeout, [this, to] {
    if (end(to).parked_since > timeline_.now() - kDeadPeerTimeout) return;
    lose(to, "timed out");
    lose(end(to).peer, "timed out");
  });
}

// TCP tries again after a wait that grows with the outage.
void Network::unpark() {
  std::erase_if(parked_, [this](wire::ConnectionId to) {
    End& receiver = end(to);
    if (!reaches(*end(receiver.peer).owner, *receiver.owner) || is_too_large(to)) return false;
    const Duration outage = timeline_.now() - std::exchange(receiver.parked_since, Time::max());
    timeline_.after(timeline_.random().between(0s, outage / 2), [this, to] { pump(to); });
    return true;
  });
}

void Network::arrive(wire::ConnectionId to, Packet packet) {
  End& receiver = end(to);
  Process& process = *receiver.owner;
  if (receiver.state == State::closed || !process.running()) {
    receiver.state = State::closed;
    if (process.powered()) close(to);
    return;
  }
  if (packet.kind == Kind::syn) receiver.state = State::dialling;
  process.post([this, to, packet = std::move(packet)] {
    End& self = end(to);
    if (self.state == State::closed) return;
    if (packet.kind == Kind::data) return receive(to, packet.bytes);
    if (packet.kind == Kind::fin)
      return lose(to, self.state == State::dialling ? "Connection refused" : "closed by the peer");
    if (packet.kind == Kind::syn) emit(to, Kind::accepted);
    if (packet.kind == Kind::accepted) self.dial_trip = timeline_.now() - self.dialled;
    accept(to);
  });
}

void Network::accept(wire::ConnectionId connection) {
  End& self = end(connection);
  self.state = State::open;
  const Process& other = *end(self.peer).owner;
  self.other = {.role = self.local ? wire::Role::local : other.role(),
                .name = other.certificate(),
                .address = other.name()};
  self.owner->endpoint().on_open(self.owner->now(), connection, self.other.role);
}

void Network::receive(wire::ConnectionId connection, std::string_view bytes) {
  End& self = end(connection);
  Process& process = *self.owner;
  if (!self.partial_frame.empty()) bytes = self.partial_frame.append(bytes);
  while (self.state == State::open) {
    std::optional<wire::Message> message =
        self.local ? wire::take_frame(bytes) : self.multiplexer.take(process.now(), bytes, self.outbox);
    if (!message) break;
    process.deliver(connection, *std::move(message));
  }
  self.partial_frame = std::string(bytes);
  if (!self.outbox.empty() || self.multiplexer.waiting_bytes() > 0) process.flush_later(connection);
}

void Network::lose(wire::ConnectionId connection, const char* reason) {
  End& self = end(connection);
  if (self.state == State::unborn) self.state = State::closed;
  if (self.state == State::closed) return;
  self.owner->post([this, connection, reason] {
    End& lost = end(connection);
    if (std::exchange(lost.state, State::closed) == State::closed) return;
    close(connection);
    lost.owner->endpoint().on_close(lost.owner->now(), connection, reason);
  });
}

void Network::cut(const Process& from, const Process& to) { cuts_.insert({&from, &to}); }

void Network::mend(const Process& from, const Process& to) {
  cuts_.extract({&from, &to});
  unpark();
}

void Network::shape(const Process& from, const Process& to, const Shape& shape) {
  shaped_[{&from, &to}].shape = shape;
  unpark();
}

void Network::mend_all() {
  shaped_.clear();
  cuts_.clear();
  unpark();
}

void Network::reset_one() {
  std::vector<wire::ConnectionId> open;
  for (wire::ConnectionId id{1}; id.value <= ends_.size(); ++id) {
    if (end(id).state == State::open) open.push_back(id);
  }
  if (open.empty()) return;
  const wire::ConnectionId first = timeline_.random().one_of(open);
  const wire::ConnectionId second = end(first).peer;
  end(first).told_peer = true;
  lose(first, "reset");
  timeline_.after(timeline_.random().spread(100us, end(first).local ? 1ms : 2000ms),
                  [this, second] { lose(second, "reset"); });
}

}  // namespace larch::sim
