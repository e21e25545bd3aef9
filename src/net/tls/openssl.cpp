#include "net/tls/openssl.h"

#include <array>

#include "base/file.h"

namespace larch::net::openssl {
namespace {

template <class T>
Owned<T> read_object(const std::string& file, T* (*reader)(BIO*, T**, pem_password_cb*, void*),
                     const std::string& kind) {
  const std::string pem = read_file(file);
  const Owned<BIO> input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  const auto no_password = [](char*, int, int, void*) { return -1; };
  Owned<T> object(reader(input.get(), nullptr, no_password, nullptr));
  require(object != nullptr, file + " holds no " + kind);
  return object;
}

}  // namespace

std::string take_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown TLS error";
}

void require(bool succeeded, const std::string& what) {
  if (!succeeded) throw std::runtime_error(what + ": " + take_error());
}

Owned<X509> read_certificate(const std::string& file) {
  return read_object(file, PEM_read_bio_X509, "certificate");
}

Owned<EVP_PKEY> read_key(const std::string& file) {
  return read_object(file, PEM_read_bio_PrivateKey, "private key");
}

int flaw_of(X509& certificate, X509_STORE& authorities) {
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> check(X509_STORE_CTX_new(),
                                                                              X509_STORE_CTX_free);
  require(check && X509_STORE_CTX_init(check.get(), &authorities, &certificate, nullptr) == 1,
          "can't check a certificate");
  if (X509_verify_cert(check.get()) == 1) return X509_V_OK;
  ERR_clear_error();
  return X509_STORE_CTX_get_error(check.get());
}

std::chrono::system_clock::time_point expiry_of(const X509& certificate) {
  std::tm end{};
  require(ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &end) == 1, "a certificate has no end date");
  return std::chrono::system_clock::from_time_t(timegm(&end));
}

std::string subject_field(const X509& certificate, int field) {
  std::array<char, 256> text{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), field, text.data(), text.size());
  return text.data();
}

const char* name_of(wire::Role role) {
  static constexpr std::array kNames = {"server", "agent", "admin", "local"};
  return kNames.at(static_cast<size_t>(role));
}

wire::Role role_of(const X509& certificate) {
  const std::string unit = subject_field(certificate, NID_organizationalUnitName);
  for (const auto role : {wire::Role::server, wire::Role::agent, wire::Role::admin}) {
    if (unit == name_of(role) || unit == std::string(kLimited) + name_of(role)) return role;
  }
  throw std::runtime_error("the certificate names no role");
}

std::string rights_of(const X509& certificate) {
  if (!subject_field(certificate, NID_organizationalUnitName).starts_with(kLimited)) return "";
  const Owned<ASN1_STRING> text(
      static_cast<ASN1_STRING*>(X509_get_ext_d2i(&certificate, NID_netscape_comment, nullptr, nullptr)));
  if (!text || ASN1_STRING_length(text.get()) == 0)
    throw std::runtime_error("the certificate is limited, but names no rights");
  const unsigned char* bytes = ASN1_STRING_get0_data(text.get());
  return {bytes, bytes + ASN1_STRING_length(text.get())};
}

}  // namespace larch::net::openssl
