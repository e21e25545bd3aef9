#include "server/locks/habits.h"

#include <algorithm>

#include "server/reads/footprint.h"
#include "server/reads/read_job.h"

namespace larch::server {
namespace {

// A holder may skip a read, or have it answered by a range of its own.
constexpr int kMostIdleTurns = 4;
constexpr uint32_t kMostBytesInFill = 8 << 10;
constexpr uint32_t kMostNodesInPage = 64;

template <class SomeRead>
auto& key_in(SomeRead& read) {
  if (auto* page = std::get_if<Page>(&read)) return page->root;
  if (auto* data = std::get_if<Data>(&read)) return data->key;
  if (auto* order = std::get_if<Order>(&read)) return order->key;
  if (auto* query = std::get_if<Query>(&read)) return query->key;
  return std::get<Get>(read).key;
}

bool can_be_brought(const Read& read) {
  if (!is_plain(read)) return false;
  if (const auto* page = std::get_if<Page>(&read); page != nullptr && page->view) return false;
  try {
    check(read);
    return !key_in(read).empty();
  } catch (const Error&) {
    return false;
  }
}

// What follows the subscript at that depth.
std::string_view tail_of(const Key& key, size_t depth) {
  return std::string_view(key.bytes).substr(ancestor_of(key.bytes, depth).size());
}

// The habit after this read, if it is the same read but for one subscript at most.
std::optional<Habit> continued(const Habit& habit, const Read& read) {
  const Key& before = key_in(habit.read);
  const Key& key = key_in(read);
  if (habit.read.index() != read.index() || before.depth() != key.depth()) return std::nullopt;
  if (before == key) return Habit{read};
  const std::string_view shared(key.bytes.data(), shared_bytes(before.bytes, key.bytes));
  const auto depth = static_cast<size_t>(std::ranges::count(shared, '\0'));
  if (depth == 0 || tail_of(before, depth) != tail_of(key, depth)) return std::nullopt;
  const Habit::Move move = before < key ? Habit::Move::forward : Habit::Move::backward;
  const Habit::Move last = habit.last_step;
  return Habit{read, last == Habit::Move::none || last == move ? move : Habit::Move::erratic, move, depth};
}

void rehearse(Reader& tree, Read read) {
  if (auto* page = std::get_if<Page>(&read)) page->limit = std::min(page->limit, kMostNodesInPage);
  if (can_be_brought(read)) evaluate(tree, read);
}

// A read that moves goes to the next sibling, or to one that doesn't exist yet on the way there.
void rehearse_next(Reader& tree, Footprint& footprint, const Habit& habit) {
  const Key& key = key_in(habit.read);
  const Key record{std::string(ancestor_of(key.bytes, habit.moving_depth))};
  if (evaluate(tree, Data{record}).number == 0) rehearse(footprint, habit.read);
  const Key next = evaluate(footprint, Order{record, habit.move == Habit::Move::backward}).key;
  if (next.empty()) return;
  Read moved = habit.read;
  key_in(moved).bytes = next.bytes + std::string(tail_of(key, habit.moving_depth));
  rehearse(footprint, std::move(moved));
}

}  // namespace

void Habits::learn(const std::vector<Read>& reads) {
  std::vector<Habit> learnt;
  for (const Read& read : reads) {
    if (learnt.size() == wire::kMaxReadsInTurn || !can_be_brought(read)) continue;
    const auto known =
        std::ranges::find_if(habits_, [&](const Habit& each) { return continued(each, read).has_value(); });
    if (known == habits_.end()) {
      learnt.push_back({read});
      continue;
    }
    learnt.push_back(continued(*known, read).value());
    habits_.erase(known);
  }
  for (Habit& unused : habits_) {
    if (learnt.size() < wire::kMaxReadsInTurn && ++unused.idle_turns <= kMostIdleTurns)
      learnt.push_back(std::move(unused));
  }
  habits_ = std::move(learnt);
}

std::vector<wire::Fill> read_for_habits(Reader& tree, const std::vector<Habit>& habits) {
  Footprint footprint(tree);
  for (const Habit& habit : habits) {
    if (habit.move == Habit::Move::none) {
      rehearse(footprint, habit.read);
    } else if (habit.move != Habit::Move::erratic) {
      rehearse_next(tree, footprint, habit);
    }
  }
  std::vector<wire::Fill> fills;
  for (const Span& span : footprint.take()) {
    wire::Fill fill = read_fill(tree, {.bounds = span, .position = span.begin, .budget = kMostBytesInFill});
    fill.cuts.clear();
    if (!fill.span.empty()) fills.push_back(std::move(fill));
  }
  return fills;
}

}  // namespace larch::server
