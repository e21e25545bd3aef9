#pragma once

#include "base/id.h"

namespace larch::server {

// An agent's wish for a Receipt, which came with a request. See wire::Escrowed.
struct Claim {
  EscrowId escrow;
  uint64_t tag = 0;
};

}  // namespace larch::server
