#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "server/escrow/receipt_wish.h"
#include "server/leader/proposer.h"
#include "wire/flat_spans.h"
#include "wire/write_set.h"

namespace larch::server {

// What a transaction read, and how far that has been checked.
struct Reading {
  FlatReads reads;                     // With the dates of LatestWrites.
  InputNumber checked;                 // No write through this date need be looked at again.
  std::optional<InputNumber> applied;  // The last input that had, at the last look.
  InputNumber logged;                  // The last write that had been logged then.
  InputNumber awaited;                 // Through this one, those may write what it read, or not.
  bool has_waited = false;
  std::optional<Refusal> doubt;  // The history can't tell, so only its proof can.
  std::optional<Refusal> loss;
};

// A session's input on its way to the log.
struct Submission {
  SessionId session;
  state::Input input;
  std::vector<Span> writes;  // None is empty.
  Haste haste = Haste::at_once;
  std::optional<ReceiptWish> wish;
  std::vector<WriteSet::Mark> marks;  // Of `writes`.
  std::unique_ptr<Reading> reading;
  InputNumber guesses_checked;
  Instant recalled = kNever;               // When no cache was first found to be in its way.
  std::optional<std::vector<Span>> frees;  // Taken out of its wire::Request.
};

}  // namespace larch::server
