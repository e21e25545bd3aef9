#pragma once

#include <functional>
#include <span>
#include <string>

#include "net/byte_queue.h"
#include "net/tls/tls_session.h"
#include "wire/flow/multiplexer.h"

namespace larch::net {

// An open connection between machines: its socket, TLS and coding. It belongs to no loop and never waits, so
// any one thread at a time may work it. Every failure is a std::exception, after which it must be closed.
class Link {
 public:
  // With the bytes of frames that have arrived since the message before.
  using Deliver = std::function<void(wire::Message&& message, size_t bytes)>;

  // `unread` was decrypted along with the peer's preamble, and `unsent` has been encrypted already.
  Link(Descriptor socket, TlsSession tls, ByteQueue unread, ByteQueue unsent)
      : socket_(std::move(socket)),
        tls_(std::move(tls)),
        partial_frame_(std::move(unread)),
        records_out_(std::move(unsent)) {}

  // Reads the socket once.
  void read(std::span<char> space, const Deliver& deliver);
  // Delivers what came before the Link was made.
  void read_leftovers(const Deliver& deliver);
  void add(const wire::Message& message);
  // Writes until the socket is full, or all that may leave has.
  void write(Instant now);
  // Sends what it can without waiting.
  void close() noexcept;

  int descriptor() const { return socket_.get(); }
  bool awaits_room() const { return !records_out_.empty() && !write_failed_; }
  size_t ready_bytes() const { return frames_out_.size() + records_out_.size(); }
  const wire::Multiplexer& multiplexer() const { return multiplexer_; }

 private:
  void decrypt(Instant now, const Deliver& deliver);
  void consume(Instant now, std::string_view bytes, const Deliver& deliver);
  bool send_some();

  Descriptor socket_;
  TlsSession tls_;
  ByteQueue partial_frame_;
  size_t undelivered_bytes_ = 0;
  ByteQueue frames_out_;
  ByteQueue records_out_;
  Instant written_at_;
  bool write_failed_ = false;
  bool tls_failed_ = false;
  wire::Multiplexer multiplexer_;
  std::string parting_reason_;  // From a Goodbye or a failed write; says more than the end of input does.
};

}  // namespace larch::net
