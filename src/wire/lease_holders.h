#pragma once

#include "wire/cluster_messages.h"

namespace larch::wire {

// From the leader to the voters: every attachment that may have a cache lease, whoever granted it. One gets
// its first only after an entry that was logged under a list with it has committed.
struct LeaseHolders {
  Term term;
  uint64_t version = 0;  // Rises with each change. Zero, while earlier leaders' leases may run.
  std::vector<Epoch> attachments;
  LARCH_OPEN_FIELDS(term, version, attachments)
};

}  // namespace larch::wire
