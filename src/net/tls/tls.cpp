#include "net/tls/tls.h"

#include <utility>

#include "base/file.h"
#include "base/log.h"
#include "net/tls/openssl.h"

namespace larch::net {
namespace {

using openssl::require;

std::shared_ptr<SSL_CTX> new_context() {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  require(context != nullptr, "can't set up TLS");
  SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set1_groups_list(context.get(), "X25519:P-256");
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_verify_depth(context.get(), 0);  // Only the authority itself signs.
  SSL_CTX_set_num_tickets(context.get(), 0);   // A resumed session would skip the certificate's check.
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN);
  return context;
}

std::string contents_of(const TlsFiles& files) {
  return read_file(files.authority) + read_file(files.identity);
}

// An agent or operator may take a new name or new rights. A server's name is its id.
std::string holder_of(const X509& certificate) {
  const wire::Role role = openssl::role_of(certificate);
  return role == wire::Role::server ? openssl::subject_field(certificate, NID_commonName)
                                    : openssl::name_of(role);
}

// All that servers go by when they decide what its holder may do.
std::pair<std::string, std::string> standing_of(const X509& certificate) {
  return {openssl::subject_field(certificate, NID_commonName), openssl::rights_of(certificate)};
}

struct NotYetValid : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Open connections would hide a certificate that nobody accepts, until the next restart or failover.
void check_as_peer(const TlsFiles& files, X509& authority, X509& certificate) {
  const std::unique_ptr<X509_STORE, decltype(&X509_STORE_free)> store(X509_STORE_new(), X509_STORE_free);
  require(store && X509_STORE_add_cert(store.get(), &authority) == 1,
          "can't check " + files.identity.string());
  const int cause = openssl::flaw_of(certificate, *store);
  if (cause == X509_V_OK) return;
  const std::string words = fmt::format("{} or its authority would be refused: {}", files.identity.string(),
                                        X509_verify_cert_error_string(cause));
  if (cause == X509_V_ERR_CERT_NOT_YET_VALID) throw NotYetValid(words);
  throw std::runtime_error(words);
}

// A renewed authority keeps its key and its subject, which has the cluster's id.
void check_renewal(const TlsFiles& files, X509& in_use, X509& authority, X509& certificate) {
  if (X509_NAME_cmp(X509_get_issuer_name(&in_use), X509_get_subject_name(&authority)) != 0 ||
      X509_verify(&in_use, X509_get0_pubkey(&authority)) != 1) {
    ERR_clear_error();
    throw std::runtime_error(files.authority.string() + " is another cluster's authority");
  }
  if (holder_of(certificate) != holder_of(in_use)) {
    throw std::runtime_error(fmt::format("{} was made for {}, and this is {}", files.identity.string(),
                                         holder_of(certificate), holder_of(in_use)));
  }
  check_as_peer(files, authority, certificate);
}

}  // namespace

Tls::Tls(TlsFiles files) : files_(std::move(files)), seen_(contents_of(files_)) {
  load();
  role_ = openssl::role_of(*SSL_CTX_get0_certificate(context_.get()));
  if (role_ != wire::Role::server) revocations_.emplace(files_.authority);
}

void Tls::load() {
  const std::string identity = files_.identity;
  const auto authority = openssl::read_certificate(files_.authority);
  const auto certificate = openssl::read_certificate(identity);
  if (X509_verify(certificate.get(), X509_get0_pubkey(authority.get())) != 1) {
    ERR_clear_error();
    throw std::runtime_error(identity + " was not signed by " + files_.authority.string());
  }
  const auto expiry = std::min(openssl::expiry_of(*authority), openssl::expiry_of(*certificate));
  if (expiry < std::chrono::system_clock::now()) {
    throw std::runtime_error(
        identity + " or its authority has expired by this machine's clock; `larch init --renew` renews them");
  }
  if (context_) check_renewal(files_, *SSL_CTX_get0_certificate(context_.get()), *authority, *certificate);

  auto context = new_context();
  require(X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()), authority.get()) == 1 &&
              SSL_CTX_use_certificate(context.get(), certificate.get()) == 1 &&
              SSL_CTX_use_PrivateKey(context.get(), openssl::read_key(identity).get()) == 1,
          "can't use " + identity);
  if (context_ && standing_of(*certificate) != standing_of(*SSL_CTX_get0_certificate(context_.get())))
    ++changes_of_rights_;
  context_ = std::move(context);
  expiry_ = expiry;
}

void Tls::reload() {
  std::string contents;
  try {
    contents = contents_of(files_);
  } catch (const std::runtime_error&) {  // Counts as a change, so that load() reports it, once.
    contents.clear();
  }
  const MutexLock lock(mutex_);
  const bool is_new = std::exchange(seen_, contents) != contents;
  if (!std::exchange(awaits_start_, false) && !is_new) return;
  try {
    load();
    log::info("loaded the new certificate in {}", files_.identity.string());
  } catch (const NotYetValid& error) {
    awaits_start_ = true;
    if (is_new) log::error("keeping the old certificate until the new one begins: {}", error.what());
  } catch (const std::runtime_error& error) {
    log::error("keeping the old certificate: {}", error.what());
  }
}

std::chrono::system_clock::time_point Tls::expiry() const {
  const MutexLock lock(mutex_);
  return expiry_;
}

std::shared_ptr<ssl_ctx_st> Tls::context() const {
  const MutexLock lock(mutex_);
  return context_;
}

}  // namespace larch::net
