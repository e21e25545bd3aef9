#include "client/transaction/writes.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "client/transaction/bounds.h"

namespace larch::client {
namespace {

constexpr std::string_view kSubtree = "k";
constexpr std::string_view kValueOnly = "z";
constexpr size_t kSerialBytes = 17;  // With the zero before it.

// No key has two zeros in a row.
std::string_view node_of(const SharedMap::Entry& own) {
  const size_t mark = own.key.find(std::string_view("\0\0", 2));
  return mark == std::string::npos ? own.key : own.key.substr(0, mark + 1);
}

// After a node's value and its blind updates, and before its children.
std::string past_entries_of(const Key& key) { return key.bytes + '\1'; }

}  // namespace

void Writes::add(const Update& update) {
  const Key& key = key_of(update);
  if (const auto* set = std::get_if<Set>(&update)) {
    own_.replace(key.bytes, past_entries_of(key), {key.bytes, set->value});
  } else if (std::holds_alternative<Kill>(update)) {
    remove(Span::subtree(key), bounds::past_subtree(key.bytes), kSubtree);
  } else if (std::holds_alternative<Zkill>(update)) {
    remove(Span::node(key), past_entries_of(key), kValueOnly);
  } else {
    const std::string name = fmt::format("{}{:016x}", bounds::past_node(key.bytes), ++blind_serial_);
    own_.replace(name, name, {name, codec::encode(update)});
  }
}

size_t Writes::bytes_for(const Update& update) {
  const size_t key = key_of(update).bytes.size();
  if (const auto* set = std::get_if<Set>(&update)) return key + set->value.size();
  return key + (needs_old_value(update) ? kSerialBytes + codec::encode(update).size() : kSubtree.size());
}

void Writes::remove(Span span, std::string_view own_end, std::string_view kind) {
  own_.erase(span.begin, own_end);
  // Only a kill of its own makes another needless. What it has seen empty may be so no longer.
  const SharedMap::Entry* earlier = removed_.through(span.begin);
  if (earlier != nullptr && earlier->value == kSubtree && span.begin.starts_with(earlier->key)) return;
  removed_.replace(span.begin, span.end, {span.begin, kind});
  hide(std::move(span));
}

bool Writes::owns(std::string_view key) const {
  const SharedMap::Entry* entry = own_.from(key);
  return entry != nullptr && entry->key.starts_with(key) && node_of(*entry) == key;
}

Key Writes::first_own(const Span& span, bool reverse) const {
  // A span that starts just past a node would meet that node's blind updates.
  const bool starts_past_node = span.begin.ends_with(std::string_view("\0\0", 2));
  const SharedMap::Entry* entry = reverse ? own_.before(span.end)
                                  : starts_past_node
                                      ? own_.from(past_entries_of({bounds::key_at(span.begin)}))
                                      : own_.from(span.begin);
  if (entry == nullptr || !span.contains(node_of(*entry))) return {};
  return {std::string(node_of(*entry))};
}

bool Writes::needs_stored_value(std::string_view key) const {
  const SharedMap::Entry* entry = own_.from(key);
  return (entry == nullptr || entry->key != key) && !hides(key);
}

Writes::Value Writes::value(std::string_view key, absl::FunctionRef<Value()> stored) const {
  const SharedMap::Entry* entry = own_.from(key);
  if (entry != nullptr && entry->key == key) return std::string(entry->value);
  Value value = hides(key) ? Value() : stored();
  for (; entry != nullptr && entry->key.starts_with(key) && node_of(*entry) == key;
       entry = own_.from(bounds::past_node(entry->key)))
    value = updated_value(codec::decode<Update>(entry->value), value);
  return value;
}

void Writes::on_seen_empty(Span span) {
  Span& around = around_seen_empty_;
  around = around.empty() ? span : Span{std::min(around.begin, span.begin), std::max(around.end, span.end)};
  hide(std::move(span));
}

void Writes::hide(Span span) {
  if (span.empty()) return;
  if (const auto* earlier = hidden_.through(span.begin); earlier != nullptr && earlier->value >= span.begin)
    span.begin = earlier->key;
  if (const auto* later = hidden_.through(span.end); later != nullptr && later->value > span.end)
    span.end = later->value;
  hidden_.replace(span.begin, span.end, {span.begin, span.end});
}

bool Writes::hides(std::string_view key) const {
  const SharedMap::Entry* run = hidden_.through(key);
  return run != nullptr && key < run->value;
}

bool Writes::hides_all(const Span& span) const {
  const SharedMap::Entry* run = hidden_.through(span.begin);
  return span.empty() || (run != nullptr && span.end <= run->value);
}

bool Writes::hides_any(const Span& span) const {
  const SharedMap::Entry* run = hidden_.before(span.end);
  return run != nullptr && span.begin < run->value;
}

Span Writes::past_hidden(Span span, bool reverse) const {
  if (reverse) {
    if (const auto* run = hidden_.before(span.end); run != nullptr && span.end <= run->value)
      span.end = run->key;
  } else if (const auto* run = hidden_.through(span.begin); run != nullptr && span.begin < run->value) {
    span.begin = run->value;
  }
  return span;
}

bool Writes::touches(std::string_view root) const {
  const auto has_key_below = [root](const SharedMap& map) {
    const SharedMap::Entry* entry = map.from(root);
    return entry != nullptr && entry->key.starts_with(root);
  };
  return has_key_below(own_) || has_key_below(hidden_) || hides(root);
}

std::vector<Update> Writes::updates() const {
  std::vector<Update> updates;
  updates.reserve(count());
  removed_.for_each([&](const SharedMap::Entry& entry) {
    Key key{std::string(entry.key)};
    updates.push_back(entry.value == kSubtree ? Update(Kill{std::move(key)}) : Zkill{std::move(key)});
  });
  own_.for_each([&](const SharedMap::Entry& entry) {
    const bool is_blind = node_of(entry).size() < entry.key.size();
    updates.push_back(is_blind ? codec::decode<Update>(entry.value)
                               : Set{{std::string(entry.key)}, std::string(entry.value)});
  });
  LARCH_CHECK(updates.size() == count());  // The limits went by that.
  return updates;
}

}  // namespace larch::client
