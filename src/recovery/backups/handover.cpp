#include "recovery/backups/handover.h"

#include <fcntl.h>
#include <openssl/evp.h>
#include <sys/file.h>

#include "base/check.h"
#include "base/file.h"
#include "storage/files/sealed.h"

namespace larch::recovery {
namespace {

using KeyPair = std::shared_ptr<EVP_PKEY>;

constexpr const char* kPublicHalf = "handover-to";
constexpr const char* kGiven = "handover";
constexpr size_t kPublicBytes = 32;

KeyPair new_pair() {
  KeyPair pair(EVP_PKEY_Q_keygen(nullptr, nullptr, "X25519"), EVP_PKEY_free);
  LARCH_CHECK(pair != nullptr);
  return pair;
}

std::string public_half_of(const KeyPair& pair) {
  std::string bytes(kPublicBytes, '\0');
  size_t size = bytes.size();
  LARCH_CHECK(
      EVP_PKEY_get_raw_public_key(pair.get(), reinterpret_cast<unsigned char*>(bytes.data()), &size) == 1);
  return bytes;
}

storage::Cipher cipher_between(const KeyPair& own, std::string_view others_half) {
  const KeyPair other(EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr,
                                                  reinterpret_cast<const unsigned char*>(others_half.data()),
                                                  others_half.size()),
                      EVP_PKEY_free);
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> exchange(
      EVP_PKEY_CTX_new(own.get(), nullptr), EVP_PKEY_CTX_free);
  storage::Secret shared{};
  size_t size = shared.size();
  if (!other || EVP_PKEY_derive_init(exchange.get()) != 1 ||
      EVP_PKEY_derive_set_peer(exchange.get(), other.get()) != 1 ||
      EVP_PKEY_derive(exchange.get(), shared.data(), &size) != 1)
    throw storage::Damaged("a file that hands over the folder's keys is damaged");
  return {{shared}, kGiven};
}

bool is_locked(const storage::Path& path) {
  return exists(path) && ::flock(storage::File::raw(path, O_RDONLY).descriptor(), LOCK_SH | LOCK_NB) != 0;
}

}  // namespace

Handover::Handover(storage::Path log_folder) : log_folder_(std::move(log_folder)), pair_(new_pair()) {
  remove(log_folder_ / kGiven);
  storage::write_sealed(log_folder_ / kPublicHalf, public_half_of(pair_));
  public_half_ = storage::File::raw(log_folder_ / kPublicHalf, O_RDWR);
  ::flock(public_half_.descriptor(), LOCK_EX);
}

std::string Handover::take() const {
  if (!exists(log_folder_ / kGiven)) return "";
  const std::string given = read_file(log_folder_ / kGiven);
  const storage::Cipher cipher = cipher_between(pair_, given.substr(0, kPublicBytes));
  // It may have been meant for the last process here. This one then began after that change.
  return cipher.decrypt(given.substr(kPublicBytes)).value_or("");
}

bool Handover::is_awaited(const storage::Path& log_folder) {
  if (is_locked(log_folder / kPublicHalf)) return true;
  if (!is_locked(log_folder)) return false;
  throw std::runtime_error("the archive at " + log_folder.string() +
                           " can't take a new key. Restart it with this release, and then try again");
}

void Handover::give(const storage::Path& log_folder, std::string_view keys) {
  const KeyPair own = new_pair();
  const storage::Cipher cipher = cipher_between(own, storage::read_sealed(log_folder / kPublicHalf));
  replace_file(log_folder / kGiven, public_half_of(own) + cipher.encrypt(keys),
               std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
}

}  // namespace larch::recovery
