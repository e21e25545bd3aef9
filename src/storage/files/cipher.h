#pragma once

#include <array>
#include <optional>
#include <vector>

#include "storage/files/file.h"

// All the cryptography of stored files. docs/internals/encryption.md has the formats.
namespace larch::storage {

using Secret = std::array<unsigned char, 32>;
Secret random_secret();
using Secrets = std::vector<Secret>;  // The first encrypts. The others are older, and only decrypt.

// From now on, whatever this process reads or writes under the folder is encrypted with these keys, whether
// through File, sealed.h or RocksDB. Paths count as they are spelled: links are not followed.
void encrypt_under(const Path& folder, const Secrets& keys);
// Likewise, with those that `other` is under, if any.
void encrypt_like(const Path& folder, const Path& other);
bool is_under_a_key(const Path& path);
Secrets keys_over(const Path& path);

// AES-256-GCM with random nonces. Each name gets a key of its own, so no key meets enough nonces to repeat
// one, and what was written under one name fails under another.
class Cipher {
 public:
  static constexpr size_t kAddedBytes = 28;

  Cipher(Secrets keys, std::string_view name);
  // Named for the file's path within its folder, unless another name is given. None outside such a folder.
  static std::optional<Cipher> of(const Path& file, std::string_view name = {});

  // The same `context`, such as an offset, must be given to both. It is not stored.
  std::string encrypt(std::string_view bytes, std::string_view context = {}) const;
  std::optional<std::string> decrypt(std::string_view stored, std::string_view context = {}) const;

 private:
  Secrets keys_;
};

}  // namespace larch::storage
