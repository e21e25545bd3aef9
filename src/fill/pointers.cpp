#include "fill/pointers.h"

#include <algorithm>
#include <cctype>
#include <utility>

#include "tree/subscript.h"

namespace larch::fill {
namespace {

bool is_in_word(char c) { return std::isalnum(static_cast<unsigned char>(c)) != 0 || c == '.' || c == '-'; }

// Empty if the pointer is.
Key record_named(const Rule& rule, std::string_view pointer, std::string_view value) {
  const std::string last = rule.in_value ? "" : Key{std::string(pointer)}.last_subscript();
  const std::string_view name = rule.slot.in(rule.in_value ? value : last);
  const auto& [prefix, suffix] = rule.affixes;
  if (name.empty() || prefix.size() + name.size() + suffix.size() > kMaxKeyBytes) return {};
  return rule.file.child(prefix + std::string(name) + suffix);
}

}  // namespace

std::optional<Slot> Slot::of(std::string_view name, std::string_view text) {
  const bool is_word = std::ranges::all_of(name, is_in_word);
  for (size_t at = text.find(name); at != std::string_view::npos; at = text.find(name, at + 1)) {
    const size_t end = at + name.size();
    const char before = at > 0 ? text[at - 1] : '\0';
    const char after = end < text.size() ? text[end] : '\0';
    if (is_in_word(before) || is_in_word(after)) continue;
    const Slot slot{static_cast<uint8_t>(at > 0 || is_word ? before : after),
                    static_cast<uint32_t>(std::ranges::count(text.substr(0, at), before)), is_word};
    if (slot.in(text) == name) return slot;
  }
  return std::nullopt;
}

std::string_view Slot::in(std::string_view text) const {
  const auto end_of_piece = [&] {
    return delimiter == 0 ? std::string_view::npos : text.find(static_cast<char>(delimiter));
  };
  for (size_t passed = 0; passed < piece; ++passed) {
    const size_t end = end_of_piece();
    if (end == std::string_view::npos) return {};
    text.remove_prefix(end + 1);
  }
  return text.substr(0, is_word ? std::ranges::find_if_not(text, is_in_word) - text.begin() : end_of_piece());
}

std::string_view Rule::match(std::string_view key) const {
  std::string_view rest = key;
  for (const std::string& part : parts) {
    const std::string_view given = subscript::take(rest);
    if (given.empty() || (!part.empty() && given != part)) return {};
  }
  return in_value && !rest.empty() ? std::string_view() : key.substr(0, key.size() - rest.size());
}

Span Rule::span_under(const Key& root) const {
  auto part = parts.begin();
  for (std::string_view rest = root.bytes; !rest.empty(); ++part) {
    if (part == parts.end()) return in_value ? Span{} : Span::subtree(root);
    if (const std::string_view given = subscript::take(rest); !part->empty() && given != *part) return {};
  }
  Key narrowest = root;
  for (; part != parts.end() && !part->empty(); ++part) narrowest.bytes.append(*part).push_back('\0');
  return Span::subtree(narrowest);
}

bool Rule::scan(const SortedNodes& nodes, const Span& span, bool backwards, Visit visit) const {
  std::string_view previous;
  for (size_t first = nodes.lower_bound(span.begin), end = nodes.lower_bound(span.end); first < end;) {
    const size_t at = backwards ? --end : first++;
    const std::string_view pointer = match(nodes.key(at));
    if (pointer.empty() || std::exchange(previous, pointer) == pointer) continue;
    Key record = record_named(*this, pointer, nodes.value(at));
    if (!record.empty() && !visit(pointer, std::move(record))) return false;
  }
  return true;
}

void Rule::follow(const Key& record, const SortedNodes& nodes,
                  absl::FunctionRef<void(Key&& named, uint32_t rank)> visit) const {
  const Span span = span_under(record);
  if (span.empty()) return;
  if (const std::string_view own = in_value ? "" : match(record.bytes); !own.empty()) {
    if (Key named = record_named(*this, own, {}); !named.empty()) visit(std::move(named), 0);
    return;
  }
  uint32_t rank = 0;
  scan(nodes, span, reverse, [&](std::string_view /*pointer*/, Key&& named) {
    visit(std::move(named), rank);
    return ++rank < most;
  });
}

bool Itinerary::is_sound() const {
  constexpr size_t kMostBytes = 6 << 10;
  size_t bytes = 0;
  std::string_view reached;
  for (const Stop& stop : stops) {
    if (stop.span.enclosing(0).empty() || stop.span.empty() || stop.span.begin < reached) return false;
    reached = stop.span.end;
    bytes += stop.span.begin.size() + reached.size();
  }
  return bytes <= kMostBytes && std::max(missed.size(), stops.size()) <= kMaxStops;
}

}  // namespace larch::fill
