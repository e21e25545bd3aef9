#include "net/network.h"

#include <unordered_map>

#include <deque>
#include <set>
#include <vector>

#include "base/check.h"
#include "base/log.h"
#include "base/threads/workers.h"
#include "net/connection.h"

namespace larch::net {
namespace {

// Handshakes are slow, and all of a cluster's agents may arrive at once.
constexpr Duration kHandshakeTimePerTurn = 500us;
// A commit takes several turns, so none may last as long as writing to a thousand agents does.
constexpr Duration kFlushTimePerTurn = 1ms;
constexpr size_t kFewestParcelsToHandOver = 12;
constexpr size_t kParcelsAtATime = 16;
// A ring that has been quiet for this long must ring its bell, so that idle clients cost a busy loop nothing.
constexpr Duration kWatchTime = 1ms;
constexpr Duration kReloadPeriod = 1s;
constexpr Duration kComplaintPeriod = 1s;
// Peers that have yet to show a certificate get at most as many descriptors as are reserved.
constexpr size_t kMostStrangers = 8192;  // Each takes memory too.

enum class Way : uint8_t { in, out };

// The last message tells best how soon the next will come. After a reply a program's next call is due at
// once, and after a lock call nothing may be.
uint8_t occasion_of(const wire::Message& message, Way way) {
  constexpr size_t kKinds = std::variant_size_v<wire::Message>;
  static_assert(2 * (kKinds + std::variant_size_v<Command>) <= UINT8_MAX);
  const auto* request = std::get_if<wire::Request>(&message);
  const size_t kind = request != nullptr ? kKinds + request->command.index() : message.index();
  return 2 * kind + static_cast<size_t>(way);
}

}  // namespace

class Network::Hub final : public Loop::Poller, public Connection::Owner {
 public:
  Hub(Loop& loop, NetworkOptions options)
      : loop_(loop),
        options_(std::move(options)),
        names_(loop.context(), options_.look_up),
        senders_({.name = "sender",
                  .threads = options_.sending_threads,
                  .batch = kParcelsAtATime,
                  .spin = Spinner::kLong},
                 [this](auto& parcels) { send_parcels(parcels); }) {
    loop_.add(*this);
  }
  ~Hub() override {
    for (const auto& [id, connection] : connections_) connection->close();
    loop_.remove(*this);
  }

  asio::io_context& context() { return loop_.context(); }
  Names& names() { return names_; }
  void serve(wire::Endpoint& endpoint) {
    endpoint_ = &endpoint;
    loop_.wake();
  }

  void listen(Acceptor acceptor, bool local, int descriptor_to_pass) {
    keep_accepting(acceptors_.emplace_back(std::make_shared<Acceptor>(std::move(acceptor))),
                   [this, local, descriptor_to_pass](Socket socket) {
                     admit(std::move(socket), local, descriptor_to_pass);
                   });
  }

  void admit(Socket socket, bool local, int descriptor_to_pass) {
    if (is_reserved(socket.native_handle())) {
      if (may_complain(BootClock::now()))
        log::warning("refusing connections: this process is near its limit of {} open files",
                     descriptor_limit());
      return;
    }
    if (!local && strangers_.size() >= std::min(reserved_descriptors(), kMostStrangers)) {
      if (may_complain(BootClock::now()))
        log::warning("{} connections have shown no certificate yet: closing the oldest", strangers_.size());
      close(*strangers_.begin());
    }
    const auto connection = add(std::move(socket));
    if (!local) strangers_.insert(connection->id());
    connection->accept(local, descriptor_to_pass);
  }

  std::shared_ptr<Connection> add(Socket socket) {
    auto connection = std::make_shared<Connection>(*this, options_, ++last_id_, std::move(socket));
    connections_.emplace(last_id_, connection);
    return connection;
  }

  Connection* find(wire::ConnectionId id) const {
    const auto found = connections_.find(id);
    return found != connections_.end() ? found->second.get() : nullptr;
  }

  Connection* find_open(wire::ConnectionId id) const {
    Connection* const found = find(id);
    return found != nullptr && found->is_open() ? found : nullptr;
  }

  void send(wire::ConnectionId id, const wire::Message& message) {
    loop_.note_occasion(occasion_of(message, Way::out));
    if (Connection* open = find_open(id)) open->send(message);
  }

  void close(wire::ConnectionId id) {
    strangers_.erase(id);
    if (const auto entry = connections_.extract(id)) entry.mapped()->close();
  }

  Instant poll(Instant now) override {
    if (endpoint_ == nullptr) return kNever;
    stop_watching(now - kWatchTime);
    if (handshakes_.empty()) return endpoint_->poll(now);
    continue_handshakes(now);
    const Instant due = endpoint_->poll(BootClock::now());
    return handshakes_.empty() ? due : now;
  }

  void flush() override {
    flush_some(servers_to_flush_, kNever);
    if (others_to_flush_.empty()) return;
    Parcels parcels;
    flush_some(others_to_flush_, BootClock::now() + kFlushTimePerTurn,
               options_.sending_threads > 0 ? &parcels : nullptr);
    if (parcels.size() >= kFewestParcelsToHandOver) {
      senders_.submit_all(std::move(parcels));
    } else {
      for (Connection::Parcel& parcel : parcels) parcel.send();
      take_back(parcels);
    }
    if (!others_to_flush_.empty()) loop_.wake();
  }

  bool look() override {
    bool found = false;
    for (const auto& connection : watched_) found |= connection->look();
    return found;
  }

  bool prepare_to_sleep() override {
    stop_watching(kNever);
    return watched_.empty();
  }

  void opened(Instant now, Connection& connection) override {
    LARCH_CHECK(endpoint_ != nullptr);
    strangers_.erase(connection.id());
    if (!refuse_if_revoked(connection)) endpoint_->on_open(now, connection.id(), connection.peer().role);
  }

  void received(Instant now, Connection& connection, wire::Message&& message) override {
    loop_.note_occasion(occasion_of(message, Way::in));
    const auto* revoked = std::get_if<wire::RevokedServers>(&message);
    if (revoked != nullptr && revocations_for(connection) != nullptr) return heed(*revoked);
    endpoint_->on_message(now, connection.id(), std::move(message));
  }

  Revocations* revocations_for(const Connection& connection) const {
    return options_.tls && connection.peer().role == wire::Role::server ? options_.tls->revocations()
                                                                        : nullptr;
  }

  bool refuse_if_revoked(Connection& connection) const {
    const Revocations* revocations = revocations_for(connection);
    if (revocations == nullptr || !revocations->covers(connection.peer())) return false;
    const std::string& name = connection.peer().name;
    connection.fail(
        fmt::format("the certificate {} is revoked ({})", name, revocations->mark_of(name).string()));
    return true;
  }

  void heed(const wire::RevokedServers& revoked) {
    for (const ServerId id : revoked.servers) options_.tls->revocations()->add(id);
    for (const auto& [id, connection] : decltype(connections_)(connections_)) {
      if (connection->is_open()) refuse_if_revoked(*connection);
    }
  }

  void failed(Connection& connection, const std::string& reason) override {
    strangers_.erase(connection.id());
    connections_.erase(connection.id());
    const Instant now = BootClock::now();
    connection.report_failure(names_);
    const Peer& peer = connection.peer();
    if ((connection.is_known() ? connection.tls_failed() : connection.has_spoken()) && may_complain(now)) {
      log::warning("{} {}{}{}: {}",
                   connection.is_known() ? "lost the connection with" : "refused a connection from",
                   peer.name, peer.name.empty() ? "" : " at ", peer.address, reason);
    }
    if (!connection.is_known()) return;
    loop_.wake();  // This may be a flush, with the poll already past.
    endpoint_->on_close(now, connection.id(), reason);
  }

  void wants_flush(Connection& connection) override {
    const bool server = connection.peer().role == wire::Role::server;
    (server ? servers_to_flush_ : others_to_flush_).push_back(connection.shared_from_this());
  }
  void wants_handshake(Connection& connection) override {
    handshakes_.push_back(connection.shared_from_this());
  }
  void wants_watching(Connection& connection) override { watched_.push_back(connection.shared_from_this()); }

 private:
  using Queue = std::deque<std::shared_ptr<Connection>>;
  using Parcels = std::vector<Connection::Parcel>;

  bool may_complain(Instant now) {
    if (now < next_complaint_) return false;
    next_complaint_ = now + kComplaintPeriod;
    return true;
  }

  void send_parcels(Parcels& parcels) {
    for (Connection::Parcel& parcel : parcels) parcel.send();
    loop_.post([sent = std::move(parcels)] { take_back(sent); });
  }

  static void take_back(const Parcels& parcels) {
    for (const Connection::Parcel& parcel : parcels) parcel.from->take_back(parcel);
  }

  // Those that ask again meanwhile wait for the next turn.
  static void flush_some(Queue& queue, Instant until, Parcels* parcels = nullptr) {
    for (size_t left = queue.size(); left > 0 && BootClock::now() < until; --left) {
      const auto connection = std::move(queue.front());
      queue.pop_front();
      connection->flush(parcels);
    }
  }

  void stop_watching(Instant quiet_since) {
    std::erase_if(watched_, [&](const auto& connection) { return connection->rely_on_bell(quiet_since); });
  }

  void continue_handshakes(Instant now) {
    if (now >= next_reload_) {
      next_reload_ = now + kReloadPeriod;
      options_.tls->reload();
    }
    do {
      const auto connection = std::move(handshakes_.front());
      handshakes_.pop_front();
      connection->continue_handshake();
    } while (!handshakes_.empty() && BootClock::now() < now + kHandshakeTimePerTurn);
  }

  Loop& loop_;
  const NetworkOptions options_;
  Names names_;
  wire::Endpoint* endpoint_ = nullptr;
  std::vector<std::shared_ptr<Acceptor>> acceptors_;
  std::unordered_map<wire::ConnectionId, std::shared_ptr<Connection>> connections_;
  std::set<wire::ConnectionId> strangers_;  // Accepted over TCP and not yet open, oldest first.
  wire::ConnectionId last_id_;
  // Each holds a connection at most once.
  Queue servers_to_flush_;
  Queue others_to_flush_;
  Queue handshakes_;
  std::vector<std::shared_ptr<Connection>> watched_;
  Instant next_reload_;
  Instant next_complaint_;
  Workers<Connection::Parcel> senders_;
};

Network::Network(Loop& loop, NetworkOptions options)
    : hub_(std::make_unique<Hub>(loop, std::move(options))) {}

Network::~Network() = default;

void Network::serve(wire::Endpoint& endpoint) { hub_->serve(endpoint); }

uint16_t Network::listen_tcp(const std::string& address) {
  Acceptor acceptor = bind_tcp(hub_->context(), address);
  const uint16_t port = as_tcp(acceptor.local_endpoint()).port();
  hub_->listen(std::move(acceptor), /*local=*/false, -1);
  return port;
}

void Network::listen_unix(const UnixListener& listener) {
  hub_->listen(bind_unix(hub_->context(), listener), /*local=*/true, listener.descriptor);
}

wire::ConnectionId Network::dial(const std::string& address) {
  const auto connection = hub_->add(Socket(hub_->context()));
  connection->dial(hub_->names(), address);
  return connection->id();
}

std::optional<Duration> Network::dial_trip(wire::ConnectionId connection) const {
  const Connection* found = hub_->find(connection);
  return found != nullptr ? found->dial_trip() : std::nullopt;
}

void Network::send(wire::ConnectionId connection, const wire::Message& message) {
  hub_->send(connection, message);
}

size_t Network::backlog(wire::ConnectionId connection) const {
  const Connection* open = hub_->find_open(connection);
  return open != nullptr ? open->backlog() : 0;
}

bool Network::is_congested(wire::ConnectionId connection) const {
  const Connection* open = hub_->find_open(connection);
  return open != nullptr && open->is_congested();
}

void Network::close(wire::ConnectionId connection) { hub_->close(connection); }

const Peer* Network::peer(wire::ConnectionId connection) const {
  const Connection* open = hub_->find_open(connection);
  return open != nullptr ? &open->peer() : nullptr;
}

Instant Network::last_progress(wire::ConnectionId connection) const {
  const Connection* open = hub_->find_open(connection);
  return open != nullptr ? open->last_progress() : Instant{};
}

Descriptor Network::take_descriptor(wire::ConnectionId connection) {
  Connection* open = hub_->find_open(connection);
  return open != nullptr ? open->take_descriptor() : Descriptor();
}

void Network::pause_reading(wire::ConnectionId connection, bool paused) {
  if (Connection* open = hub_->find_open(connection)) open->pause_reading(paused);
}

}  // namespace larch::net
