#include "net/tls/tls_session.h"

#include <fmt/chrono.h>

namespace larch::net {
namespace {

std::string wall_clock() { return fmt::format("{:%F %T} UTC", fmt::gmtime(std::time(nullptr))); }

std::string explain_verdict(int verdict) {
  switch (verdict) {
    case X509_V_ERR_CERT_NOT_YET_VALID:
      return fmt::format(
          "the peer's certificate is not yet valid by this machine's clock, which says {}: check that clock",
          wall_clock());
    case X509_V_ERR_CERT_HAS_EXPIRED:
      return fmt::format(
          "the peer's certificate has expired by this machine's clock, which says {}: check that clock, or "
          "renew the certificates",
          wall_clock());
    default:
      return std::string("the peer's certificate is not valid in this cluster: ") +
             X509_verify_cert_error_string(verdict);
  }
}

// Empties this thread's error queue.
std::string explain_error() {
  const int code = ERR_GET_REASON(ERR_peek_error());
  std::string cause = "TLS: " + openssl::take_error();
  switch (code) {
    case SSL_R_SSLV3_ALERT_BAD_CERTIFICATE:
      return "the peer refused our certificate, which may be too new for its clock: check that clock (" +
             cause + ")";
    case SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED:
      return "the peer says that our certificate has expired: check its clock, or renew the certificates (" +
             cause + ")";
    case SSL_R_DECRYPTION_FAILED_OR_BAD_RECORD_MAC:
    case SSL_R_SSLV3_ALERT_BAD_RECORD_MAC:
      return "bytes were damaged on the way (" + cause + ")";
    default:
      return cause;
  }
}

}  // namespace

TlsSession::TlsSession(const Tls& tls, bool dialled, uint64_t records_per_key)
    : ssl_(SSL_new(tls.context().get())), records_per_key_(records_per_key) {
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
  peer.rights = openssl::rights_of(*certificate);
}

size_t TlsSession::decrypt(std::span<char> space) {
  if (BIO_ctrl_pending(SSL_get_rbio(ssl_.get())) == 0 && SSL_pending(ssl_.get()) == 0) return 0;
  size_t size = 0;
  const int result = SSL_read_ex(ssl_.get(), space.data(), space.size(), &size);
  if (result != 1) throw_unless_waiting(result);
  return size;
}

void TlsSession::encrypt(std::string_view bytes) {
  if (bytes.empty()) return;
  if (records_ >= records_per_key_) {
    records_ = 0;
    // The peer counts what it sends for itself.
    if (SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) throw TlsError(explain_error());
  }
  records_ += (bytes.size() + kTlsRecordBytes - 1) / kTlsRecordBytes;
  size_t written = 0;
  if (SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &written) != 1) throw TlsError(explain_error());
}

void TlsSession::throw_unless_waiting(int result) {
  const int error = SSL_get_error(ssl_.get(), result);
  if (error == SSL_ERROR_WANT_READ) return;
  if (error == SSL_ERROR_ZERO_RETURN) throw std::runtime_error("the peer closed the connection");
  const std::string reason = explain_error();
  const auto verdict = static_cast<int>(SSL_get_verify_result(ssl_.get()));
  throw TlsError(verdict == X509_V_OK ? reason : explain_verdict(verdict));
}

}  // namespace larch::net
