#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "base/threads/mutex.h"
#include "net/tls/revocations.h"
#include "wire/transport.h"

struct ssl_ctx_st;

namespace larch::net {

struct TlsFiles {
  std::filesystem::path authority;  // The cluster's own; no other is trusted.
  std::filesystem::path identity;   // This process's certificate and its key.
};

// This process's side of mutual TLS 1.3. Thread-safe.
class Tls {
 public:
  // Throws std::runtime_error, naming the file and the cause.
  explicit Tls(TlsFiles files);

  // Uses the files for new connections if they have changed. Bad files, and those of another
  // cluster, role or server, are logged and the last good ones kept. A Network calls this before a handshake,
  // at most once a second, and an agent's does every second.
  void reload();
  wire::Role role() const { return role_; }
  // Counts the certificates that came with another name or other rights. Open connections have the old ones.
  uint64_t changes_of_rights() const { return changes_of_rights_; }
  // The earlier end of this certificate and the authority's.
  std::chrono::system_clock::time_point expiry() const;
  std::chrono::seconds expiry_in_seconds() const {
    return std::chrono::floor<std::chrono::seconds>(expiry().time_since_epoch());
  }

  std::shared_ptr<ssl_ctx_st> context() const;
  // Null in a server, which believes only its members about that.
  Revocations* revocations() { return revocations_ ? &*revocations_ : nullptr; }

 private:
  void load() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const TlsFiles files_;
  wire::Role role_{};
  std::atomic<uint64_t> changes_of_rights_ = 0;
  std::optional<Revocations> revocations_;
  mutable Mutex mutex_;
  std::shared_ptr<ssl_ctx_st> context_ ABSL_GUARDED_BY(mutex_);
  std::chrono::system_clock::time_point expiry_ ABSL_GUARDED_BY(mutex_);
  std::string seen_ ABSL_GUARDED_BY(mutex_);           // The files' contents at the last attempt.
  bool awaits_start_ ABSL_GUARDED_BY(mutex_) = false;  // Those were not valid yet.
};

}  // namespace larch::net
