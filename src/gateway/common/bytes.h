#pragma once

#include <concepts>
#include <limits>
#include <string>
#include <string_view>

#include "base/check.h"
#include "base/codec.h"

// Little-endian integers and counted strings, of which GNP and OMI messages are made.
namespace larch::gateway {

// Throws codec::Malformed when a field runs past the end. Views point into the input.
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : rest_(bytes) {}

  bool done() const { return rest_.empty(); }

  std::string_view take(size_t size) {
    if (size > rest_.size()) run_out();
    const std::string_view taken = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return taken;
  }
  template <std::unsigned_integral T>
  T number() {
    uint64_t value = 0;
    unsigned shift = 0;
    for (const char byte : take(sizeof(T))) {
      value |= uint64_t{static_cast<uint8_t>(byte)} << shift;
      shift += 8;
    }
    return static_cast<T>(value);
  }
  template <std::unsigned_integral Length>
  std::string_view counted() {
    return take(number<Length>());
  }

 private:
  // Apart, so that take() is small enough to be inlined.
  [[noreturn, gnu::cold]] static void run_out() {
    throw codec::Malformed("a field runs past the end of the message");
  }

  std::string_view rest_;
};

class ByteWriter {
 public:
  explicit ByteWriter(size_t expected_bytes = 0) { bytes_.reserve(expected_bytes); }

  ByteWriter& raw(std::string_view bytes) {
    bytes_.append(bytes);
    return *this;
  }
  template <std::unsigned_integral T>
  ByteWriter& number(uint64_t value) {
    LARCH_CHECK(value <= std::numeric_limits<T>::max());
    for (size_t i = 0; i < sizeof(T); ++i) bytes_.push_back(static_cast<char>(value >> (8 * i)));
    return *this;
  }
  template <std::unsigned_integral Length>
  ByteWriter& counted(std::string_view bytes) {
    return number<Length>(bytes.size()).raw(bytes);
  }

  std::string finish() { return std::move(bytes_); }

 private:
  std::string bytes_;
};

}  // namespace larch::gateway
