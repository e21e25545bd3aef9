#include "net/tls/authority.h"

#include <fmt/core.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include "base/file.h"
#include "net/tls/openssl.h"

namespace larch::net {
namespace {

namespace fs = std::filesystem;
using openssl::Owned;
using openssl::require;

constexpr int kDaysBackdated = 1;  // For machines whose clocks are behind.
constexpr auto kPublic = static_cast<fs::perms>(0644);
constexpr auto kSecret = static_cast<fs::perms>(0600);

uint64_t random_number() {
  uint64_t number = 0;
  require(RAND_bytes(reinterpret_cast<unsigned char*>(&number), sizeof number) == 1, "can't draw a number");
  return number;
}

Owned<EVP_PKEY> new_key() {
  Owned<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  require(key != nullptr, "can't make a key");
  return key;
}

void add_to_subject(X509& certificate, int field, const std::string& text) {
  require(X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), field, MBSTRING_UTF8,
                                     reinterpret_cast<const unsigned char*>(text.c_str()), -1, -1, 0) == 1,
          "can't name a certificate " + text);
}

void add_extension(X509& certificate, int kind, const char* value) {
  const Owned<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, nullptr, kind, value));
  require(extension && X509_add_ext(&certificate, extension.get(), -1) == 1, "can't extend a certificate");
}

Owned<X509> new_certificate(EVP_PKEY& key, const std::string& name, std::chrono::days life) {
  Owned<X509> certificate(X509_new());
  require(certificate && X509_set_version(certificate.get(), X509_VERSION_3) == 1 &&
              ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()), random_number()) == 1 &&
              X509_time_adj_ex(X509_getm_notBefore(certificate.get()), -kDaysBackdated, 0, nullptr) &&
              X509_time_adj_ex(X509_getm_notAfter(certificate.get()), static_cast<int>(life.count()), 0,
                               nullptr) &&
              X509_set_pubkey(certificate.get(), &key) == 1,
          "can't make a certificate");
  add_to_subject(*certificate, NID_commonName, name);
  return certificate;
}

void sign(X509& certificate, const X509& issuer, EVP_PKEY& issuer_key) {
  require(X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer)) == 1 &&
              X509_sign(&certificate, &issuer_key, EVP_sha256()) > 0,
          "can't sign a certificate");
}

// Either may be null.
std::string to_pem(const X509* certificate, const EVP_PKEY* key) {
  const Owned<BIO> output(BIO_new(BIO_s_mem()));
  require(
      (!certificate || PEM_write_bio_X509(output.get(), certificate) == 1) &&
          (!key || PEM_write_bio_PrivateKey(output.get(), key, nullptr, nullptr, 0, nullptr, nullptr) == 1),
      "can't encode a certificate");
  char* text = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(output.get(), &text));
  return {text, size};
}

}  // namespace

void make_authority(const AuthorityFiles& files, std::chrono::days life) {
  if (!fs::exists(files.key)) replace_file(files.key, to_pem(nullptr, new_key().get()), kSecret);
  const auto key = openssl::read_key(files.key);
  const auto certificate = new_certificate(*key, "Larch cluster authority", life);
  add_to_subject(*certificate, NID_organizationName,
                 fs::exists(files.certificate) ? cluster_id_of(files.certificate)
                                               : fmt::format("{:016x}", random_number()));
  add_extension(*certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(*certificate, NID_key_usage, "critical,keyCertSign");
  sign(*certificate, *certificate, *key);
  replace_file(files.certificate, to_pem(certificate.get(), nullptr), kPublic);
}

std::string cluster_id_of(const fs::path& authority_certificate) {
  std::string id =
      openssl::subject_field(*openssl::read_certificate(authority_certificate), NID_organizationName);
  if (id.empty() || id.find_first_not_of("0123456789abcdef") != std::string::npos) {
    throw std::runtime_error(authority_certificate.string() + " was not made by `larch init`");
  }
  return id;
}

std::string name_in(const fs::path& certificate) {
  return openssl::subject_field(*openssl::read_certificate(certificate), NID_commonName);
}

std::string rights_in(const fs::path& certificate) {
  return openssl::rights_of(*openssl::read_certificate(certificate));
}

std::chrono::system_clock::time_point issue_time_of(const fs::path& certificate) {
  std::tm start{};
  require(ASN1_TIME_to_tm(X509_get0_notBefore(openssl::read_certificate(certificate).get()), &start) == 1,
          "a certificate has no start date");
  return std::chrono::system_clock::from_time_t(timegm(&start)) + std::chrono::days(kDaysBackdated);
}

void issue_certificate(const AuthorityFiles& authority, wire::Role role, const std::string& name,
                       std::chrono::days life, const fs::path& identity, const std::string& rights) {
  const auto issuer = openssl::read_certificate(authority.certificate);
  const auto issuer_key = openssl::read_key(authority.key);
  require(X509_check_private_key(issuer.get(), issuer_key.get()) == 1,
          authority.key.string() + " is not the key of " + authority.certificate.string());
  const auto key = new_key();
  const auto certificate = new_certificate(*key, name, life);
  add_to_subject(*certificate, NID_organizationalUnitName,
                 std::string(rights.empty() ? "" : openssl::kLimited) + openssl::name_of(role));
  if (!rights.empty()) add_extension(*certificate, NID_netscape_comment, rights.c_str());
  add_extension(*certificate, NID_basic_constraints, "critical,CA:FALSE");
  add_extension(*certificate, NID_key_usage, "critical,digitalSignature");
  sign(*certificate, *issuer, *issuer_key);
  replace_file(identity, to_pem(certificate.get(), key.get()), kSecret);
}

}  // namespace larch::net
