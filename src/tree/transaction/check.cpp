#include <fmt/core.h>

#include <algorithm>

#include "base/overloaded.h"
#include "tree/operations.h"
#include "tree/subscript.h"
#include "tree/transaction/guesses.h"
#include "tree/transaction/read_list.h"

namespace larch {
namespace {

enum class EmptySubscript { nowhere, last, anywhere };

[[noreturn]] void throw_invalid(const char* cause) { throw Error(Status::invalid, cause); }

[[noreturn]] void throw_limit(const char* what, size_t size, const char* unit, size_t limit) {
  throw Error(Status::limit, fmt::format("{} has {} {}; the limit is {}", what, size, unit, limit));
}

void check_limit(const char* what, size_t size, const char* unit, size_t limit) {
  if (size > limit) throw_limit(what, size, unit, limit);
}

bool is_letter(char c) { return (c >= 'A' && c <= 'Z') || (c >= 'a' && c <= 'z'); }

void check_name(std::string_view name) {
  if (name.empty() || (name.front() != '%' && !is_letter(name.front())) ||
      !std::all_of(name.begin() + 1, name.end(), [](char c) { return is_letter(c) || is_digit(c); })) {
    throw_invalid("a name is a letter or %, and then letters and digits");
  }
  check_limit("the name", name.size(), "characters", kMaxNameLength);
}

void check_key(std::string_view key, EmptySubscript allowed) {
  if (key.empty()) throw_invalid("the reference has no name");
  if (key.back() != '\0') throw_invalid("the key is malformed");
  check_limit("the encoded reference", key.size() + 1, "bytes", kMaxKeyBytes);
  check_name(subscript::take(key));
  size_t depth = 0;
  for (; !key.empty(); ++depth) {
    const std::string_view encoded = subscript::take(key);
    if (!subscript::well_formed(encoded)) throw_invalid("the key is malformed");
    if (encoded != subscript::kEmpty || allowed == EmptySubscript::anywhere) continue;
    if (allowed == EmptySubscript::nowhere || !key.empty()) throw_invalid("a subscript is empty");
  }
  check_limit("the reference", depth, "subscripts", kMaxSubscripts);
}

void check_page(const Page& page) {
  if (!page.root.empty()) check_node(page.root.bytes);
  if (page.limit == 0) throw_invalid("a page must allow at least one node");
  check_limit("the page", page.limit, "nodes", kMaxPageNodes);
  if (page.after.empty()) return;
  check_node(page.after.bytes);
  if (page.scope == Scope::children ? page.after.parent_bytes() != page.root.bytes
                                    : !page.root.contains(page.after)) {
    throw_invalid("the page would start outside its root");
  }
}

void check_claim(const Claim& claim) {
  for (const std::vector<Span>* spans : {&claim.reads, &claim.writes, &claim.unwritten}) {
    check_limit("the claim", spans->size(), "spans", kMaxClaimedSpans);
    if (!std::ranges::all_of(*spans, &Span::is_sound)) throw_invalid("a claimed span is malformed");
  }
  if (claim.hold < 0ms || claim.hold > kLongestClaim) throw_invalid("a claim can't be held for that long");
  check_limit("the claim", claim.locks.size(), "lock names", kMaxClaimedLocks);
  for (const ClaimedLock& lock : claim.locks) check_lock_name(lock.name);
  check_limit("the claim", claim.forecasts.size(), "forecasts", kMaxForecasts);
  for (const Forecast& forecast : claim.forecasts) check_node(forecast.key.bytes);
  ReadList::unpack(claim.questions, kMaxClaimedReads);
}

size_t argument_bytes(const Update& update) {
  return std::visit(Overloaded{[](const Set& set) { return set.value.size(); },
                               [](const SetPiece& set) { return set.value.size() + set.delimiter.size(); },
                               [](const SetExtract& set) { return set.value.size(); },
                               [](const Increment& increment) { return increment.by.size(); },
                               [](const auto& /*kill*/) { return size_t{0}; }},
                    update);
}

}  // namespace

size_t bytes_of(const Update& update) { return key_of(update).bytes.size() + argument_bytes(update); }

void check(const Condition& condition) {
  if (condition.test >= Test::same_answer) throw_invalid("a condition tests one node");
  check_node(condition.key.bytes);
  check_value(condition.value);
}

void check_node(std::string_view key) { check_key(key, EmptySubscript::nowhere); }

void check_value(std::string_view value) { check_limit("the value", value.size(), "bytes", kMaxValueBytes); }

void check(const Read& read) {  // NOLINT(misc-no-recursion): a guess holds no guess.
  std::visit(
      Overloaded{[](const Order& order) {
                   if (!order.key.empty()) check_key(order.key.bytes, EmptySubscript::last);
                 },
                 [](const Query& query) { check_key(query.key.bytes, EmptySubscript::last); },
                 [](const Page& page) { check_page(page); }, [](const Claim& claim) { check_claim(claim); },
                 [](const Guess& guess) { check(question_of(guess)); },  // NOLINT(misc-no-recursion)
                 [](const auto& get_or_data) { check_node(get_or_data.key.bytes); }},
      read);
}

void check(const Update& update) {
  check_node(key_of(update).bytes);
  std::visit(Overloaded{[](const Set& set) { check_value(set.value); },
                        [](const SetPiece& set) {
                          check_value(set.value);
                          check_limit("the delimiter", set.delimiter.size(), "bytes", kMaxValueBytes);
                        },
                        [](const SetExtract& set) { check_value(set.value); },
                        [](const Increment& increment) {
                          check_value(increment.by);
                          Number::read_amount(increment.by);
                        },
                        [](const auto& /*kill*/) {}},
             update);
}

void check(const Merge& merge) {
  check_node(merge.destination.bytes);
  check_node(merge.source.bytes);
  if (merge.destination == merge.source) return;
  if (merge.destination.contains(merge.source) || merge.source.contains(merge.destination)) {
    throw_invalid("one side of the merge lies inside the other");
  }
}

void check(const Atomic& atomic) {
  check_limit("the atomic group", atomic.conditions.size() + atomic.updates.size(), "steps", kMaxAtomicSteps);
  size_t bytes = 0;
  for (const Condition& condition : atomic.conditions) {
    check(condition);
    bytes += condition.key.bytes.size() + condition.value.size();
  }
  for (const Update& update : atomic.updates) {
    check(update);
    bytes += bytes_of(update);
  }
  check_limit("the atomic group", bytes, "bytes of keys and values", kMaxAtomicBytes);
}

void check_lock_name(const Key& name) {
  std::string_view key = name.bytes;
  if (key.starts_with(kLocalLockMark)) key.remove_prefix(1);
  check_key(key, EmptySubscript::anywhere);
}

std::string local_lock_name(std::string_view name) { return kLocalLockMark + std::string(name); }

}  // namespace larch
