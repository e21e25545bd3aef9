#include "net/tls_session.h"

namespace larch::net {

TlsSession::TlsSession(const Tls& tls, bool dialled) : ssl_(SSL_new(tls.context().get())) {
  openssl::require(ssl_ != nullptr, "can't start TLS");
  SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  (dialled ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
}

void TlsSession::add_input(std::string_view bytes) {
  size_t written = 0;
  BIO_write_ex(SSL_get_rbio(ssl_.get()), bytes.data(), bytes.size(), &written);
  if (written != bytes.size()) throw std::bad_alloc();
}

void TlsSession::take_output(std::string& out) {
  BIO* output = SSL_get_wbio(ssl_.get());
  const size_t start = out.size();
  const size_t size = BIO_ctrl_pending(output);
  if (size == 0) return;
  out.resize(start + size);
  BIO_read(output, &out[start], static_cast<int>(size));
}

bool TlsSession::handshake() {
  const int result = SSL_do_handshake(ssl_.get());
  if (result != 1) throw_unless_waiting(result);
  return result == 1;
}

void TlsSession::identify(Peer& peer) const {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  if (certificate == nullptr) throw std::runtime_error("the peer has no certificate");
  peer.role = openssl::role_of(*certificate);
  peer.name = openssl::subject_field(*certificate, NID_commonName);
}

std::string_view TlsSession::decrypt(std::span<char> space) {
  if (BIO_ctrl_pending(SSL_get_rbio(ssl_.get())) == 0 && SSL_pending(ssl_.get()) == 0) return {};
  size_t size = 0;
  const int result = SSL_read_ex(ssl_.get(), space.data(), space.size(), &size);
  if (result != 1) throw_unless_waiting(result);
  return {space.data(), size};
}

void TlsSession::encrypt(std::string_view bytes) {
  size_t written = 0;
  if (bytes.empty() || SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &written) == 1) return;
  throw std::runtime_error("TLS: " + openssl::take_error());
}

void TlsSession::throw_unless_waiting(int result) {
  const int error = SSL_get_error(ssl_.get(), result);
  if (error == SSL_ERROR_WANT_READ) return;
  if (error == SSL_ERROR_ZERO_RETURN) throw std::runtime_error("the peer closed the connection");
  std::string reason = "TLS: " + openssl::take_error();
  if (const auto verdict = SSL_get_verify_result(ssl_.get()); verdict != X509_V_OK) {
    reason = std::string("the peer's certificate is not valid in this cluster: ") +
             X509_verify_cert_error_string(verdict);
  }
  throw std::runtime_error(reason);
}

}  // namespace larch::net
