#include "state/sessions/secret.h"

#include <openssl/sha.h>

#include <array>

#include "base/codec.h"

namespace larch::state {

uint64_t digest_of(uint64_t secret) {
  const std::string bytes = codec::encode(secret);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), hash.data());
  uint64_t digest = 0;
  for (size_t i = 0; i < sizeof(digest); ++i) digest = digest << 8 | hash[i];
  return digest;
}

}  // namespace larch::state
