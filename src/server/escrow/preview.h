#pragma once

#include <optional>

#include "state/machine.h"
#include "tree/provenance.h"

namespace larch::server {

struct LockProbe {
  SessionId session;
  uint64_t serial = 0;
  std::vector<ClaimedLock> locks;
  std::vector<state::TakenLock> taken;
};

// Asks the applying thread what a logged request is going to answer, or else which of a claim's locks are
// taken.
struct Preview {
  Term term;
  InputNumber input;
  wire::Request request;
  std::optional<Result> result;
  std::optional<LockProbe> probe;

  void run(state::Machine& machine) {
    if (probe) {
      probe->taken = machine.find_taken(probe->session, probe->locks);
    } else {
      result = machine.preview(request);
    }
  }
};

}  // namespace larch::server
