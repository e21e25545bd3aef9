#pragma once

#include <span>
#include <string>
#include <string_view>

#include "net/network.h"
#include "net/tls/openssl.h"

namespace larch::net {

inline constexpr size_t kTlsRecordBytes = 16 << 10;

// Damaged bytes, or a certificate that one side refuses. An operator should hear of it.
struct TlsError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// TLS over bytes that the caller carries, so that a turn's records leave in one system call.
// Every failure is a std::runtime_error; take_output() then has the alert for the peer.
class TlsSession {
 public:
  TlsSession(const Tls& tls, bool dialled, uint64_t records_per_key);

  void add_input(std::string_view bytes);
  void take_output(std::string& out);

  // Goes as far as the input allows. True once it is complete.
  bool handshake();
  // Sets what the certificate says.
  void identify(Peer& peer) const;

  // How much of `space` it filled: nothing, when it needs more input.
  size_t decrypt(std::span<char> space);
  void encrypt(std::string_view bytes);

 private:
  void throw_unless_waiting(int result);

  openssl::Owned<SSL> ssl_;
  uint64_t records_per_key_;
  uint64_t records_ = 0;  // Sent under the present key.
};

}  // namespace larch::net
