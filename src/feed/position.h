#pragma once

#include <chrono>
#include <string>
#include <string_view>

#include "base/id.h"

namespace larch::feed {

// Just after one change. Its numbers rise through the log, with gaps, and are the same on every server.
struct Place {
  static constexpr uint64_t kAllInputs = 999'999;
  static constexpr uint64_t kAllChanges = 999'999'999'999;

  Index entry;
  uint64_t input = kAllInputs;  // Of that entry, from 1. Each is one transaction.
  uint64_t change = kAllChanges;
  LARCH_FIELDS(entry, input, change)
  auto operator<=>(const Place&) const = default;

  Place end_of_transaction() const { return {entry, input}; }
};

// A place in one history. A cluster that has lost writes uses the same entries again, and so does another.
struct Position {
  uint64_t epoch = 0;
  Place place;
  uint32_t mark = 0;  // Of the entry. Raft's own entries have none, and no reader is left at one.
  LARCH_FIELDS(epoch, place, mark)
};

// From the readings of its leader's clocks, as a backup's fingerprint is. Never zero.
uint32_t mark_of_entry(std::chrono::microseconds stamp, std::chrono::microseconds elapsed);

// These texts sort as their places do.
std::string text_of(const Place& place);
std::string text_of(const Position& position);
std::string name_of_transaction(const Position& position);
// Both throw Error.
Place parse_place(std::string_view text);
Position parse_position(std::string_view text);

}  // namespace larch::feed
