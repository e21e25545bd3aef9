#pragma once

#include "wire/cluster_messages.h"

namespace larch::server {

// An agent's wish for a Receipt, which came with a request. See wire::Escrowed.
struct ReceiptWish {
  EscrowId escrow;
  wire::ReceiptId tag;
  Duration in_recalls{};
};

}  // namespace larch::server
