#pragma once

#include <cstdint>
#include <memory>

#include "tree/reader.h"

namespace larch::state {

// Before format 6: what the leader knew of one condition of a group, at the group's place in the log.
// `too_much`: with those before it, it passes a limit on what they read.
enum class Finding : uint8_t { unknown, holds, fails, too_much };
constexpr Finding last_value(Finding /*any*/) { return Finding::too_much; }

// Throws Error once too much has been read, since a short request can name many long values.
class MeteredReader final : public Reader {
 public:
  struct Limits {
    size_t in_all = SIZE_MAX;  // Beyond this, or the next, it throws `limit`.
    size_t got = SIZE_MAX;
    // Beyond these two, `retry`. The first is of the values that cursors came to, which a store unpacks
    // though nobody asks.
    size_t passed = SIZE_MAX;
    size_t before_retry = SIZE_MAX;
  };

  // `who` begins the error's message.
  MeteredReader(Reader& base, const Limits& most, const char* who) : base_(base), most_(most), who_(who) {}

  std::optional<std::string> get(std::string_view key) override;
  std::unique_ptr<Cursor> cursor(Span span) override;  // It must not outlast the reader.
  size_t bytes() const { return got_ + passed_; }

 private:
  class MeteredCursor;

  void check() const;

  Reader& base_;
  const Limits most_;
  const char* const who_;
  size_t got_ = 0;
  size_t passed_ = 0;
};

bool holds(const Condition& condition, Reader& tree);  // It has passed check().
Result failed_condition(size_t position);

}  // namespace larch::state
