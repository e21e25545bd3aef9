#include "state/data/prefetch.h"

#include "state/data/scout.h"
#include "tree/range_condition.h"

namespace larch::state {
namespace {

// About as far as the store reads to choose between point deletes and a range delete.
constexpr Budget kKillBudget{1024, 1 << 20};

void touch(Reader& store, const Update& update) {
  if (std::holds_alternative<Kill>(update)) {
    scout(store, span_of(update), kKillBudget);
  } else if (needs_old_value(update)) {
    store.get(key_of(update).bytes);
  }
}

}  // namespace

void prefetch(Reader& store, const Command& command, const Options& options) {
  if (!is_valid(command)) return;
  if (const auto* merge = std::get_if<Merge>(&command))
    scout(store, Span::subtree(merge->source), options.small_merge);
  MeteredReader metered(store, {options.max_atomic_output, options.max_atomic_output}, "");
  try {
    if (const auto* atomic = std::get_if<Atomic>(&command)) {
      size_t answer_bytes = 0;
      for (const Condition& condition : atomic->conditions) holds(condition, metered, answer_bytes);
    }
    for (const Update& update : updates_of(command)) touch(metered, update);
  } catch (const Error&) {
    return;  // More would only push the first out of the cache.
  }
}

}  // namespace larch::state
