#pragma once

#include <cstdint>
#include <memory>

#include "tree/reader.h"

namespace larch::state {

// What the leader knows of one condition of a group, at the group's place in the log. `too_much`: with
// those before it, it passes a limit on what they read.
enum class Finding : uint8_t { unknown, holds, fails, too_much };
constexpr Finding last_value(Finding /*any*/) { return Finding::too_much; }

// The message of a MeteredReader's `retry`, by which the leader tells it from others.
constexpr const char* kConditionsUntested = "the leader has yet to test these costly conditions";

// Throws Error once too much has been read, since a short request can name many long values: `limit` for
// gets, and otherwise `retry`, since a leader's findings can spare that reading.
class MeteredReader final : public Reader {
 public:
  struct Bytes {
    size_t got = 0;
    size_t passed = 0;  // Of the values that cursors came to, which a store unpacks though nobody asks.
  };

  // `who` begins the error's message.
  MeteredReader(Reader& base, Bytes most, const char* who, size_t most_in_all = SIZE_MAX)
      : base_(base), most_(most), most_in_all_(most_in_all), who_(who) {}

  std::optional<std::string> get(std::string_view key) override;
  std::unique_ptr<Cursor> cursor(Span span) override;  // It must not outlast the reader.
  size_t bytes() const { return read_.got + read_.passed; }

 private:
  class MeteredCursor;

  void check() const;

  Reader& base_;
  const Bytes most_;
  const size_t most_in_all_;
  const char* const who_;
  Bytes read_;
};

// Takes a checked condition. For `answer_bytes`, see RangeCondition::holds.
bool holds(const Condition& condition, Reader& tree, size_t& answer_bytes);

}  // namespace larch::state
