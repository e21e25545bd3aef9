#include "tree/subscript.h"

#include <array>
#include <optional>

namespace larch::subscript {
namespace {

constexpr char kString = '\xff';
constexpr char kEscape = '\x01';  // Followed by 1 for a zero byte, and by 2 for itself.
constexpr char kZero = '\x80';
constexpr char kNegativeEnd = '\xff';  // Sorts -1 after -1.5.
constexpr int kMagnitudeBias = 0xbe;
constexpr size_t kMaxPairs = Number::kMaxDigits / 2;

std::optional<Number> decode_number(std::string_view encoded) {
  if (encoded.size() == 1 && encoded.front() == kZero) return Number();
  if (encoded.empty()) return {};
  const bool negative = static_cast<uint8_t>(encoded.front()) < static_cast<uint8_t>(kZero);
  if (negative) {
    if (encoded.back() != kNegativeEnd) return {};
    encoded.remove_suffix(1);
  }
  if (encoded.size() < 2 || encoded.size() > 1 + kMaxPairs) return {};

  const unsigned flip = negative ? 0xff : 0;
  const auto byte = [&](size_t at) { return static_cast<uint8_t>(encoded[at]) ^ flip; };
  uint64_t digits = 0;
  for (size_t at = 1; at < encoded.size(); ++at) {
    const unsigned high = (byte(at) - 1) / 16;
    const unsigned low = (byte(at) - 1) % 16;
    if (high > 9 || low > 9 || (at == 1 && high == 0)) return {};
    digits = digits * 100 + (high * 10 + low);
  }
  if (digits % 100 == 0) return {};
  const auto places = static_cast<int64_t>(2 * (encoded.size() - 1));
  return Number::make(negative, digits, static_cast<int64_t>(byte(0)) - kMagnitudeBias - places);
}

}  // namespace

void encode(const Number& number, std::string& out) {
  if (number.digits() == 0) return out.push_back(kZero);
  const unsigned flip = number.negative() ? 0xff : 0;
  const auto pairs = static_cast<size_t>(number.digit_count() + 1) / 2;
  std::array<char, 2 + kMaxPairs> bytes{};
  bytes[0] = static_cast<char>(static_cast<unsigned>(kMagnitudeBias + number.magnitude()) ^ flip);
  uint64_t digits = number.digit_count() % 2 == 0 ? number.digits() : number.digits() * 10;
  for (size_t at = pairs; at > 0; --at, digits /= 100) {
    const auto pair = static_cast<unsigned>(digits % 100);
    bytes[at] = static_cast<char>((pair / 10 * 16 + pair % 10 + 1) ^ flip);
  }
  bytes[pairs + 1] = kNegativeEnd;
  out.append(bytes.data(), pairs + (number.negative() ? 2 : 1));
}

void encode(std::string_view text, std::string& out) {
  if (text.empty()) return void(out.append(kEmpty));
  if (const auto number = Number::canonical(text)) return encode(*number, out);
  out.push_back(kString);
  for (const char c : text) {
    const bool escaped = c == '\0' || c == kEscape;
    if (escaped) out.push_back(kEscape);
    out.push_back(escaped ? static_cast<char>(c + 1) : c);
  }
}

std::string decode(std::string_view encoded) {
  if (!encoded.starts_with(kString)) {
    const auto number = decode_number(encoded);
    return number ? number->text() : "";
  }
  std::string text;
  text.reserve(encoded.size() - 1);
  for (size_t at = 1; at < encoded.size(); ++at) {
    const bool escaped = encoded[at] == kEscape && at + 1 < encoded.size();
    text.push_back(escaped ? static_cast<char>(encoded[++at] - 1) : encoded[at]);
  }
  return text;
}

bool well_formed(std::string_view encoded) {
  if (!encoded.starts_with(kString)) return encoded == kEmpty || decode_number(encoded).has_value();
  const std::string_view text = encoded.substr(1);
  for (size_t at = 0; at < text.size(); ++at) {
    if (text[at] != kEscape) continue;
    if (++at == text.size() || (text[at] != '\x01' && text[at] != '\x02')) return false;
  }
  return !text.empty() && !Number::canonical(text);
}

}  // namespace larch::subscript
