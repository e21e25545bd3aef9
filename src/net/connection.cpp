#include "net/connection.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/socket.h>

#include <asio/post.hpp>

#include "base/codec.h"
#include "net/address.h"

namespace larch::net {
namespace {

// What one connection may move in a turn, so that none crowds out the others.
constexpr size_t kFirstReadBytes = 4 << 10;
constexpr size_t kMostReadBytes = 64 << 10;

// An empty frame. The sender's later frames are in its ring, and its later bytes on the socket are bells.
constexpr std::string_view kMovedToRing{"\0\0\0\0", 4};

}  // namespace

// Never wraps a call of the Owner: what an Endpoint throws is no fault of the connection.
template <class Step>
void Connection::attempt(Step step) {
  try {
    step();
  } catch (const TlsError& error) {
    tls_failed_ = true;
    fail(error.what());
  } catch (const std::exception& error) {
    fail(error.what());
  }
}

template <class Step>
auto Connection::guarded(Step step) {
  return [self = shared_from_this(), step = std::move(step)](const auto&... results) -> void {
    if (self->phase_ != Phase::closed) step(results...);
  };
}

Connection::Connection(Owner& owner, const NetworkOptions& options, wire::ConnectionId id, Socket socket)
    : owner_(owner),
      options_(options),
      id_(id),
      socket_(std::move(socket)),
      deadline_(socket_.get_executor()),
      read_space_(kFirstReadBytes) {}

void Connection::dial(Names& names, const std::string& address) {
  dialled_ = true;
  name_ = address;
  local_ = is_socket_path(address);
  set_deadline(options_.handshake_timeout, "the name lookup timed out");
  asio::post(socket_.get_executor(), guarded([this, &names] { attempt([&] { resolve(names); }); }));
}

void Connection::accept(bool local, int descriptor_to_pass) {
  local_ = local;
  fcntl(socket_.native_handle(), F_SETFD, FD_CLOEXEC);
  attempt([&] { start(descriptor_to_pass); });
}

void Connection::resolve(Names& names) {
  names.find(name_, guarded([this](const std::vector<SocketAddress>& addresses, const std::string& trouble) {
               addresses.empty() ? fail("can't look up the name: " + trouble)
                                 : attempt([&] { connect(addresses); });
             }));
}

void Connection::connect(const std::vector<SocketAddress>& addresses) {
  const Duration head_starts = Race::kHeadStart * (std::ssize(addresses) - 1);
  set_deadline(local_ ? options_.handshake_timeout : options_.connect_timeout + head_starts,
               "connecting timed out");
  const auto on_done = [this, began = BootClock::now()](asio::error_code error, Socket& winner,
                                                        const SocketAddress& address) {
    const auto self = shared_from_this();
    race_.reset();
    if (error) return fail(error.message());
    socket_ = std::move(winner);
    reached_ = address;
    dial_trip_ = BootClock::now() - began;
    attempt([this] { start(-1); });
  };
  race_ = std::make_shared<Race>(socket_.get_executor(), addresses, on_done);
  race_->start();
}

void Connection::set_deadline(Duration delay, const char* reason) {
  deadline_.expires_after(delay);
  deadline_.async_wait(guarded([this, reason](asio::error_code) {
    // A wait that had already ended can't be cancelled, so the time is what counts.
    if (!is_open() && deadline_.expiry() <= asio::steady_timer::clock_type::now()) fail(reason);
  }));
}

void Connection::start(int descriptor_to_pass) {
  socket_.non_blocking(true);
  peer_ = describe_peer(socket_);
  set_deadline(options_.handshake_timeout, "the handshake timed out");
  if (!local_) {
    if (!options_.tls) throw std::runtime_error("TCP needs a certificate; a socket's path needs a slash");
    tune_tcp(socket_, options_.dead_peer_timeout);
    phase_ = Phase::handshake;
    return ask_for_handshake();
  }
  phase_ = Phase::preamble;
  // A client must not send, and then move to another agent, before this one knows of it: an agent that
  // froze there could pass on stale calls after a failover, unasked by any Resend.
  owed_descriptor_ = descriptor_to_pass;
  if (descriptor_to_pass < 0 && !offer_rings()) frames_out_.tail() += wire::kPreamble;
  ask_for_flush();
}

// The offer is a descriptor with the preamble, which a listener that knows no rings never sees.
bool Connection::offer_rings() try {
  auto made = dialled_ && options_.offer_rings ? Rings::make() : std::nullopt;
  if (!made) return false;
  send_with_descriptor(socket_, wire::kPreamble, made->second.get());
  rings_ = std::move(made->first);
  return true;
} catch (const std::system_error&) {  // The kernel limits a user's descriptors in transit.
  return false;
}

void Connection::move_output_to_ring() {
  frames_out_.tail() += kMovedToRing;
  std::swap(frames_out_, records_out_);
  ring_out_ = true;
}

void Connection::move_input_to_ring() {
  ring_in_ = true;
  if (!ring_out_) move_output_to_ring();
}

void Connection::watch() {
  if (!ring_out_ || !is_open()) return;
  last_active_ = BootClock::now();
  if (std::exchange(watched_, true)) return;
  rings_->want_bell(false, false);
  owner_.wants_watching(*this);
}

bool Connection::rely_on_bell(Instant quiet_since) {
  if (!is_open()) return true;
  if (last_active_ > quiet_since) return false;
  rings_->want_bell(awaits_ring_input(), awaits_ring_room());
  watched_ = ring_has_input() || ring_has_room();
  return !watched_;
}

bool Connection::look() {
  if (!is_open()) return false;
  if (ring_has_input()) {
    read_ring();
  } else if (!ring_has_room()) {
    return false;
  }
  ask_for_flush();
  return true;
}

void Connection::read_ring() {
  attempt([this] { rings_->read(partial_frame_.tail()); });
  consume(BootClock::now(), {});
}

void Connection::ask_for_handshake() {
  reading_ = true;  // So that none starts while the session is away.
  owner_.wants_handshake({weak_from_this(), dialled_, std::exchange(tls_, std::nullopt), peer_});
}

void Connection::Handshake::run(const NetworkOptions& options) try {
  if (of.expired()) return;
  if (!tls) tls.emplace(*options.tls, dialled, options.records_per_key);
  if (!tls->handshake()) return;
  tls->identify(peer);
  if (dialled && peer.role != wire::Role::server) {
    throw std::runtime_error(
        fmt::format("the peer's certificate has the role {}, not server", openssl::name_of(peer.role)));
  }
  tls->encrypt(wire::kPreamble);
  is_complete = true;
} catch (const std::exception&) {
  failure = std::current_exception();
}

void Connection::continue_handshake(Handshake& step) {
  if (phase_ != Phase::handshake) return;
  tls_ = std::move(step.tls);
  peer_ = std::move(step.peer);
  if (step.failure) return attempt([&] { std::rethrow_exception(step.failure); });
  reading_ = false;
  ask_for_flush();
  if (!step.is_complete) return;
  phase_ = Phase::preamble;
  read_preamble_by_tls();
}

void Connection::read() {
  reading_ = true;
  if (local_ && phase_ == Phase::preamble) {
    socket_.async_wait(Socket::wait_read, guarded([this](asio::error_code error) {
                         const size_t size =
                             receive_with_descriptor(socket_, read_space_, descriptor_, error);
                         if (error == asio::error::would_block) return read();
                         on_read(error, size);
                       }));
    return;
  }
  socket_.async_read_some(asio::buffer(read_space_),
                          guarded([this](asio::error_code error, size_t size) { on_read(error, size); }));
}

void Connection::on_read(asio::error_code error, size_t size) {
  if (error) {
    if (ring_in_) read_ring();  // The peer's last messages.
    if (!parting_reason_.empty()) return fail(parting_reason_);
    return fail(error == asio::error::eof ? kClosedByPeer : error.message());
  }
  has_spoken_ = true;
  const std::string_view bytes(read_space_.data(), size);
  if (tls_) tls_->add_input(bytes);
  if (phase_ == Phase::handshake) return ask_for_handshake();

  if (!ring_in_) tls_ ? read_preamble_by_tls() : consume(BootClock::now(), bytes);
  watch();
  if (size == read_space_.size() && size < kMostReadBytes) read_space_.resize(2 * size);
  reading_ = false;
  ask_for_flush();  // The next read starts there, after the answers have left.
}

void Connection::read_preamble_by_tls() {
  std::array<char, kTlsRecordBytes> space;
  while (phase_ == Phase::preamble) {
    size_t size = 0;
    attempt([&] { size = tls_->decrypt(space); });
    if (size == 0) return;
    partial_frame_.tail().append(space.data(), size);
    std::string_view bytes = partial_frame_.view();
    if (!take_preamble(bytes)) continue;
    partial_frame_.take(wire::kPreamble.size());
    open(BootClock::now());
  }
}

std::unique_ptr<Link> Connection::become_link() {
  phase_ = Phase::closed;
  tls_->take_output(records_out_.tail());
  return std::make_unique<Link>(Descriptor(socket_.release()), *std::exchange(tls_, std::nullopt),
                                std::move(partial_frame_), std::move(records_out_));
}

void Connection::consume(Instant now, std::string_view bytes) {
  partial_frame_.parse_with(bytes, [&](std::string_view& rest) {
    if (phase_ == Phase::preamble && take_preamble(rest)) open(now);
    while (is_open() && !rest.empty()) {
      if (rings_ && !ring_in_ && rest.starts_with(kMovedToRing)) {
        rest = {};
        return move_input_to_ring();
      }
      auto message = next_message(rest);
      if (!message) return;
      note_parting_words(*message, parting_reason_);
      owner_.received(now, id_, peer_, std::move(*message));
    }
  });
}

bool Connection::take_preamble(std::string_view& bytes) {
  constexpr size_t kVersionAt = wire::kPreamble.size() - 1;
  if (owed_descriptor_ >= 0 && bytes.size() > kVersionAt) {
    attempt([this] { send_with_descriptor(socket_, wire::kPreamble, std::exchange(owed_descriptor_, -1)); });
    if (phase_ == Phase::closed) return false;
  }
  if (!wire::kPreamble.starts_with(bytes.substr(0, kVersionAt))) {
    fail("the peer doesn't speak Larch's protocol");
    return false;
  }
  if (bytes.size() <= kVersionAt) return false;
  const auto theirs = static_cast<uint8_t>(bytes[kVersionAt]);
  if (theirs < wire::kOldestVersion) {
    const std::string reason = fmt::format(
        "one side speaks only up to version {} of the wire format, and the other needs version {}: "
        "upgrade the older program",
        theirs, wire::kOldestVersion);
    wire::append_frame(frames_out_.tail(), wire::Goodbye{reason});
    fail(reason);
    return false;
  }
  peer_.version = std::min(theirs, wire::kNewestVersion);
  bytes.remove_prefix(wire::kPreamble.size());
  return true;
}

void Connection::open(Instant now) {
  phase_ = Phase::open;
  was_open_ = true;
  deadline_.cancel();
  if (!dialled_) {
    const Descriptor offer = take_descriptor();
    if (offer) rings_ = Rings::join(offer);
    if (rings_) move_output_to_ring();
  }
  owner_.opened(now, *this);
}

std::optional<wire::Message> Connection::next_message(std::string_view& bytes) {
  try {
    return wire::take_frame(bytes, !dialled_ ? wire::kMaxClientFrameBytes : wire::kMaxFrameBytes);
  } catch (const codec::Malformed& error) {
    const wire::Goodbye goodbye = goodbye_for(error);
    send(goodbye);
    fail(goodbye.reason);
    return std::nullopt;
  }
}

void Connection::send(const wire::Message& message) {
  if (!is_open() || overflowed_ || write_failed_) return;
  wire::append_frame(frames_out_.tail(), message);
  overflowed_ = backlog() > (dialled_ ? options_.max_backlog : options_.max_local_backlog);
  ask_for_flush();
}

void Connection::pause_reading(bool paused) {
  paused_ = paused;
  ask_for_flush();
}

void Connection::ask_for_flush() {
  if (phase_ != Phase::closed && !std::exchange(flush_asked_, true)) owner_.wants_flush(*this);
}

void Connection::flush() {
  flush_asked_ = false;
  if (phase_ == Phase::closed) return;
  if (overflowed_) return fail(kNotReading);
  if (!awaiting_room_ && !write_failed_) {
    attempt([&] {
      write();
      if (!outgoing().empty()) wait_for_room();
    });
    if (phase_ == Phase::closed) return;
  }
  watch();
  if (!reading_ && (!paused_ || write_failed_)) read();
}

void Connection::wait_for_room() {
  if (write_failed_) return;
  awaiting_room_ = true;
  socket_.async_wait(Socket::wait_write, guarded([this](asio::error_code) {
                       awaiting_room_ = false;
                       ask_for_flush();
                     }));
}

void Connection::write() {
  if (tls_) {
    tls_->encrypt(std::exchange(frames_out_, {}).view());
    tls_->take_output(records_out_.tail());
  }
  if (ring_out_) {
    frames_out_.take(rings_->write(frames_out_.view()));
    if (rings_->take_owed_bell()) records_out_.tail() += '\0';
  }
  const std::string_view bytes = outgoing().view();
  if (bytes.empty()) return;
  const ssize_t count = ::send(socket_.native_handle(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (count >= 0) return outgoing().take(count);
  if (errno == EAGAIN) return;
  // The reading side ends the connection, after the peer's last messages.
  write_failed_ = true;
  if (parting_reason_.empty()) parting_reason_ = std::generic_category().message(errno);
}

void Connection::close() {
  if (std::exchange(phase_, Phase::closed) == Phase::closed) return;
  try {
    do {
      const size_t before = backlog();
      write();
      if (backlog() >= before) break;
    } while (!write_failed_);
  } catch (const std::runtime_error&) {  // TLS or the ring has failed, and takes no more frames.
    frames_out_ = {};
  }
  asio::error_code ignored;
  socket_.close(ignored);
  deadline_.cancel();
  race_.reset();
}

void Connection::fail(const std::string& reason) {
  if (phase_ == Phase::closed) return;
  close();
  owner_.failed(*this, reason);
}

}  // namespace larch::net
