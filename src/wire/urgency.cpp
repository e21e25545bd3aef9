#include "wire/urgency.h"

#include "base/codec.h"
#include "base/parts.h"
#include "wire/escrow.h"

namespace larch::wire {

bool frees_any_lock(const Command& command) {
  bool found = frees_every_lock(command);
  for_each_part<Unlock>(command, [&](const Unlock& /*some*/) { found = true; });
  return found;
}

// A session has only one small write at a time among them, or a flood of those would fill their room too.
bool is_urgent(const Request& request) {
  constexpr size_t kMostBytes = 64 << 10;
  const Command& command = request.command;
  return frees_locks(command) ||
         (is_serial(request) && frees_any_lock(command) && codec::size_of(command) <= kMostBytes);
}

}  // namespace larch::wire
