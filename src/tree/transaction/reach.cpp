#include "tree/transaction/reach.h"

#include "tree/reader.h"
#include "tree/transaction/guesses.h"

namespace larch {

Seen seen_by(const Read& read, const Result& answer) {
  Seen seen{reach_of(read)};
  Span& keys = seen.keys;
  if (const auto* data = std::get_if<Data>(&read); data != nullptr && answer.number >= 10)
    return {Span::node(data->key), {data->key.bytes + '\0', std::move(keys.end)}};
  if (answer.key.empty()) return seen;
  // It stopped at that key.
  if (const auto* order = std::get_if<Order>(&read)) {
    seen.occupied = Span::subtree(answer.key);
    order->reverse ? keys.begin = seen.occupied.end : keys.end = seen.occupied.begin;
    return seen;
  }
  const auto* page = std::get_if<Page>(&read);
  if (page != nullptr ? page->reverse : std::get<Query>(read).reverse) {
    keys.begin = answer.key.bytes;
  } else {
    keys.end =
        (page != nullptr && page->scope == Scope::children ? Span::subtree : Span::node)(answer.key).end;
  }
  return seen;
}

Span span_within_reach(const Read& read) {
  if (const auto* page = std::get_if<Page>(&read); page != nullptr && page->view) return {};
  try {
    check(read);
  } catch (const Error&) {
    return {};
  }
  return reach_of(read);
}

Span span_of(const Condition& condition) { return span_within_reach(question_of(condition)); }

}  // namespace larch
