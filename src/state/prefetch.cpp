#include "state/prefetch.h"

#include <algorithm>

#include "tree/range_condition.h"

namespace larch::state {
namespace {

// About as far as the store reads to choose between point deletes and a range delete.
constexpr Budget kKillBudget{1024, 1 << 20};
// In bytes of plain writes.
constexpr size_t kWeightOfSeek = 1024;
constexpr size_t kWeightOfNode = 256;

bool is_on_range(const Condition& condition) {
  return condition.test == Test::same_answer || condition.test == Test::exists ||
         condition.test == Test::absent;
}

bool changes_part(const Update& update) {
  return std::holds_alternative<SetPiece>(update) || std::holds_alternative<SetExtract>(update);
}

std::string pass_through(Reader& tree, const Span& span, Budget reach, Budget& used) {
  const auto cursor = tree.cursor(span);
  for (bool found = cursor->seek(span.begin); found; found = cursor->next(), ++used.nodes) {
    if (used.nodes >= reach.nodes || used.bytes >= reach.bytes) return std::string(cursor->key());
    used.bytes += cursor->key().size() + cursor->value().size();
  }
  return span.end;
}

void touch(Reader& store, const Update& update) {
  if (std::holds_alternative<Kill>(update)) {
    scout(store, span_of(update), kKillBudget);
  } else if (needs_old_value(update)) {
    store.get(key_of(update).bytes);
  }
}

// Returns about how many bytes it read.
size_t touch(Reader& store, const Condition& condition) {
  if (condition.test == Test::same_answer) {
    const Result answer = evaluate(store, RangeCondition::of(condition).read);
    return answer.nodes.packed.size() + (answer.value ? answer.value->size() : 0);
  }
  if (!is_on_range(condition)) return store.get(condition.key.bytes).value_or("").size();
  scout(store, Span::subtree(condition.key), {});
  return 0;
}

// It goes on past a condition that fails, since a write that is ahead in the log may yet make it hold.
// Returns their weight.
size_t touch_conditions(Reader& store, const Atomic& atomic) {
  size_t bytes = 0;
  size_t weight = 0;
  for (const Condition& condition : atomic.conditions) {
    weight += kWeightOfSeek;
    if (condition.test == Test::same_answer) weight += RangeCondition::of(condition).nodes() * kWeightOfNode;
    if ((bytes += touch(store, condition)) > kMaxConditionBytes) break;
  }
  return weight + bytes;
}

// The applier refuses the others without reading anything.
bool is_valid(const Command& command) {
  try {
    check(command);
    return true;
  } catch (const Error&) {
    return false;
  }
}

// The parts of running merges' sources that the command will have copied first.
std::vector<Span> settled_by(const Command& command, const std::vector<RunningMerge>& merges) {
  std::vector<Span> spans;
  for (const RunningMerge& running : merges) {
    const auto add = [&](const Span& span) {
      if (Span left = common(span, {running.position, span.end}); !left.empty())
        spans.push_back(std::move(left));
    };
    if (const auto* merge = std::get_if<Merge>(&command))
      std::ranges::for_each(in_way_of(*merge, running.merge), add);
    for (const Update& update : updates_of(command)) {
      if (std::holds_alternative<Kill>(update) && overlaps_subtree(span_of(update), running.merge.source))
        add(common(span_of(update), Span::subtree(running.merge.source)));
    }
  }
  return spans;
}

}  // namespace

void prefetch(Reader& store, const Command& command, const Options& options) {
  if (!is_valid(command)) return;
  if (const auto* merge = std::get_if<Merge>(&command))
    scout(store, Span::subtree(merge->source), options.small_merge);
  if (const auto* atomic = std::get_if<Atomic>(&command)) touch_conditions(store, *atomic);
  for (const Update& update : updates_of(command)) touch(store, update);
}

bool needs_scout(const Command& command, const std::vector<Span>& merging) {
  if (std::holds_alternative<Merge>(command) || std::ranges::any_of(updates_of(command), changes_part))
    return true;
  const auto* atomic = std::get_if<Atomic>(&command);
  if (atomic != nullptr && std::ranges::any_of(atomic->conditions, is_on_range)) return true;
  return !merging.empty() && std::ranges::any_of(updates_of(command), [&](const Update& update) {
    if (!std::holds_alternative<Kill>(update)) return false;
    const Span killed = span_of(update);
    return std::ranges::any_of(merging, [&](const Span& span) { return span.overlaps(killed); });
  });
}

size_t scout(Reader& store, const std::vector<RunningMerge>& merges, const Command& command,
             const Options& options, Budget reach) {
  if (!is_valid(command)) return 0;
  MergedReader tree(store, merges);
  size_t weight = 0;
  if (const auto* merge = std::get_if<Merge>(&command)) {
    // The many nodes of a larger one are copied by steps, which have their own pace.
    Budget used;
    pass_through(tree, Span::subtree(merge->source), reach, used);
    if (used.nodes <= options.small_merge.nodes) weight = used.bytes;
  }
  if (const auto* atomic = std::get_if<Atomic>(&command)) weight = touch_conditions(tree, *atomic);
  for (const Update& update : updates_of(command)) {
    if (changes_part(update) && weight <= options.max_atomic_output)
      weight += tree.get(key_of(update).bytes).value_or("").size();
  }
  const std::vector<Span> settled = settled_by(command, merges);
  for (const Span& span : settled)
    scout(store, span, {reach.nodes / settled.size(), reach.bytes / settled.size()});
  return weight;
}

std::string scout(Reader& tree, const Span& span, Budget reach) {
  Budget used;
  return pass_through(tree, span, reach, used);
}

}  // namespace larch::state
