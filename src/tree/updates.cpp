#include <fmt/core.h>

#include <algorithm>
#include <cstring>

#include "base/overloaded.h"
#include "tree/number.h"
#include "tree/operations.h"

namespace larch {
namespace {

[[noreturn]] void throw_too_long() {
  throw Error(Status::limit,
              fmt::format("the new value would be over the limit of {} bytes", kMaxValueBytes));
}

// `before`, then `count` copies of `padding`, then `value` and `after`.
std::string splice(std::string_view before, std::string_view padding, size_t count, std::string_view value,
                   std::string_view after) {
  if (count > kMaxValueBytes) throw_too_long();
  const size_t size = before.size() + padding.size() * count + value.size() + after.size();
  if (size > kMaxValueBytes) throw_too_long();
  std::string result;
  result.reserve(size);
  result.append(before);
  // By doubling, since a byte at a time takes milliseconds.
  const size_t padded = before.size() + padding.size() * count;
  if (count > 0) result.append(padding);
  while (result.size() < padded)
    result.append(result, before.size(), std::min(result.size() - before.size(), padded - result.size()));
  return result.append(value).append(after);
}

// memmem takes linear time whatever the delimiter, and string_view::find doesn't.
size_t find(std::string_view text, std::string_view delimiter, size_t from) {
  if (from >= text.size()) return std::string_view::npos;
  const void* found = memmem(&text[from], text.size() - from, delimiter.data(), delimiter.size());
  return found == nullptr ? std::string_view::npos
                          : static_cast<size_t>(static_cast<const char*>(found) - text.data());
}

std::string replace(const SetPiece& set, std::string_view old, size_t first, size_t last) {
  if (set.delimiter.empty()) return splice(first == 1 ? "" : old, "", 0, set.value, "");
  size_t start = 0;
  for (size_t piece = 1; piece < first; ++piece) {
    const size_t end = find(old, set.delimiter, start);
    if (end == std::string_view::npos) return splice(old, set.delimiter, first - piece, set.value, "");
    start = end + set.delimiter.size();
  }
  size_t end = find(old, set.delimiter, start);
  for (size_t piece = first; piece < last && end != std::string_view::npos; ++piece) {
    end = find(old, set.delimiter, end + set.delimiter.size());
  }
  return splice(old.substr(0, start), "", 0, set.value, old.substr(std::min(end, old.size())));
}

std::string replace(const SetExtract& set, std::string_view old, size_t first, size_t last) {
  const std::string_view before = old.substr(0, first - 1);
  return splice(before, " ", first - 1 - before.size(), set.value, old.substr(std::min(last, old.size())));
}

Number sum_of(std::string_view old, std::string_view amount, Sums sums) {
  if (sums == Sums::exact) return Number::read(old) + Number::read(amount);
  return Number::take_leading_digits(old).plus_dropping_fractions(Number::read_amount(amount));
}

}  // namespace

const Key& key_of(const Update& update) {
  return std::visit([](const auto& held) -> const Key& { return held.key; }, update);
}

Span span_of(const Update& update) {
  return std::holds_alternative<Kill>(update) ? Span::subtree(key_of(update)) : Span::node(key_of(update));
}

std::optional<std::string> updated_value(const Update& update, std::optional<std::string_view> old_value,
                                         Sums sums) {
  using Value = std::optional<std::string>;
  const std::string_view old = old_value.value_or("");
  return std::visit(
      Overloaded{[](const Set& set) -> Value { return set.value; },
                 [&](const Increment& add) -> Value { return sum_of(old, add.by, sums).text(); },
                 [](const Kill& /*kill*/) { return Value(); }, [](const Zkill& /*zkill*/) { return Value(); },
                 [&](const auto& part) -> Value {
                   const int64_t first = std::max<int64_t>(part.first, 1);
                   if (part.last < first) return Value(old_value);
                   return replace(part, old, static_cast<size_t>(first), static_cast<size_t>(part.last));
                 }},
      update);
}

bool needs_old_value(const Update& update) {
  return std::holds_alternative<Increment>(update) || std::holds_alternative<SetPiece>(update) ||
         std::holds_alternative<SetExtract>(update);
}

}  // namespace larch
