#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include "gateway/omi/port/suspects.h"

namespace larch::omi {

// Finds who reads a connection. Linux tells anybody when a socket has been read, and which processes have
// run. So one that didn't run between the sending of a reply and its reading is not the program.
// It holds up the port's thread meanwhile, so that no other reply wakes a neighbour. Hence its time is
// rationed.
class ReplyWatch {
 public:
  enum class Need { first, again };  // The last leaves some time for others' first.

  // Sends the reply in any case. It leaves `readers` as they are if it has no time, or the reply isn't soon
  // read.
  void send(Need need, uid_t user, Readers& readers, absl::FunctionRef<void()> write,
            absl::FunctionRef<bool()> is_read);

 private:
  Instant paid_for_at_;
};

}  // namespace larch::omi
