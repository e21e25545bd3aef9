#pragma once

#include "wire/cluster_messages.h"

namespace larch::server {

// An agent's wish for a Receipt, which came with a request.
struct Claim {
  EscrowId escrow;
  wire::Receipt receipt;
  bool frees_locks = false;
};

}  // namespace larch::server
