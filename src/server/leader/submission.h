#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "server/escrow/receipt_wish.h"
#include "server/leader/findings.h"
#include "server/leader/proposer.h"

namespace larch::server {

// A session's input on its way to the log.
struct Submission {
  SessionId session;
  state::Input input;
  std::vector<Span> writes;  // None is empty.
  Haste haste = Haste::at_once;
  std::optional<ReceiptWish> wish;
  std::unique_ptr<Findings> findings;
};

}  // namespace larch::server
