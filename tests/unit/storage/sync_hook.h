#pragma once

#include <functional>

#include "storage/files/file.h"

namespace larch::storage {

// While it lives, each fdatasync of the program first calls this with the file's path, on its own thread.
class SyncHook {
 public:
  explicit SyncHook(std::function<void(const Path&)> before);
  SyncHook(const SyncHook&) = delete;
  SyncHook& operator=(const SyncHook&) = delete;
  ~SyncHook();  // Waits for the calls in progress.
};

}  // namespace larch::storage
