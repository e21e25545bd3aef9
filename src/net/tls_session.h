#pragma once

#include <span>
#include <string>
#include <string_view>

#include "net/network.h"
#include "net/openssl.h"

namespace larch::net {

// TLS over bytes that the caller carries, so that a turn's records leave in one system call.
// Every failure is a std::runtime_error; take_output() then has the alert for the peer.
class TlsSession {
 public:
  TlsSession(const Tls& tls, bool dialled);

  void add_input(std::string_view bytes);
  void take_output(std::string& out);

  // Goes as far as the input allows. True once it is complete.
  bool handshake();
  // Sets the role and the name.
  void identify(Peer& peer) const;

  // Empty when it needs more input. The result points into `space`.
  std::string_view decrypt(std::span<char> space);
  void encrypt(std::string_view bytes);

 private:
  void throw_unless_waiting(int result);

  openssl::Owned<SSL> ssl_;
};

}  // namespace larch::net
