#include "net/tls/seal.h"

#include <openssl/cms.h>

#include "net/tls/openssl.h"

namespace larch::net {
namespace {

using Signature = std::unique_ptr<CMS_ContentInfo, decltype(&CMS_ContentInfo_free)>;

openssl::Owned<BIO> reader_of(std::string_view bytes) {
  return openssl::Owned<BIO>(BIO_new_mem_buf(bytes.data(), static_cast<int>(bytes.size())));
}

}  // namespace

std::string seal(const Tls& tls, std::string_view bytes) {
  const auto context = tls.context();
  const Signature signature(
      CMS_sign(SSL_CTX_get0_certificate(context.get()), SSL_CTX_get0_privatekey(context.get()), nullptr,
               reader_of(bytes).get(), CMS_BINARY | CMS_DETACHED | CMS_NOSMIMECAP),
      CMS_ContentInfo_free);
  const openssl::Owned<BIO> out(BIO_new(BIO_s_mem()));
  openssl::require(signature && i2d_CMS_bio(out.get(), signature.get()) == 1, "can't sign a message");
  char* start = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(out.get(), &start));
  return {start, size};
}

std::string sealer_of(const Tls& tls, std::string_view bytes, std::string_view seal) {
  const Signature signature(d2i_CMS_bio(reader_of(seal).get(), nullptr), CMS_ContentInfo_free);
  const bool is_signed = signature && CMS_verify(signature.get(), nullptr, nullptr, reader_of(bytes).get(),
                                                 nullptr, CMS_BINARY | CMS_NO_SIGNER_CERT_VERIFY) == 1;
  ERR_clear_error();
  if (!is_signed) return "";
  X509* signer = nullptr;
  CMS_SignerInfo_get0_algs(sk_CMS_SignerInfo_value(CMS_get0_SignerInfos(signature.get()), 0), nullptr,
                           &signer, nullptr, nullptr);
  if (openssl::flaw_of(*signer, *SSL_CTX_get_cert_store(tls.context().get())) != X509_V_OK) return "";
  return openssl::subject_field(*signer, NID_commonName);
}

}  // namespace larch::net
