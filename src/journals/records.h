#pragma once

#include <chrono>
#include <cstring>
#include <optional>

#include "tree/operations.h"

// The layout of a journal's records, each of which is given as its bytes.
namespace larch::journals {

using Time = std::chrono::seconds;  // Since 1970, by the site's clock.

// One update of a transaction.
struct Part {
  Update update;
  uint32_t rank = 0;  // Among its transaction's in all regions.
  bool is_of_trigger = false;
  bool may_fire_triggers = false;  // Its global has some.
  bool only_fires = false;         // A ZTRIGGER, whose `update` is none.
};

struct Record {
  enum class Kind : uint8_t { alone, part, commit };
  Kind kind = Kind::alone;
  Time time{};
  uint64_t number = 0;   // Each database file numbers its own transactions, from 1.
  uint64_t token = 0;    // The same in each region that a transaction wrote to.
  uint32_t regions = 0;  // Of a commit.
  std::optional<Part> part;
};

// Zero if it lies past the end.
template <class Number>
Number number_at(std::string_view bytes, size_t offset) {
  Number number{};
  if (offset + sizeof number <= bytes.size()) std::memcpy(&number, &bytes[offset], sizeof number);
  return number;
}

// These two take bytes that may start with a record.
uint32_t claimed_size(std::string_view bytes);
std::string_view first_record(std::string_view bytes);  // Empty unless both its ends are there.

bool ends_file(std::string_view record);
// Images of blocks and padding, which are neither checked nor used.
bool is_filler(std::string_view record);
// `salt` is the file's.
bool has_right_checksum(std::string_view record, uint32_t offset, uint32_t salt);
// Whether it would be a sound update if it had another type.
bool is_mistyped_update(std::string_view record, uint32_t offset, uint32_t salt);
// None unless it is an update or a commit.
std::optional<Record> decode(std::string_view record);

}  // namespace larch::journals
