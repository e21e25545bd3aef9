#pragma once

#include <cstdint>
#include <memory>

#include "tree/reader.h"

namespace larch::state {

// What the leader knows of one condition of a group, at the group's place in the log.
enum class Finding : uint8_t { unknown, holds, fails };
constexpr Finding last_value(Finding /*any*/) { return Finding::fails; }

// Throws Error once too much has been read, since a short request can name many long values: `limit` for
// gets, and `unavailable` for cursors.
class MeteredReader final : public Reader {
 public:
  struct Bytes {
    size_t got = 0;
    size_t passed = 0;  // Of the values that cursors came to, which a store unpacks though nobody asks.
  };

  // `who` begins the error's message.
  MeteredReader(Reader& base, Bytes most, const char* who) : base_(base), most_(most), who_(who) {}

  std::optional<std::string> get(std::string_view key) override;
  std::unique_ptr<Cursor> cursor(Span span) override;  // It must not outlast the reader.
  size_t bytes() const { return read_.got + read_.passed; }

 private:
  class MeteredCursor;

  Reader& base_;
  const Bytes most_;
  const char* const who_;
  Bytes read_;
};

// Takes a checked condition. For `answer_bytes`, see RangeCondition::holds.
bool holds(const Condition& condition, Reader& tree, size_t& answer_bytes);

}  // namespace larch::state
