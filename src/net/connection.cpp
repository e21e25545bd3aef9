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
constexpr size_t kMostLocalReadBytes = 64 << 10;
constexpr size_t kMostReadBytes = 512 << 10;
constexpr size_t kMostEncryptedBytes = 512 << 10;

// After a little longer, Linux acknowledges each answer in a packet of its own, even if a request follows.
constexpr Duration kPause = 30ms;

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
    frames_out_ = {};  // Only the alert can still leave.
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
    return owner_.wants_handshake(*this);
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

void Connection::continue_handshake() {
  if (phase_ != Phase::handshake) return;
  attempt([this] {
    if (!tls_) tls_.emplace(*options_.tls, dialled_, options_.records_per_key);
    ask_for_flush();
    reading_ = false;
    if (!tls_->handshake()) return;
    tls_->identify(peer_);
    if (dialled_ && peer_.role != wire::Role::server) {
      throw std::runtime_error(
          fmt::format("the peer's certificate has the role {}, not server", openssl::name_of(peer_.role)));
    }
    phase_ = Phase::preamble;
    frames_out_.tail() += wire::kPreamble;
  });
  if (phase_ == Phase::preamble) decrypt(BootClock::now());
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
    return fail(error == asio::error::eof ? "the peer closed the connection" : error.message());
  }
  has_spoken_ = true;
  const std::string_view bytes(read_space_.data(), size);
  if (tls_) tls_->add_input(bytes);
  if (phase_ == Phase::handshake) return owner_.wants_handshake(*this);

  if (!ring_in_) tls_ ? decrypt(BootClock::now()) : consume(BootClock::now(), bytes);
  watch();
  if (size == read_space_.size() && size < (local_ ? kMostLocalReadBytes : kMostReadBytes)) {
    read_space_.resize(2 * size);
  }
  reading_ = false;
  ask_for_flush();  // The next read starts there, after the answers have left.
}

void Connection::decrypt(Instant now) {
  std::array<char, kTlsRecordBytes> space;
  while (phase_ != Phase::closed) {
    size_t size = 0;
    attempt([&] { size = tls_->decrypt(space); });
    if (size == 0) return;
    consume(now, {space.data(), size});
  }
}

void Connection::consume(Instant now, std::string_view bytes) {
  const bool joined = !partial_frame_.empty();
  if (joined) {
    partial_frame_.tail() += bytes;
    bytes = partial_frame_.view();
  }
  if (phase_ == Phase::preamble) check_preamble(now, bytes);
  while (is_open() && !bytes.empty()) {
    if (rings_ && !ring_in_ && bytes.starts_with(kMovedToRing)) {
      move_input_to_ring();
      bytes = {};
      break;
    }
    auto message = next_message(now, bytes);
    if (!message) break;
    if (const auto* goodbye = std::get_if<wire::Goodbye>(&*message)) {
      parting_reason_ = "the peer said: " + goodbye->reason;
    }
    owner_.received(now, *this, std::move(*message));
  }
  if (joined) {
    partial_frame_.take(partial_frame_.size() - bytes.size());
  } else {
    partial_frame_.tail() += bytes;
  }
}

void Connection::check_preamble(Instant now, std::string_view& bytes) {
  constexpr size_t kVersionAt = wire::kPreamble.size() - 1;
  if (owed_descriptor_ >= 0 && bytes.size() > kVersionAt) {
    attempt([this] { send_with_descriptor(socket_, wire::kPreamble, std::exchange(owed_descriptor_, -1)); });
    if (phase_ == Phase::closed) return;
  }
  if (!wire::kPreamble.starts_with(bytes.substr(0, kVersionAt))) {
    return fail("the peer doesn't speak Larch's protocol");
  }
  if (bytes.size() <= kVersionAt) return;
  const auto theirs = static_cast<uint8_t>(bytes[kVersionAt]);
  if (theirs < wire::kOldestVersion) {
    const std::string reason = fmt::format(
        "one side speaks only up to version {} of the wire format, and the other needs version {}: "
        "upgrade the older program",
        theirs, wire::kOldestVersion);
    wire::append_frame(frames_out_.tail(), wire::Goodbye{reason});
    return fail(reason);
  }
  peer_.version = std::min(theirs, wire::kNewestVersion);
  bytes.remove_prefix(wire::kPreamble.size());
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

std::optional<wire::Message> Connection::next_message(Instant now, std::string_view& bytes) {
  try {
    if (!local_) return multiplexer_.take(now, bytes, frames_out_.tail());
    return wire::take_frame(bytes, !dialled_ ? wire::kMaxClientFrameBytes : wire::kMaxFrameBytes);
  } catch (const codec::Malformed& error) {
    const std::string reason = std::string("malformed frame: ") + error.what();
    send(wire::Goodbye{reason});
    fail(reason);
    return std::nullopt;
  }
}

void Connection::send(const wire::Message& message) {
  if (!is_open() || overflowed_ || write_failed_) return;
  if (local_) {
    wire::append_frame(frames_out_.tail(), message);
  } else {
    multiplexer_.send(message, frames_out_.tail());
  }
  overflowed_ = backlog() > (local_ && !dialled_ ? options_.max_local_backlog : options_.max_backlog);
  ask_for_flush();
}

void Connection::pause_reading(bool paused) {
  paused_ = paused;
  ask_for_flush();
}

void Connection::ask_for_flush() {
  if (phase_ != Phase::closed && !std::exchange(flush_asked_, true)) owner_.wants_flush(*this);
}

void Connection::flush(std::vector<Parcel>* parcels) {
  flush_asked_ = false;
  if (phase_ == Phase::closed) return;
  if (overflowed_) return fail("the peer is not reading what it is sent");
  if (multiplexer_.waiting_bytes() > 0) multiplexer_.pump(BootClock::now(), frames_out_.tail());
  if (!awaiting_room_ && !write_failed_ && !parcel_out_) {
    attempt([&] {
      // Without TLS, send() would add to the parcel's own bytes.
      if (parcels != nullptr && tls_ && is_open() && ready_bytes() > 0) {
        parcels->emplace_back(pack()).from = shared_from_this();
        parcel_out_ = true;
      } else {
        write();
        if (ring_out_ ? !records_out_.empty() : ready_bytes() > 0) wait_for_room();
      }
    });
    if (phase_ == Phase::closed) return;
  }
  watch();
  if (!reading_ && (!paused_ || write_failed_)) read();
}

void Connection::take_back(const Parcel& parcel) {
  parcel_out_ = false;
  note_sent(parcel);
  if (phase_ == Phase::closed) return shut();
  if (!outgoing().empty()) wait_for_room();
  if (ready_bytes() > 0 || write_failed_) ask_for_flush();
}

void Connection::wait_for_room() {
  if (write_failed_) return;
  awaiting_room_ = true;
  socket_.async_wait(Socket::wait_write, guarded([this](asio::error_code) {
                       awaiting_room_ = false;
                       ask_for_flush();
                     }));
}

Connection::Parcel Connection::pack() {
  if (tls_ && records_out_.size() < kMostEncryptedBytes) {
    const std::string_view frames = frames_out_.view().substr(0, kMostEncryptedBytes);
    tls_->encrypt(frames);
    frames_out_.take(frames.size());
    tls_->take_output(records_out_.tail());
  }
  if (ring_out_) {
    frames_out_.take(rings_->write(frames_out_.view()));
    if (rings_->take_owed_bell()) records_out_.tail() += '\0';
  }
  Parcel parcel{.descriptor = socket_.native_handle(), .bytes = outgoing().view()};
  if (tls_ && !parcel.bytes.empty()) {
    const Instant now = BootClock::now();
    parcel.after_pause = now - std::exchange(packed_at_, now) > kPause;
  }
  return parcel;
}

void Connection::Parcel::send() {
  if (bytes.empty()) return;
  if (after_pause) delay_acknowledgements(descriptor);
  const ssize_t count = ::send(descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (count < 0) error = {errno, asio::error::get_system_category()};
  sent = std::max<ssize_t>(count, 0);
}

void Connection::note_sent(const Parcel& parcel) {
  outgoing().take(parcel.sent);
  if (!parcel.error || parcel.error == asio::error::would_block) return;
  // The reading side ends the connection, after the peer's last messages.
  write_failed_ = true;
  if (parting_reason_.empty()) parting_reason_ = parcel.error.message();
}

void Connection::write() {
  Parcel parcel = pack();
  parcel.send();
  note_sent(parcel);
}

void Connection::close() {
  if (std::exchange(phase_, Phase::closed) == Phase::closed) return;
  if (!parcel_out_) shut();
  deadline_.cancel();
  race_.reset();
}

void Connection::shut() {
  if (!tls_failed_) multiplexer_.drain(frames_out_.tail());
  try {
    do {
      const size_t before = ready_bytes();
      write();
      if (ready_bytes() >= before) break;
    } while (!write_failed_);
  } catch (const std::runtime_error&) {  // TLS or the ring has failed, and takes no more frames.
    frames_out_ = {};
  }
  asio::error_code ignored;
  socket_.close(ignored);
}

void Connection::fail(const std::string& reason) {
  if (phase_ == Phase::closed) return;
  close();
  owner_.failed(*this, reason);
}

}  // namespace larch::net
