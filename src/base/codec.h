#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <concepts>
#include <cstdint>
#include <limits>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <tuple>
#include <variant>
#include <vector>

#include "base/fields.h"

// The one binary encoding of messages and stored records.
// An enum E needs a function `constexpr E last_value(E)` beside it, so that decoding can check its range.
// With `unknown_value(E)` too, a value beyond that range is decoded as this one.
namespace larch::codec {

inline constexpr size_t kMaxElements = 1 << 17;

struct Malformed : std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <class T>
concept Record = requires(T& record) {
  record.fields(std::ignore);
};
template <class T>
concept Open = T::kOpen;
template <class T>
concept Growing = requires(T& record) {
  record.added_fields(std::ignore);
};
// A variant's alternative that takes the place of any from a later release. Those must be open records.
template <class T>
concept StandIn = T::kStandsForUnknown;
template <class... Ts>
inline constexpr size_t kStandInAmong = [] {
  constexpr std::array kIsStandIn = {StandIn<Ts>...};
  return std::ranges::find(kIsStandIn, true) - kIsStandIn.begin();
}();

// Comes before a record's added fields. Every value starts with a number, and no number is written so.
inline constexpr std::string_view kAdditionsMark{"\x80\x00", 2};

template <Record T>
void rule_out_another_mark(const T& record) {
  record.fields([]<class First>([[maybe_unused]] const First& first, const auto&... /*rest*/) {
    static_assert(!Growing<First>, "a reader could not tell whose additions come first");
    if constexpr (Record<First> && !Open<First>) rule_out_another_mark(first);
  });
}

// It travels as a vector. After its own elements come any that the sender has encoded once, for many lists.
template <class T>
struct PartlyEncoded : std::vector<T> {
  using std::vector<T>::vector;
  void add_encoded(std::string_view element) {
    ++encoded_count;
    encoded.append(element);
  }

  size_t encoded_count = 0;
  std::string encoded;
};

// Stands in for a string, and keeps only its size.
class Tally {
 public:
  void push_back(char /*byte*/) { ++size_; }
  void append(std::string_view bytes) { size_ += bytes.size(); }
  void replace(size_t /*start*/, size_t length, std::string_view bytes) { size_ += bytes.size() - length; }
  size_t size() const { return size_; }

 private:
  size_t size_ = 0;
};

template <class Out>
class BasicEncoder {
 public:
  explicit BasicEncoder(Out& out) : out_(out) {}

  template <std::unsigned_integral T>
  void put(T number) {
    uint64_t rest = number;
    for (; rest >= 0x80; rest >>= 7) out_.push_back(static_cast<char>(rest | 0x80));
    out_.push_back(static_cast<char>(rest));
  }
  void put(int64_t number) {
    put((static_cast<uint64_t>(number) << 1) ^ static_cast<uint64_t>(number >> 63));
  }
  template <class T>
  requires std::is_enum_v<T>
  void put(T value) { put(static_cast<uint64_t>(value)); }
  template <class Rep, class Period>
  void put(std::chrono::duration<Rep, Period> span) {
    put(static_cast<int64_t>(span.count()));
  }
  void put(std::string_view bytes) {
    put(bytes.size());
    out_.append(bytes);
  }
  template <class T>
  void put(const std::optional<T>& value) {
    put(value.has_value());
    if (value) put(*value);
  }
  template <class T>
  void put(const std::vector<T>& values) {
    put(values.size());
    for (const T& value : values) put(value);
  }
  template <class T>
  void put(const PartlyEncoded<T>& values) {
    put(values.size() + values.encoded_count);
    for (const T& value : values) put(value);
    out_.append(values.encoded);
  }
  template <class... Ts>
  void put(const std::variant<Ts...>& value) {
    put(value.index());
    std::visit([this](const auto& held) { this->put(held); }, value);
  }
  template <Record T>
  void put(const T& record) {
    if constexpr (Growing<T>) {
      static_assert(!Open<T>, "an open record gains fields at its end");
      rule_out_another_mark(record);
      record.added_fields([this](const auto&... field) { this->put_additions(field...); });
    }
    const size_t start = out_.size();
    if constexpr (Open<T>) out_.push_back('\0');
    record.fields([this](const auto&... field) { this->template put_fields<T>(field...); });
    if constexpr (Open<T>) put_length_at(start);
  }

 private:
  template <class T>
  static bool is_unset([[maybe_unused]] const T& field) {
    if constexpr (Dated<T>) return field == T{};
    return false;
  }
  template <class T, class... Ts>
  void put_fields(const Ts&... field) {
    if constexpr ((Dated<Ts> || ...)) {
      static_assert(Open<T>, "a closed record names its new members in LARCH_ADDED_FIELDS");
      size_t place = 0;
      size_t count = 0;
      ((++place, count = is_unset(field) ? count : place), ...);
      put_first(count, field...);
    } else {
      (put(field), ...);
    }
  }
  void put_first(size_t count, const auto&... field) {
    size_t place = 0;
    ((place++ < count ? put(field) : void()), ...);
  }

  // Stops at the last that is set, so that releases with more of them write the same bytes.
  void put_additions() {}
  template <class... Ts>
  void put_additions(const Ts&... field) {
    size_t place = 0;
    size_t count = 0;
    ((++place, count = field == Ts{} ? count : place), ...);
    if (count == 0) return;
    out_.append(kAdditionsMark);
    const size_t start = out_.size();
    out_.push_back('\0');
    put_first(count, field...);
    put_length_at(start);
  }

  // In place of the one byte that was left there, which is usually enough.
  void put_length_at(size_t start) {
    const size_t length = out_.size() - start - 1;
    if (length < 0x80) {
      if constexpr (!std::same_as<Out, Tally>) out_[start] = static_cast<char>(length);
      return;
    }
    std::string bytes;
    BasicEncoder<std::string>(bytes).put(length);
    out_.replace(start, 1, bytes);
  }

  Out& out_;
};

using Encoder = BasicEncoder<std::string>;

// Throws Malformed on any input that an Encoder could not have written.
class Decoder {
 public:
  explicit Decoder(std::string_view in) : in_(in) {}

  bool done() const { return in_.empty(); }
  std::string_view rest() const { return in_; }

  template <std::unsigned_integral T>
  void get(T& number) {
    number = static_cast<T>(bounded(std::numeric_limits<T>::max()));
  }
  void get(int64_t& number) {
    const uint64_t folded = varint();
    number = static_cast<int64_t>((folded >> 1) ^ (0 - (folded & 1)));
  }
  template <class T>
  requires std::is_enum_v<T>
  void get(T& value) {
    constexpr auto kLast = static_cast<uint64_t>(last_value(T{}));
    if constexpr (requires { unknown_value(T{}); }) {
      const uint64_t number = varint();
      value = number <= kLast ? static_cast<T>(number) : unknown_value(T{});
    } else {
      value = static_cast<T>(bounded(kLast));
    }
  }
  template <class Rep, class Period>
  void get(std::chrono::duration<Rep, Period>& span) {
    span = std::chrono::duration<Rep, Period>(next<int64_t>());
  }
  // The view points into the input.
  void get(std::string_view& bytes) {
    const uint64_t size = varint();
    if (size > in_.size()) throw Malformed("a string runs past the end");
    bytes = in_.substr(0, size);
    in_.remove_prefix(size);
  }
  void get(std::string& bytes) { bytes = next<std::string_view>(); }
  template <class T>
  void get(std::optional<T>& value) {
    value.reset();
    if (next<bool>()) get(value.emplace());
  }
  template <class T>
  void get(std::vector<T>& values) {
    values.clear();
    values.resize(bounded(std::min(kMaxElements, in_.size())));
    for (T& value : values) get(value);
  }
  template <class... Ts>
  void get(std::variant<Ts...>& value) {
    using Variant = std::variant<Ts...>;
    static constexpr std::array<void (*)(Decoder&, Variant&), sizeof...(Ts)> kGetters = {
        [](Decoder& from, Variant& into) { from.get(into.template emplace<Ts>()); }...};
    constexpr size_t kStandIn = kStandInAmong<Ts...>;
    const uint64_t kind = kStandIn < sizeof...(Ts) ? varint() : bounded(sizeof...(Ts) - 1);
    kGetters[kind < sizeof...(Ts) ? kind : kStandIn](*this, value);
  }
  template <Record T>
  void get(T& record) {
    if constexpr (Growing<T>) {
      if (in_.starts_with(kAdditionsMark)) {
        in_.remove_prefix(kAdditionsMark.size());
        record.added_fields([this](auto&... field) { this->get_open(field...); });
      }
    }
    if constexpr (Open<T>) {
      record.fields([this](auto&... field) { this->get_open(field...); });
    } else {
      record.fields([&](auto&... field) { (this->get(field), ...); });
    }
  }

  template <class T>
  T next() {
    T value{};
    get(value);
    return value;
  }

 private:
  void get_open(auto&... field) {
    [[maybe_unused]] Decoder inside(next<std::string_view>());
    ((inside.done() ? void() : inside.get(field)), ...);
  }

  uint64_t varint() {
    uint64_t number = 0;
    for (int shift = 0; shift < 64 && !in_.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(in_.front());
      in_.remove_prefix(1);
      number |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return number;
    }
    throw Malformed("a number is cut short or too long");
  }
  uint64_t bounded(uint64_t most) {
    const uint64_t number = varint();
    if (number > most) throw Malformed("a count, type or flag is out of range");
    return number;
  }

  std::string_view in_;
};

template <class T>
std::string encode(const T& value) {
  std::string out;
  Encoder(out).put(value);
  return out;
}

template <class T>
size_t size_of(const T& value) {
  Tally tally;
  BasicEncoder<Tally>(tally).put(value);
  return tally.size();
}

template <class T>
T decode(std::string_view bytes) {
  Decoder decoder(bytes);
  T value = decoder.next<T>();
  if (!decoder.done()) throw Malformed("bytes follow the last field");
  return value;
}

}  // namespace larch::codec
