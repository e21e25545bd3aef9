#include "state/prefetch.h"

#include "base/overloaded.h"
#include "tree/range_condition.h"

namespace larch::state {
namespace {

// About as far as the store reads to choose between point deletes and a range delete.
constexpr Budget kKillBudget{1024, 1 << 20};

void touch_subtree(Reader& store, const Key& root, Budget budget) {
  const auto cursor = store.cursor(Span::subtree(root));
  Budget used;
  for (bool found = cursor->seek(root.bytes); found; found = cursor->next()) {
    used.bytes += cursor->value().size();
    if (++used.nodes >= budget.nodes || used.bytes >= budget.bytes) return;
  }
}

void touch(Reader& store, const Update& update) {
  if (std::holds_alternative<Kill>(update)) {
    touch_subtree(store, key_of(update), kKillBudget);
  } else if (needs_old_value(update)) {
    store.get(key_of(update).bytes);
  }
}

void touch(Reader& store, const Condition& condition, size_t& bytes_read) {
  if (condition.test == Test::same_answer) {
    if (!RangeCondition::of(condition).holds(store, bytes_read)) throw Error(Status::condition_failed, {});
  } else if (condition.test == Test::exists || condition.test == Test::absent) {
    touch_subtree(store, condition.key, {});
  } else {
    store.get(condition.key.bytes);
  }
}

void touch(Reader& store, const Atomic& atomic) {
  try {
    check(atomic);
    size_t bytes_read = 0;
    for (const Condition& condition : atomic.conditions) touch(store, condition, bytes_read);
    for (const Update& update : atomic.updates) touch(store, update);
  } catch (const Error&) {
    // The applier will most likely stop there too.
  }
}

}  // namespace

void prefetch(Reader& store, const Command& command, const Options& options) {
  std::visit(Overloaded{[&](const Update& update) { touch(store, update); },
                        [&](const Merge& merge) { touch_subtree(store, merge.source, options.small_merge); },
                        [&](const Atomic& atomic) { touch(store, atomic); },
                        [&](const Batch& batch) {
                          if (batch.updates.size() > kMaxAtomicSteps) return;
                          for (const Update& update : batch.updates) touch(store, update);
                        },
                        [](const auto& /*reads_nothing*/) {}},
             command);
}

}  // namespace larch::state
