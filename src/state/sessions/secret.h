#pragma once

#include <cstdint>
#include <optional>

namespace larch::state {

// The first 64 bits of the secret's SHA-256.
uint64_t digest_of(uint64_t secret);

// Recognises a session's secret. Only its digest is stored, since a backup is a copy of the store.
class SecretCheck {
 public:
  SecretCheck() = default;
  explicit SecretCheck(uint64_t digest) : digest_(digest) {}

  uint64_t digest() const { return digest_; }
  // For one thread at a time.
  bool accepts(uint64_t secret) const {
    if (accepted_ == secret) return true;
    if (digest_of(secret) != digest_) return false;
    accepted_ = secret;
    return true;
  }

 private:
  uint64_t digest_ = 0;
  mutable std::optional<uint64_t> accepted_;  // Saves a hash for each request.
};

}  // namespace larch::state
