#include "tree/transaction/reach.h"

#include <utility>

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

std::vector<Seen> seen_in_page(const Page& page, const Result& answer) {
  Span rest = seen_by(page, answer).keys;
  std::vector<Seen> pieces;
  if (page.scope == Scope::children) {
    for (const NodeView& node : answer.nodes) {
      const Key child{std::string(node.key)};
      const Span below{Span::node(child).end, Span::subtree(child).end};
      pieces.push_back({page.reverse ? Span{below.end, std::exchange(rest.end, below.begin)}
                                     : Span{std::exchange(rest.begin, below.end), below.begin},
                        node.has_value ? Span() : below});
    }
  }
  pieces.push_back({std::move(rest)});
  return pieces;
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
