#include "net/links/link.h"

#include <sys/socket.h>

#include "base/codec.h"
#include "net/sockets.h"

namespace larch::net {
namespace {

constexpr size_t kMostEncryptedAtOnce = 256 << 10;
// After a little longer, Linux acknowledges each answer in a packet of its own, even if a request follows.
constexpr Duration kPause = 30ms;

bool is_passing(int error) { return error == EAGAIN || error == EINTR; }

}  // namespace

void Link::read(std::span<char> space, const Deliver& deliver) {
  const ssize_t size = ::recv(socket_.get(), space.data(), space.size(), 0);
  if (size < 0 && is_passing(errno)) return;
  if (size <= 0) {
    if (!parting_reason_.empty()) throw std::runtime_error(parting_reason_);
    throw std::runtime_error(size == 0 ? kClosedByPeer : std::generic_category().message(errno));
  }
  tls_.add_input({space.data(), static_cast<size_t>(size)});
  decrypt(BootClock::now(), deliver);
}

void Link::read_leftovers(const Deliver& deliver) {
  const Instant now = BootClock::now();
  consume(now, {}, deliver);
  decrypt(now, deliver);
}

void Link::decrypt(Instant now, const Deliver& deliver) try {
  std::array<char, kTlsRecordBytes> space;
  while (const size_t size = tls_.decrypt(space)) consume(now, {space.data(), size}, deliver);
} catch (const TlsError&) {
  tls_failed_ = true;
  throw;
}

void Link::consume(Instant now, std::string_view bytes, const Deliver& deliver) try {
  partial_frame_.parse_with(bytes, [&](std::string_view& rest) {
    while (!rest.empty()) {
      undelivered_bytes_ += rest.size();
      std::optional<wire::Message> message = multiplexer_.take(now, rest, frames_out_.tail());
      undelivered_bytes_ -= rest.size();
      if (!message) return;
      note_parting_words(*message, parting_reason_);
      deliver(std::move(*message), std::exchange(undelivered_bytes_, 0));
    }
  });
} catch (const codec::Malformed& error) {
  const wire::Goodbye goodbye = goodbye_for(error);
  add(goodbye);
  throw std::runtime_error(goodbye.reason);
}

void Link::add(const wire::Message& message) {
  if (!write_failed_) multiplexer_.send(message, frames_out_.tail());
}

void Link::write(Instant now) {
  if (multiplexer_.waiting_bytes() > 0) multiplexer_.pump(now, frames_out_.tail());
  if (ready_bytes() == 0 || write_failed_) return;
  if (now - std::exchange(written_at_, now) > kPause) delay_acknowledgements(socket_.get());
  while (send_some() && !frames_out_.empty()) {
  }
}

// Returns whether the socket took all that it was offered.
bool Link::send_some() {
  if (records_out_.size() < kMostEncryptedAtOnce) {
    const std::string_view frames = frames_out_.view().substr(0, kMostEncryptedAtOnce);
    tls_.encrypt(frames);
    frames_out_.take(frames.size());
    tls_.take_output(records_out_.tail());
  }
  const std::string_view records = records_out_.view();
  const ssize_t count = ::send(socket_.get(), records.data(), records.size(), MSG_NOSIGNAL);
  if (count >= 0) {
    records_out_.take(count);
  } else if (!is_passing(errno)) {
    // The reading side ends the connection, after the peer's last messages.
    write_failed_ = true;
    if (parting_reason_.empty()) parting_reason_ = std::generic_category().message(errno);
  }
  return count == std::ssize(records);
}

void Link::close() noexcept try {
  if (tls_failed_) {
    frames_out_ = {};  // Only the alert can still leave.
  } else {
    multiplexer_.drain(frames_out_.tail());
  }
  while (!write_failed_ && send_some() && !frames_out_.empty()) {
  }
} catch (const std::exception&) {  // TLS takes no more frames.
  frames_out_ = {};
}

}  // namespace larch::net
