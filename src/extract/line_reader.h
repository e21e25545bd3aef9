#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace larch::extract {

// The longest value takes about half of this when every other byte is written as $ZCH(...).
inline constexpr size_t kMaxLineBytes = 16 << 20;

// Fills the start of the buffer and says how much. Zero is the end.
using Source = std::function<size_t(std::span<char> buffer)>;
Source source_of(int descriptor);  // It throws std::system_error if a read fails.

// Splits a stream at LF in bounded memory, which std::getline can't promise for a file that isn't text.
class LineReader {
 public:
  explicit LineReader(Source source) : source_(std::move(source)) {}

  // The line lasts until the next call. Throws Error (`limit`) if it is longer than kMaxLineBytes.
  std::optional<std::string_view> next();
  bool has_given_a_line_with_no_end() const { return unended_; }

 private:
  Source source_;
  std::string buffer_;
  size_t start_ = 0;
  bool ended_ = false;
  bool unended_ = false;
};

}  // namespace larch::extract
