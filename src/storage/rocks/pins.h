#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>
#include <vector>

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
  bool is_spared(const Pin* pin) const;
  // These need the mutex.
  void forget(Pin* pin);
  void revoke(Pin* pin);

  std::mutex mutex_;
  std::vector<Pin*> pins_;         // The oldest first.
  std::vector<Pin*> whole_scans_;  // Some of those, in the same order.
  std::vector<Pin*> old_scans_;    // Those of them that the last look for idle ones saw.
  std::atomic<uint64_t> revoked_ = 0;
};

}  // namespace larch::storage
