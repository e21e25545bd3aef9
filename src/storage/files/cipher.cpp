#include "storage/files/cipher.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <atomic>
#include <climits>
#include <map>

#include "base/check.h"
#include "base/threads/mutex.h"

namespace larch::storage {
namespace {

constexpr int kNonceBytes = 12;
constexpr int kTagBytes = 16;
static_assert(Cipher::kAddedBytes == kNonceBytes + kTagBytes);

struct FolderKeys {
  std::atomic<bool> has_any = false;  // A server has none, and then takes no lock.
  Mutex mutex;
  std::map<Path, Secrets> by_folder ABSL_GUARDED_BY(mutex);
};

// Never destroyed: RocksDB's own threads outlive static destructors.
FolderKeys& folder_keys() {
  static auto* const kKeys = new FolderKeys;
  return *kKeys;
}

Path spelling_of(const Path& path) { return (absolute(path) / "").lexically_normal().parent_path(); }

// The key of the innermost folder that has one, and the rest of the path.
std::optional<std::pair<Secrets, Path>> key_over(const Path& path) {
  FolderKeys& keys = folder_keys();
  if (!keys.has_any) return std::nullopt;
  const Path whole = spelling_of(path);
  const MutexLock lock(keys.mutex);
  for (Path folder = whole;; folder = folder.parent_path()) {
    if (const auto found = keys.by_folder.find(folder); found != keys.by_folder.end())
      return std::pair(found->second, whole.lexically_relative(folder));
    if (!folder.has_relative_path()) return std::nullopt;
  }
}

const unsigned char* octets_of(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// Takes `in` to `out`, which is as long. Encrypting fills in the tag, and decrypting says whether it matches.
bool run_gcm(bool encrypts, const Secret& key, std::string_view nonce, std::string_view context,
             std::string_view in, char* out, char* tag) {
  static const EVP_CIPHER* const kGcm = EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr);
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owned(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* const state = owned.get();
  auto* const into = reinterpret_cast<unsigned char*>(out);
  int count = 0;
  LARCH_CHECK(kGcm != nullptr && state != nullptr);
  LARCH_CHECK(nonce.size() == kNonceBytes && in.size() <= INT_MAX);
  LARCH_CHECK(EVP_CipherInit_ex2(state, kGcm, key.data(), octets_of(nonce), encrypts, nullptr) == 1);
  if (!context.empty())
    LARCH_CHECK(EVP_CipherUpdate(state, nullptr, &count, octets_of(context), std::ssize(context)) == 1);
  if (!in.empty()) {
    LARCH_CHECK(EVP_CipherUpdate(state, into, &count, octets_of(in), std::ssize(in)) == 1);
    LARCH_CHECK(count == std::ssize(in));
  }
  if (!encrypts) LARCH_CHECK(EVP_CIPHER_CTX_ctrl(state, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1);
  if (EVP_CipherFinal_ex(state, into + in.size(), &count) != 1) return false;
  return !encrypts || EVP_CIPHER_CTX_ctrl(state, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1;
}

}  // namespace

Secret random_secret() {
  Secret secret{};
  LARCH_CHECK(RAND_priv_bytes(secret.data(), secret.size()) == 1);
  return secret;
}

void encrypt_under(const Path& folder, const Secrets& keys) {
  FolderKeys& all = folder_keys();
  const MutexLock lock(all.mutex);
  all.by_folder[spelling_of(folder)] = keys;
  all.has_any = true;
}

void encrypt_like(const Path& folder, const Path& other) {
  if (const auto found = key_over(other)) encrypt_under(folder, found->first);
}

bool is_under_a_key(const Path& path) { return key_over(path).has_value(); }

Secrets keys_over(const Path& path) { return key_over(path).value_or(std::pair<Secrets, Path>()).first; }

Cipher::Cipher(Secrets keys, std::string_view name) : keys_(std::move(keys)) {
  LARCH_CHECK(!name.empty() && !keys_.empty());
  for (Secret& own : keys_) {
    const Secret key = own;
    LARCH_CHECK(
        HMAC(EVP_sha256(), key.data(), key.size(), octets_of(name), name.size(), own.data(), nullptr));
  }
}

// The prefixes keep a name that was read from a file from passing for a path.
std::optional<Cipher> Cipher::of(const Path& file, std::string_view name) {
  const auto found = key_over(file);
  if (!found) return std::nullopt;
  return Cipher(found->first, name.empty() ? "path " + found->second.string() : "name " + std::string(name));
}

std::string Cipher::encrypt(std::string_view bytes, std::string_view context) const {
  std::string stored(bytes.size() + kAddedBytes, '\0');
  LARCH_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(stored.data()), kNonceBytes) == 1);
  LARCH_CHECK(run_gcm(/*encrypts=*/true, keys_.front(), {stored.data(), kNonceBytes}, context, bytes,
                      &stored[kAddedBytes], &stored[kNonceBytes]));
  return stored;
}

std::optional<std::string> Cipher::decrypt(std::string_view stored, std::string_view context) const {
  if (stored.size() < kAddedBytes) return std::nullopt;
  std::string bytes(stored.size() - kAddedBytes, '\0');
  std::string tag(stored.substr(kNonceBytes, kTagBytes));
  for (const Secret& key : keys_) {
    if (run_gcm(/*encrypts=*/false, key, stored.substr(0, kNonceBytes), context, stored.substr(kAddedBytes),
                bytes.data(), tag.data()))
      return bytes;
  }
  return std::nullopt;
}

}  // namespace larch::storage
