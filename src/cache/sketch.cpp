#include "cache/sketch.h"

#include "tree/reader.h"
#include "tree/transaction/reach.h"

namespace larch::cache {
namespace {

constexpr size_t kLongestValue = 4 << 10;
constexpr size_t kLargestRange = 16 << 10;
constexpr size_t kBytesPerFact = 160;

}  // namespace

std::optional<const Sketch::Facts::value_type*> Sketch::first_in(const Span& span, bool reverse) {
  for (std::string edge = reverse ? span.end : span.begin; reverse ? edge > span.begin : edge < span.end;) {
    if (const auto kept = recalled_.find({edge, reverse}); kept != recalled_.end())
      unpack_recalled(Span(kept->second.range->span()));
    auto at = reverse ? facts_.lower_bound(edge) : facts_.upper_bound(edge);
    if (at == facts_.begin()) return std::nullopt;
    Fact& fact = (--at)->second;
    if (reverse ? fact.end < edge : fact.end <= edge) return std::nullopt;
    fact.used = true;
    if (fact.kind == Kind::gap) {
      edge = reverse ? at->first : fact.end;
    } else {
      return at->first >= span.begin && fact.end <= span.end ? std::optional(&*at) : std::nullopt;
    }
  }
  return nullptr;
}

std::optional<Result> Sketch::guess(const Read& read) {
  evict_to_fit();
  if (const auto* data = std::get_if<Data>(&read)) return guess_data(data->key);
  if (const auto* order = std::get_if<Order>(&read)) return guess_order(*order);
  const auto* query = std::get_if<Query>(&read);
  if (query == nullptr && !std::holds_alternative<Get>(read)) return std::nullopt;
  const auto found = first_in(reach_of(read), query != nullptr && query->reverse);
  if (!found) return std::nullopt;
  if (*found == nullptr) return Result{};
  const auto& [key, fact] = **found;
  if (fact.kind != Kind::value) return std::nullopt;
  return Result{.value = fact.text, .key = {query != nullptr ? key : ""}};
}

std::optional<Result> Sketch::guess_data(const Key& key) {
  const Span node = Span::node(key);
  const auto own = first_in(node, false);
  const auto below = first_in({node.end, Span::subtree(key).end}, false);
  if (!own || !below) return std::nullopt;
  return Result{.number = (*own != nullptr ? 1U : 0U) + (*below != nullptr ? 10U : 0U)};
}

std::optional<Result> Sketch::guess_order(const Order& order) {
  const auto found = first_in(reach_of(order), order.reverse);
  if (!found) return std::nullopt;
  if (*found == nullptr) return Result{};
  const auto& [begin, fact] = **found;
  const std::string& key = fact.kind == Kind::some_node ? fact.text : begin;
  const size_t end = key.find('\0', order.key.parent_bytes().size());
  if (end == std::string::npos) return std::nullopt;
  return Result{.key = {key.substr(0, end + 1)}};
}

void Sketch::on_answer(const Read& read, const Result& answer) {
  if (const auto* get = std::get_if<Get>(&read)) return put_value(get->key, answer.value);
  const auto* data = std::get_if<Data>(&read);
  const bool is_query = std::holds_alternative<Query>(read);
  if (data == nullptr && !is_query && !std::holds_alternative<Order>(read)) return;
  Seen seen = seen_by(read, answer);
  const auto holds_some = [this](const Span& span) {
    return first_in(span, false).value_or(nullptr) != nullptr && first_in(span, true).has_value();
  };
  if (data != nullptr && answer.number % 10 == 1) {
    const Span node = Span::node(data->key);
    if (!holds_some(node)) put(node, Kind::some_value);
    seen.keys.begin = node.end;
  }
  put(seen.keys, Kind::gap);
  if (is_query && !answer.key.empty()) put_value(answer.key, answer.value);
  if (seen.occupied.empty() || holds_some(seen.occupied)) return;

  // The root's own value is worth keeping, since a header is often the child that a step finds.
  const Key& root = data != nullptr ? data->key : answer.key;
  if (data == nullptr && first_in(Span::node(root), false)) seen.occupied.begin = Span::node(root).end;
  put(seen.occupied, Kind::some_node, root.bytes);
}

void Sketch::on_update(const Update& update) {
  if (removes(update)) return put(span_of(update), Kind::gap);
  const Key& key = key_of(update);
  if (const auto* set = std::get_if<Set>(&update)) return put_value(key, set->value);
  put(Span::node(key), Kind::some_value);
}

void Sketch::on_recall(const Range& range) {
  const Span& span = range.span();
  recalled_.for_overlapping(span, [this](auto at) { recalled_.erase(at); });
  if (range.content_bytes() > kLargestRange) return;
  forget(span);
  if (auto own = Range::make(span, {std::string(range.packed())}))
    recalled_.put(std::move(own), {}, max_bytes_ / 2);
}

bool Sketch::knows_of(const Span& span) {
  unpack_recalled(span);
  const auto after = facts_.lower_bound(span.end);
  return after != facts_.begin() && std::prev(after)->second.end > span.begin;
}

void Sketch::unpack_recalled(const Span& span) {
  recalled_.for_overlapping(span, [this](auto at) {
    const Range& range = *at->second.range;
    std::string edge = range.span().begin;
    for (size_t position = 0; position < range.size(); ++position) {
      std::string key(range.key(position));
      const std::string_view value = range.value(position);
      insert(std::exchange(edge, key + '\0'), {key});
      insert(std::move(key), {edge, Kind::value, std::string(value)});
    }
    insert(std::move(edge), {range.span().end});
    recalled_.erase(at);
  });
}

void Sketch::put_value(const Key& key, const std::optional<std::string>& value) {
  if (value && value->size() <= kLongestValue) return put(Span::node(key), Kind::value, *value);
  put(Span::node(key), value ? Kind::some_value : Kind::gap);
}

void Sketch::put(const Span& span, Kind kind, std::string text) {
  if (span.empty()) return;
  unpack_recalled(span);
  const auto earlier = facts_.find(span.begin);
  const bool used = earlier != facts_.end();
  forget(span);
  insert(span.begin, {span.end, kind, std::move(text), used});
  evict_to_fit();
}

// What lies beyond the span is kept. Of a subtree that holds some node, each part is taken to hold one.
void Sketch::forget(const Span& span) {
  auto at = facts_.upper_bound(span.begin);
  if (at != facts_.begin() && std::prev(at)->second.end > span.begin) --at;
  while (at != facts_.end() && at->first < span.end) {
    auto [begin, fact] = *at;
    at = erase(at);
    if (fact.kind != Kind::gap && fact.kind != Kind::some_node) continue;
    insert(begin, {span.begin, fact.kind, fact.text, fact.used});
    insert(span.end, std::move(fact));
  }
}

void Sketch::insert(std::string begin, Fact fact) {
  if (begin >= fact.end) return;
  bytes_ += kBytesPerFact + begin.size() + fact.end.size() + fact.text.size();
  facts_.emplace(std::move(begin), std::move(fact));
}

Sketch::Facts::iterator Sketch::erase(Facts::iterator at) {
  bytes_ -= kBytesPerFact + at->first.size() + at->second.end.size() + at->second.text.size();
  return facts_.erase(at);
}

void Sketch::evict_to_fit() {
  if (bytes_ <= max_bytes_ / 2) return;
  auto at = facts_.upper_bound(hand_);
  while (bytes_ > max_bytes_ / 2) {
    if (at == facts_.end()) at = facts_.begin();
    hand_ = at->first;
    at = std::exchange(at->second.used, false) ? std::next(at) : erase(at);
  }
}

}  // namespace larch::cache
