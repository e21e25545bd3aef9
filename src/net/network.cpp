#include "net/network.h"

#include <unordered_map>

#include <deque>
#include <set>
#include <vector>

#include "base/check.h"
#include "base/log.h"
#include "base/threads/workers.h"
#include "net/connection.h"
#include "net/links/switchboard.h"

namespace larch::net {
namespace {

// Handshakes are slow, and all of a cluster's agents may arrive at once.
constexpr size_t kCoresPerGreeter = 4;
constexpr size_t kMostGreeters = 4;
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
  constexpr size_t kKinds = std::variant_size_v<wire::Message::Variant>;
  static_assert(2 * (kKinds + std::variant_size_v<Command>) <= UINT8_MAX);
  const auto* request = std::get_if<wire::Request>(&message);
  const size_t kind = request != nullptr ? kKinds + request->command.index() : message.index();
  return 2 * kind + static_cast<size_t>(way);
}

}  // namespace

class Network::Hub final : public Loop::Poller, public Connection::Owner, public Switchboard::Owner {
 public:
  Hub(Loop& loop, NetworkOptions options)
      : loop_(loop),
        options_(std::move(options)),
        names_(loop.context(), options_.look_up),
        links_(loop, options_, *this),
        greeters_(
            {.name = "greeter",
             .threads = std::min((options_.cores + kCoresPerGreeter - 1) / kCoresPerGreeter, kMostGreeters),
             .batch = 1},
            [this](auto& steps) { shake_hands(std::move(steps.front())); }) {
    loop_.add(*this);
  }
  ~Hub() override {
    for (const auto& [id, connection] : connections_) connection->close();
    loop_.remove(*this);
  }

  asio::io_context& context() { return loop_.context(); }
  Names& names() { return names_; }
  double strain() const { return links_.strain(); }
  const Switchboard::Line* line(wire::ConnectionId id) { return links_.find(id); }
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

  template <class Message>
  void send(wire::ConnectionId id, Message&& message) {
    loop_.note_occasion(occasion_of(message, Way::out));
    if (Switchboard::Line* found = links_.find(id))
      return links_.send(id, *found, std::forward<Message>(message));
    if (Connection* open = find_open(id)) open->send(message);
  }

  void close(wire::ConnectionId id) {
    if (links_.close(id)) return;
    strangers_.erase(id);
    if (const auto entry = connections_.extract(id)) entry.mapped()->close();
  }

  Instant poll(Instant now) override {
    if (endpoint_ == nullptr) return kNever;
    stop_watching(now - kWatchTime);
    if (options_.tls && options_.tls->role() == wire::Role::agent) follow_certificate(now);
    return endpoint_->poll(links_.poll(now) ? BootClock::now() : now);
  }

  void flush() override {
    links_.flush();
    // Those that ask again meanwhile wait for the next turn.
    for (size_t left = to_flush_.size(); left > 0; --left) {
      const auto connection = std::move(to_flush_.front());
      to_flush_.pop_front();
      connection->flush();
    }
    if (!to_flush_.empty()) loop_.wake();
  }

  bool look() override {
    bool found = links_.look();
    for (const auto& connection : watched_) found |= connection->look();
    return found;
  }

  bool prepare_to_sleep() override {
    if (links_.has_news()) return false;
    stop_watching(kNever);
    return watched_.empty();
  }

  void opened(Instant now, Connection& connection) override {
    LARCH_CHECK(endpoint_ != nullptr);
    const wire::ConnectionId id = connection.id();
    strangers_.erase(id);
    if (const auto revocation = revocation_of(connection.peer())) return connection.fail(*revocation);
    if (!connection.is_local()) {
      links_.add(id, connection.peer(), connection.dial_trip(), connection.become_link());
      connections_.erase(id);
    }
    endpoint_->on_open(now, id, connection.peer().role);
  }

  void received(Instant now, wire::ConnectionId id, const Peer& peer, wire::Message&& message) override {
    loop_.note_occasion(occasion_of(message, Way::in));
    const auto* revoked = std::get_if<wire::RevokedServers>(&message);
    if (revoked != nullptr && revocations_for(peer) != nullptr) return heed(*revoked);
    endpoint_->on_message(now, id, std::move(message));
  }

  Revocations* revocations_for(const Peer& peer) const {
    return options_.tls && peer.role == wire::Role::server ? options_.tls->revocations() : nullptr;
  }

  std::optional<std::string> revocation_of(const Peer& peer) const {
    const Revocations* revocations = revocations_for(peer);
    if (revocations == nullptr || !revocations->covers(peer)) return std::nullopt;
    return fmt::format("the certificate {} is revoked ({})", peer.name,
                       revocations->mark_of(peer.name).string());
  }

  void heed(const wire::RevokedServers& revoked) {
    for (const ServerId id : revoked.servers) options_.tls->revocations()->add(id);
    for (const wire::ConnectionId id : links_.all()) {
      if (line(id) == nullptr) continue;
      if (const auto revocation = revocation_of(line(id)->peer)) links_.fail(id, {*revocation});
    }
  }

  void failed(Connection& connection, const std::string& reason) override {
    strangers_.erase(connection.id());
    connections_.erase(connection.id());
    connection.report_failure(names_);
    if (connection.is_known())
      return lost(connection.id(), connection.peer(), {reason, connection.tls_failed()});
    if (connection.has_spoken()) complain("refused a connection from", connection.peer(), reason);
  }

  void lost(wire::ConnectionId id, const Peer& peer, const Carrier::Failure& failure) override {
    if (failure.is_of_tls) complain("lost the connection with", peer, failure.reason);
    loop_.wake();  // This may be a flush, with the poll already past.
    endpoint_->on_close(BootClock::now(), id, failure.reason);
  }

  void wants_flush(Connection& connection) override { to_flush_.push_back(connection.shared_from_this()); }
  void wants_handshake(Connection::Handshake step) override {
    options_.cores > 0 ? greeters_.submit(std::move(step)) : shake_hands(std::move(step));
  }
  void wants_watching(Connection& connection) override { watched_.push_back(connection.shared_from_this()); }

 private:
  bool may_complain(Instant now) {
    if (now < next_complaint_) return false;
    next_complaint_ = now + kComplaintPeriod;
    return true;
  }

  void complain(std::string_view what, const Peer& peer, const std::string& reason) {
    if (may_complain(BootClock::now()))
      log::warning("{} {}{}{}: {}", what, peer.name, peer.name.empty() ? "" : " at ", peer.address, reason);
  }

  void stop_watching(Instant quiet_since) {
    std::erase_if(watched_, [&](const auto& connection) { return connection->rely_on_bell(quiet_since); });
  }

  // An agent's connections last for months, and each has the rights of the certificate that it began with.
  void follow_certificate(Instant now) {
    if (now >= next_look_) {
      next_look_ = now + kReloadPeriod;
      wants_handshake({});
    }
    const uint64_t changes = options_.tls->changes_of_rights();
    if (std::exchange(changes_of_rights_, changes) == changes) return;
    const std::string reason = "this agent has a new certificate";
    for (const wire::ConnectionId id : links_.all()) {
      if (line(id) != nullptr) links_.fail(id, {reason});
    }
    for (const auto& [id, connection] : std::unordered_map(connections_)) {
      if (find(id) != nullptr && !connection->is_local()) connection->fail(reason);
    }
  }

  // On any thread. A step of no connection only looks for a new certificate.
  void shake_hands(Connection::Handshake step) {
    if (!step.tls) {
      const MutexLock lock(reloading_);
      if (const Instant now = BootClock::now(); now >= next_reload_) {
        next_reload_ = now + kReloadPeriod;
        options_.tls->reload();
      }
    }
    if (step.of.expired()) return;
    step.run(options_);
    loop_.post([done = std::make_shared<Connection::Handshake>(std::move(step))] {
      if (const auto connection = done->of.lock()) connection->continue_handshake(*done);
    });
  }

  Loop& loop_;
  const NetworkOptions options_;
  Names names_;
  Switchboard links_;
  wire::Endpoint* endpoint_ = nullptr;
  std::vector<std::shared_ptr<Acceptor>> acceptors_;
  std::unordered_map<wire::ConnectionId, std::shared_ptr<Connection>> connections_;  // All but the links.
  std::set<wire::ConnectionId> strangers_;  // Accepted over TCP and not yet open, oldest first.
  wire::ConnectionId last_id_;
  // Each holds a connection at most once.
  std::deque<std::shared_ptr<Connection>> to_flush_;
  std::vector<std::shared_ptr<Connection>> watched_;
  Instant next_complaint_;
  Instant next_look_;
  uint64_t changes_of_rights_ = 0;
  Mutex reloading_;
  Instant next_reload_ ABSL_GUARDED_BY(reloading_);
  Workers<Connection::Handshake> greeters_;  // Each connection has one step there at most.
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
  if (const Switchboard::Line* line = hub_->line(connection)) return line->dial_trip;
  const Connection* found = hub_->find(connection);
  return found != nullptr ? found->dial_trip() : std::nullopt;
}

void Network::send(wire::ConnectionId connection, const wire::Message& message) {
  hub_->send(connection, message);
}

void Network::give(wire::ConnectionId connection, wire::Message&& message) {
  hub_->send(connection, std::move(message));
}

double Network::strain() const { return hub_->strain(); }

size_t Network::backlog(wire::ConnectionId connection) const {
  if (const Switchboard::Line* line = hub_->line(connection)) return line->backlog();
  const Connection* open = hub_->find_open(connection);
  return open != nullptr ? open->backlog() : 0;
}

bool Network::is_congested(wire::ConnectionId connection) const {
  const Switchboard::Line* line = hub_->line(connection);
  return line != nullptr && line->is_congested();
}

void Network::close(wire::ConnectionId connection) { hub_->close(connection); }

const Peer* Network::peer(wire::ConnectionId connection) const {
  if (const Switchboard::Line* line = hub_->line(connection)) return &line->peer;
  const Connection* open = hub_->find_open(connection);
  return open != nullptr ? &open->peer() : nullptr;
}

Instant Network::last_progress(wire::ConnectionId connection) const {
  const Switchboard::Line* line = hub_->line(connection);
  return line != nullptr ? line->gauges.last_progress : Instant{};
}

Descriptor Network::take_descriptor(wire::ConnectionId connection) {
  Connection* open = hub_->find_open(connection);
  return open != nullptr ? open->take_descriptor() : Descriptor();
}

void Network::pause_reading(wire::ConnectionId connection, bool paused) {
  if (Connection* open = hub_->find_open(connection)) open->pause_reading(paused);
}

}  // namespace larch::net
