#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <vector>

#include "base/threads/mutex.h"
#include "state/store.h"

namespace larch::storage {

// The pinned views that still hold on to memtables and files. Any thread may call.
class Pins {
 public:
  class Pin {
   public:
    virtual ~Pin() = default;
    // Lets go of all that it holds. Its reads fail from now on.
    virtual void revoke() = 0;
    virtual bool has_been_read() const = 0;
  };

  void add(Pin& pin, state::Grip grip);
  void remove(Pin& pin);
  // `some` spares the newest. Of whole scans it spares the oldest, so that one ends however often they are
  // begun, and the newest, since the oldest may have been abandoned.
  enum class Spare { some, none };
  void revoke_oldest_while(absl::FunctionRef<bool()> too_much, Spare spare);
  // Only whole scans that were there at the last call too, and still have not begun. Whoever asked for them
  // has probably gone.
  void revoke_idle_scans_while(absl::FunctionRef<bool()> too_much);
  uint64_t revoked() const { return revoked_; }

 private:
  bool is_spared(const Pin* pin) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void forget(Pin* pin) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void revoke(Pin* pin) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  std::vector<Pin*> pins_ ABSL_GUARDED_BY(mutex_);         // The oldest first.
  std::vector<Pin*> whole_scans_ ABSL_GUARDED_BY(mutex_);  // Some of those, in the same order.
  std::vector<Pin*> old_scans_
      ABSL_GUARDED_BY(mutex_);  // Those of them that the last look for idle ones saw.
  std::atomic<uint64_t> revoked_ = 0;
};

}  // namespace larch::storage
