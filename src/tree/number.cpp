#include "tree/number.h"

#include <algorithm>
#include <utility>

#include "tree/status.h"

namespace larch {
namespace {

__extension__ using Wide = __int128;

constexpr uint64_t kLeastOfMostDigits = 100'000'000'000'000'000;

[[noreturn]] void throw_inexact(const std::string& what) {
  throw Error(
      Status::limit,
      what + " can't be stored exactly: M numbers have 18 significant digits, from 1E-43 to below 1E47");
}

bool skip(std::string_view& text, char expected) {
  if (!text.starts_with(expected)) return false;
  text.remove_prefix(1);
  return true;
}

struct Mantissa {
  uint64_t digits = 0;
  int64_t exponent = 0;
  bool exact = true;
  int64_t first_loss = 0;  // Unless exact: the power of ten of the first digit that was lost.
};

// Takes digits with at most one point.
Mantissa take_mantissa(std::string_view& text) {
  Mantissa mantissa;
  bool fraction = false;
  int64_t dropped = 0;
  int64_t dropped_at_first_loss = 0;
  for (; !text.empty(); text.remove_prefix(1)) {
    const char c = text.front();
    if (c == '.' && !fraction) {
      fraction = true;
    } else if (!is_digit(c)) {
      break;
    } else if (mantissa.digits < kLeastOfMostDigits) {
      mantissa.digits = mantissa.digits * 10 + static_cast<uint64_t>(c - '0');
      if (fraction) --mantissa.exponent;
    } else {
      ++dropped;
      if (c != '0' && std::exchange(mantissa.exact, false)) dropped_at_first_loss = dropped;
      if (!fraction) ++mantissa.exponent;
    }
  }
  mantissa.first_loss = mantissa.exponent - dropped_at_first_loss;
  return mantissa;
}

int64_t take_exponent(std::string_view& text) {
  constexpr int64_t kOutOfAnyRange = 1'000'000'000'000;
  std::string_view rest = text;
  if (!skip(rest, 'E')) return 0;
  const bool negative = skip(rest, '-');
  if (!negative) skip(rest, '+');
  int64_t exponent = 0;
  while (!rest.empty() && is_digit(rest.front())) {
    exponent = std::min(exponent * 10 + (rest.front() - '0'), kOutOfAnyRange);
    rest.remove_prefix(1);
    text = rest;
  }
  return negative ? -exponent : exponent;
}

// A number as it is written: digits * 10^exponent, and what didn't fit.
struct Written : Mantissa {
  bool negative = false;
};

Written take_written(std::string_view& text) {
  bool negative = false;
  for (; text.starts_with('+') || text.starts_with('-'); text.remove_prefix(1)) {
    if (text.front() == '-') negative = !negative;
  }
  Written written{take_mantissa(text), negative};
  const int64_t exponent = take_exponent(text);
  written.exponent += exponent;
  written.first_loss += exponent;
  return written;
}

}  // namespace

std::optional<Number> Number::make(bool negative, uint64_t digits, int64_t exponent) {
  Number number;
  if (digits == 0) return number;
  for (; digits % 10 == 0; digits /= 10) ++exponent;
  int count = 1;
  for (uint64_t power = 10; digits >= power && count <= kMaxDigits; power *= 10) ++count;
  if (count > kMaxDigits || exponent + count < kMinMagnitude || exponent + count > kMaxMagnitude) return {};
  number.digits_ = digits;
  number.exponent_ = static_cast<int16_t>(exponent);
  number.digit_count_ = static_cast<uint8_t>(count);
  number.negative_ = negative;
  return number;
}

std::optional<Number> Number::canonical(std::string_view text) {
  if (text == "0") return Number();
  const bool negative = skip(text, '-');
  if (text.empty() || text.front() == '0' || !is_digit(text.back())) return {};
  if (text.back() == '0' && text.find('.') != std::string_view::npos) return {};
  const Mantissa mantissa = take_mantissa(text);
  if (!text.empty() || !mantissa.exact) return {};
  return make(negative, mantissa.digits, mantissa.exponent);
}

Number Number::take(std::string_view& text) {
  const Written written = take_written(text);
  const auto number = make(written.negative, written.digits, written.exponent);
  if (!number || !written.exact) throw_inexact("a number");
  return *number;
}

Number Number::take_leading_digits(std::string_view& text) {
  const Written written = take_written(text);
  const auto number = make(written.negative, written.digits, written.exponent);
  const bool too_large = !number && written.exponent > 0;
  if (too_large || (!written.exact && written.first_loss >= 0)) throw_inexact("a number");
  return number.value_or(Number());
}

Number Number::read_amount(std::string_view text) {
  std::string_view again = text;
  const Number amount = take_leading_digits(text);
  return amount.digits_ == 0 ? take(again) : amount;
}

std::string Number::text() const {
  std::string text = std::to_string(digits_);
  if (exponent_ >= 0) {
    text.append(static_cast<size_t>(exponent_), '0');
  } else {
    if (magnitude() < 0) text.insert(0, static_cast<size_t>(-magnitude()), '0');
    text.insert(static_cast<size_t>(std::max(magnitude(), 0)), 1, '.');
  }
  if (negative_) text.insert(0, 1, '-');
  return text;
}

Number Number::operator+(const Number& other) const {
  if (digits_ == 0) return other;
  if (other.digits_ == 0) return *this;
  // Further apart than this, the sum's first and last digits don't fit together, whatever cancels.
  if (std::abs(exponent_ - other.exponent_) > kMaxDigits) throw_inexact("the sum");

  const int exponent = std::min(exponent_, other.exponent_);
  const auto aligned = [exponent](const Number& number) {
    Wide digits = number.digits_;
    for (int place = exponent; place < number.exponent_; ++place) digits *= 10;
    return number.negative_ ? -digits : digits;
  };
  const Wide sum = aligned(*this) + aligned(other);
  const Wide size = sum < 0 ? -sum : sum;
  // Only equal exponents can leave trailing zeros, and then the sum fits 64 bits.
  const auto number = size > UINT64_MAX ? std::nullopt : make(sum < 0, static_cast<uint64_t>(size), exponent);
  if (!number) throw_inexact("the sum");
  return *number;
}

Number Number::plus_dropping_fractions(const Number& amount) const {
  if (digits_ == 0 || amount.digits_ == 0) return *this + amount;
  // M keeps 18 digits of the larger operand, and as much of the other as lines up with them.
  int place = std::max(magnitude(), amount.magnitude()) - kMaxDigits;
  bool whole_digit_lost = false;
  const auto cut = [&](const Number& number) {
    auto digits = static_cast<int64_t>(number.digits_);
    for (int at = number.exponent_; at > place; --at) digits *= 10;
    for (int at = number.exponent_; at < place; ++at, digits /= 10)
      whole_digit_lost |= at >= 0 && digits % 10 != 0;
    return number.negative_ ? -digits : digits;
  };
  const int64_t before = cut(*this);
  int64_t sum = before + cut(amount);
  if (sum == before) return *this + amount;
  if (static_cast<uint64_t>(std::abs(sum)) >= 10 * kLeastOfMostDigits) {
    whole_digit_lost |= place++ >= 0 && sum % 10 != 0;
    sum /= 10;
  }
  const auto number = make(sum < 0, static_cast<uint64_t>(std::abs(sum)), place);
  const bool too_large = !number && place > 0;
  return whole_digit_lost || too_large ? *this + amount : number.value_or(Number());
}

}  // namespace larch
