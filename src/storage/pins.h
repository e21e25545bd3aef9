#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>
#include <vector>

namespace larch::storage {

// The pinned views that still hold on to memtables and files. Any thread may call.
class Pins {
 public:
  class Pin {
   public:
    virtual ~Pin() = default;
    // Lets go of all that it holds. Its reads fail from now on.
    virtual void revoke() = 0;
  };

  void add(Pin& pin);
  void remove(Pin& pin);
  // The newest is always spared.
  void revoke_oldest_while(absl::FunctionRef<bool()> too_much);
  uint64_t revoked() const { return revoked_; }

 private:
  std::mutex mutex_;
  std::vector<Pin*> pins_;  // The oldest first.
  std::atomic<uint64_t> revoked_ = 0;
};

}  // namespace larch::storage
