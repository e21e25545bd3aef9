#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "state/store.h"

namespace larch::state {

// The committed tree, for other threads: the store, with the large merges in effect laid over it.
// While there are none, a read takes no lock.
class LiveTree {
 public:
  LiveTree(Store& store, std::vector<Merge> merges);

  // Writes changes in which a large merge took effect or ended. Readers see the new merges together with
  // them.
  void write(const Changes& changes, std::vector<Merge> merges);
  // Runs `scan` until no such write came in between.
  void read(absl::FunctionRef<void(Reader&)> scan) const;

 private:
  void publish(std::vector<Merge> merges);

  Store& store_;
  // Rises with each write(). Even: the store alone is the tree.
  std::atomic<uint64_t> version_ = 0;
  mutable std::mutex mutex_;
  std::shared_ptr<const std::vector<Merge>> merges_;  // Guarded by mutex_.
};

}  // namespace larch::state
