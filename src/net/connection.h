#pragma once

#include <asio/steady_timer.hpp>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/byte_queue.h"
#include "net/links/link.h"
#include "net/names.h"
#include "net/race.h"
#include "net/rings.h"
#include "net/sockets.h"

namespace larch::net {

// One socket, from its dial or accept. One between machines becomes a Link as it opens.
// A local one stays until its close, and reads at most once and writes at most once a turn. It may move its
// frames to Rings. The socket then carries their bells, and tells of the peer's end.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // One step of a TLS handshake. It has the session meanwhile, so that any thread may run it.
  struct Handshake {
    void run(const NetworkOptions& options);

    std::weak_ptr<Connection> of;
    bool dialled = false;
    std::optional<TlsSession> tls;
    Peer peer;
    bool is_complete = false;
    std::exception_ptr failure;
  };

  // Hears nothing from a connection that it has closed.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void opened(Instant now, Connection& connection) = 0;
    virtual void received(Instant now, wire::ConnectionId id, const Peer& peer, wire::Message&& message) = 0;
    virtual void failed(Connection& connection, const std::string& reason) = 0;
    // Asks for one call of flush(), or of continue_handshake().
    virtual void wants_flush(Connection& connection) = 0;
    virtual void wants_handshake(Handshake step) = 0;
    // Asks for calls of look() until rely_on_bell() agrees. Never from inside either.
    virtual void wants_watching(Connection& connection) = 0;
  };

  Connection(Owner& owner, const NetworkOptions& options, wire::ConnectionId id, Socket socket);

  // One or the other, once. dial never calls the Owner before it returns.
  void dial(Names& names, const std::string& address);
  void accept(bool local, int descriptor_to_pass);

  void continue_handshake(Handshake& step);
  void send(const wire::Message& message);
  void flush();
  void pause_reading(bool paused);
  void close();

  // Handles what the rings have ready, and says whether there was anything.
  bool look();
  // Agrees if the rings have been quiet since then, and have nothing ready.
  bool rely_on_bell(Instant quiet_since);

  wire::ConnectionId id() const { return id_; }
  bool is_open() const { return phase_ == Phase::open; }
  // Whether the Endpoint has been told of it.
  bool is_known() const { return dialled_ || was_open_; }
  // A probe of the port says nothing.
  bool has_spoken() const { return has_spoken_; }
  // Closes it, and tells the owner.
  void fail(const std::string& reason);
  bool tls_failed() const { return tls_failed_; }
  // If it reached one of a name's addresses and never opened, the next dial should try the others first.
  void report_failure(Names& names) const {
    if (reached_ && !was_open_) names.shun(name_, *reached_);
  }
  const Peer& peer() const { return peer_; }
  std::optional<Duration> dial_trip() const { return dial_trip_; }
  size_t backlog() const { return frames_out_.size() + records_out_.size(); }
  bool is_local() const { return local_; }
  // From inside Owner::opened. This then counts as closed.
  std::unique_ptr<Link> become_link();
  Descriptor take_descriptor() { return std::move(descriptor_); }

 private:
  enum class Phase { connecting, handshake, preamble, open, closed };

  // Wraps a completion: keeps this alive until then, and drops it after a close.
  template <class Step>
  auto guarded(Step step);
  template <class Step>
  void attempt(Step step);  // An exception fails the connection.

  void resolve(Names& names);
  void connect(const std::vector<SocketAddress>& addresses);
  void set_deadline(Duration delay, const char* reason);
  void start(int descriptor_to_pass);
  void ask_for_handshake();

  bool offer_rings();
  void move_output_to_ring();
  void move_input_to_ring();
  void watch();
  void read_ring();
  bool awaits_ring_input() const { return ring_in_ && !paused_; }
  bool ring_has_input() const { return awaits_ring_input() && rings_->has_input(); }
  bool ring_has_room() const { return awaits_ring_room() && rings_->has_room(); }
  bool awaits_ring_room() const {
    return ring_out_ && !frames_out_.empty() && !awaiting_room_ && !write_failed_;
  }

  void read();
  void on_read(asio::error_code error, size_t size);
  void read_preamble_by_tls();
  void consume(Instant now, std::string_view bytes);
  bool take_preamble(std::string_view& bytes);
  void open(Instant now);
  std::optional<wire::Message> next_message(std::string_view& bytes);

  void ask_for_flush();
  ByteQueue& outgoing() { return !local_ || ring_out_ ? records_out_ : frames_out_; }
  void write();
  void wait_for_room();

  Owner& owner_;
  const NetworkOptions& options_;
  const wire::ConnectionId id_;
  Socket socket_;
  asio::steady_timer deadline_;
  std::shared_ptr<Race> race_;  // While connecting.
  std::optional<Duration> dial_trip_;
  std::string name_;                      // What was dialled,
  std::optional<SocketAddress> reached_;  // and which of its addresses answered.
  std::optional<TlsSession> tls_;
  Peer peer_;
  Descriptor descriptor_;
  int owed_descriptor_ = -1;  // Goes with the preamble, once the peer's has come.

  std::optional<Rings> rings_;
  bool ring_in_ = false;
  bool ring_out_ = false;
  bool watched_ = false;
  Instant last_active_;

  Phase phase_ = Phase::connecting;
  bool dialled_ = false;
  bool local_ = false;
  bool was_open_ = false;
  bool has_spoken_ = false;
  bool tls_failed_ = false;
  std::string parting_reason_;  // From a Goodbye or a failed write; says more than the end of input does.

  std::vector<char> read_space_;
  ByteQueue partial_frame_;
  bool reading_ = false;
  bool paused_ = false;

  ByteQueue frames_out_;
  ByteQueue records_out_;  // Those of a TLS handshake, or what goes by the socket beside a ring.
  bool flush_asked_ = false;
  bool awaiting_room_ = false;
  bool write_failed_ = false;
  bool overflowed_ = false;
};

}  // namespace larch::net
