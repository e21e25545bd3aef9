#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace larch {

// An M number: a decimal of at most 18 significant digits that is 0, or at least 1E-43 and below 1E47.
// Where M would drop a digit, this throws Error (`limit`), except where it says otherwise.
class Number {
 public:
  static constexpr int kMaxDigits = 18;
  static constexpr int kMinMagnitude = -42;
  static constexpr int kMaxMagnitude = 47;

  Number() = default;
  // digits * 10^exponent, or nothing if that is not an M number.
  static std::optional<Number> make(bool negative, uint64_t digits, int64_t exponent);
  // The number whose text() is exactly this. Only such text is a numeric subscript.
  static std::optional<Number> canonical(std::string_view text);
  // Reads text as M does: "3 apples" is 3, and "apples" is 0.
  static Number read(std::string_view text) { return take(text); }
  // As read(), and removes what it read from the text.
  static Number take(std::string_view& text);
  // As take(), but drops the digits of a fraction that don't fit, as M does.
  static Number take_leading_digits(std::string_view& text);
  // Reads the amount of an increment in that way. Throws if all of it would be dropped.
  static Number read_amount(std::string_view text);

  bool negative() const { return negative_; }
  uint64_t digits() const { return digits_; }  // With no trailing zero.
  int digit_count() const { return digit_count_; }
  int magnitude() const { return exponent_ + digit_count_; }  // The number is 0.digits * 10^magnitude.
  std::string text() const;

  Number operator+(const Number& other) const;
  // M's sum, in which a fraction may lose digits. Where M would lose whole digits or add nothing, it is the
  // exact sum, so it throws if that is not an M number.
  Number plus_dropping_fractions(const Number& amount) const;

 private:
  uint64_t digits_ = 0;
  int16_t exponent_ = 0;
  uint8_t digit_count_ = 0;
  bool negative_ = false;
};

constexpr bool is_digit(char c) { return c >= '0' && c <= '9'; }

}  // namespace larch
