#pragma once

#include <memory>

#include "storage/files/cipher.h"

struct evp_pkey_st;

namespace larch::recovery {

// How a running archive gets its folder's new keys, though all that it was given is the key that they
// replace. It draws a key pair, and leaves the public half beside its log. Calls throw std::runtime_error.
class Handover {
 public:
  // For the process that has locked that folder.
  explicit Handover(storage::Path log_folder);
  // Empty until some have been given.
  std::string take() const;

  // Whether an archive is running there. Throws if one is that would not take them.
  static bool is_awaited(const storage::Path& log_folder);
  static void give(const storage::Path& log_folder, std::string_view keys);

 private:
  storage::Path log_folder_;
  std::shared_ptr<evp_pkey_st> pair_;
  storage::File public_half_;  // Locked, which tells it from an earlier process's.
};

}  // namespace larch::recovery
