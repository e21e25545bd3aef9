#pragma once

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <chrono>
#include <memory>
#include <stdexcept>
#include <string>

#include "wire/transport.h"

// What the users of OpenSSL share.
namespace larch::net::openssl {

struct Free {
  void operator()(ASN1_STRING* text) const { ASN1_STRING_free(text); }
  void operator()(BIO* bio) const { BIO_free(bio); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(SSL* ssl) const { SSL_free(ssl); }
  void operator()(X509* certificate) const { X509_free(certificate); }
  void operator()(X509_EXTENSION* extension) const { X509_EXTENSION_free(extension); }
};
template <class T>
using Owned = std::unique_ptr<T, Free>;

// Empties this thread's error queue.
std::string take_error();
// Throws std::runtime_error with `what` and OpenSSL's reason.
void require(bool succeeded, const std::string& what);

// Both throw std::runtime_error, naming the file.
Owned<X509> read_certificate(const std::string& file);
Owned<EVP_PKEY> read_key(const std::string& file);

// Why a peer that trusts these authorities would refuse it, or X509_V_OK.
int flaw_of(X509& certificate, X509_STORE& authorities);
std::chrono::system_clock::time_point expiry_of(const X509& certificate);
std::string subject_field(const X509& certificate, int field);

// A certificate's role is its subject's organizational unit. If it has rights, that starts with kLimited, so
// that a release which would not enforce them refuses it.
inline constexpr std::string_view kLimited = "limited ";
const char* name_of(wire::Role role);
wire::Role role_of(const X509& certificate);
std::string rights_of(const X509& certificate);  // From its comment. Empty if it has no limit.

}  // namespace larch::net::openssl
