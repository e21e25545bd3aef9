#include "agent/cache/pointers.h"

#include <algorithm>
#include <cctype>
#include <cstring>

namespace larch::agent {
namespace {

constexpr size_t kMostPointersInRange = 8;
constexpr size_t kMostNodesParsed = 64;  // A short number is part of many others.

bool has(std::string_view text, std::string_view part) {
  return !text.empty() && memmem(text.data(), text.size(), part.data(), part.size()) != nullptr;
}

bool is_in_word(char c) { return std::isalnum(static_cast<unsigned char>(c)) != 0 || c == '.' || c == '-'; }

std::string_view first_word(std::string_view text) {
  return text.substr(0, std::ranges::find_if_not(text, is_in_word) - text.begin());
}

// With its closing zero.
std::string_view take_part(std::string_view& key) {
  const std::string_view part = key.substr(0, key.find('\0') + 1);
  key.remove_prefix(part.size());
  return part;
}

std::optional<Slot> slot_of(std::string_view name, std::string_view text, size_t subscript) {
  if (text == name && subscript != Slot::kValue) return Slot{.subscript = subscript, .whole = true};
  for (size_t at = text.find(name); at != std::string_view::npos; at = text.find(name, at + 1)) {
    if ((at > 0 && is_in_word(text[at - 1])) || first_word(text.substr(at)) != name) continue;
    if (at == 0) return Slot{.subscript = subscript};
    const auto delimiters = static_cast<size_t>(std::ranges::count(text.substr(0, at), text[at - 1]));
    return Slot{.subscript = subscript, .delimiter = text[at - 1], .delimiters = delimiters};
  }
  if (text == name) return Slot{.whole = true};
  return std::nullopt;
}

}  // namespace

std::string Slot::in(std::string_view key, std::string_view value) const {
  const std::string decoded =
      subscript == kValue ? "" : Key{std::string(ancestor_or_self(key, subscript + 1))}.last_subscript();
  std::string_view text = subscript == kValue ? value : decoded;
  for (size_t passed = 0; passed < delimiters; ++passed) {
    const size_t at = text.find(delimiter);
    if (at == std::string_view::npos) return {};
    text.remove_prefix(at + 1);
  }
  return std::string(whole ? text : first_word(text));
}

bool Pointer::is_like(const Pointer& other) const {
  return slot == other.slot && ancestor_of(key, 0) == ancestor_of(other.key, 0) &&
         std::ranges::count(key, '\0') == std::ranges::count(other.key, '\0');
}

void find_pointers(const cache::Range& range, const Key& record, std::vector<Pointer>& found) {
  const std::string name = record.last_subscript();
  const std::string_view encoded = std::string_view(record.bytes).substr(record.parent_bytes().size() - 1);
  if (name.empty() || (!has(range.packed(), encoded) && !has(range.packed(), name))) return;
  const size_t most = found.size() + kMostPointersInRange;
  for (size_t at = 0, parsed = 0; at < range.size() && found.size() < most && parsed < kMostNodesParsed;
       ++at) {
    const std::string_view key = range.key(at);
    if (key.starts_with(record.bytes)) continue;
    if (const auto slot = slot_of(name, range.value(at), Slot::kValue))
      found.push_back({std::string(key), *slot});
    if (!has(key, encoded) && !has(key, name)) continue;
    ++parsed;
    const std::vector<std::string> subscripts = Key{std::string(key)}.subscripts();
    for (size_t subscript = 0; subscript < subscripts.size(); ++subscript) {
      if (const auto slot = slot_of(name, subscripts[subscript], subscript))
        found.push_back({std::string(key), *slot});
    }
  }
}

KeyPattern::KeyPattern(std::string_view example) {
  for (auto part = take_part(example); !part.empty(); part = take_part(example)) parts_.emplace_back(part);
}

void KeyPattern::add(std::string_view example) {
  for (std::string& part : parts_) {
    if (take_part(example) != part) part.clear();
  }
}

bool KeyPattern::matches(std::string_view key) const {
  for (const std::string& part : parts_) {
    const std::string_view given = take_part(key);
    if (given.empty() || (!part.empty() && given != part)) return false;
  }
  return key.empty();
}

Span KeyPattern::span() const {
  Key root;
  for (auto part = parts_.begin(); part != parts_.end() && !part->empty(); ++part) root.bytes += *part;
  return Span::subtree(root);
}

}  // namespace larch::agent
