#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "server/escrow/receipt_wish.h"
#include "server/leader/proposer.h"

namespace larch::server {

// What a transaction read, and how far that has been checked.
struct Reading {
  ReadSpans::Unpacked reads;
  InputNumber checked;
  std::optional<Refusal> doubt;       // The window can't tell, so only its proof can.
  bool needs_rivals_to_fail = false;  // Writes of what it read, whose own tests are yet to come.
};

// A session's input on its way to the log.
struct Submission {
  SessionId session;
  state::Input input;
  std::vector<Span> writes;  // None is empty.
  Haste haste = Haste::at_once;
  std::optional<ReceiptWish> wish;
  std::unique_ptr<Reading> reading;
  InputNumber assumptions_checked;         // A run's guesses and clock.
  Duration last_reading{};                 // Taken out of its ClockTest.
  std::optional<std::vector<Span>> frees;  // Taken out of its wire::Request.
  wire::NoticeId notice;                   // Once the stewards have been told of it.
};

}  // namespace larch::server
