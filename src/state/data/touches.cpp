#include "state/data/touches.h"

#include "base/parts.h"
#include "state/data/scout.h"
#include "tree/transaction/guesses.h"

namespace larch::state {
namespace {

// About as far as the store reads to choose between point deletes and a range delete.
constexpr Budget kKillBudget{1024, 1 << 20};

void add_touches(const Command& command, std::vector<Touch>& touches) {
  const auto add = [&](Touch::Of of, const Key& key) {
    if (key.bytes.size() <= kMaxKeyBytes) touches.push_back({of, key});
  };
  if (const auto* merge = std::get_if<Merge>(&command)) add(Touch::Of::merged, merge->source);
  for_each_part<Condition>(command, [&](const Condition& condition) {
    add(tests_one_value(condition.test) ? Touch::Of::value : Touch::Of::first_node, condition.key);
  });
  // Those of a transaction's part too, though they are read only with its commit.
  for_each_part<Update>(command, [&](const Update& update) {
    if (std::holds_alternative<Kill>(update)) {
      add(Touch::Of::killed, key_of(update));
    } else if (needs_old_value(update)) {
      add(Touch::Of::value, key_of(update));
    }
  });
}

}  // namespace

std::vector<Touch> touches_of(const Command& command) {
  std::vector<Touch> touches;
  add_touches(command, touches);
  return touches;
}

std::vector<Touch> touches_of(const Entry& entry) {
  std::vector<Touch> touches;
  for (const Input& input : entry.inputs) {
    if (const wire::Request* request = request_in(input)) add_touches(request->command, touches);
  }
  return touches;
}

void warm(Reader& store, const Touch& touch, const Options& options) {
  if (touch.of == Touch::Of::value) {
    store.get(touch.key.bytes);
    return;
  }
  Budget reach;
  if (touch.of != Touch::Of::first_node)
    reach = touch.of == Touch::Of::killed ? kKillBudget : options.small_merge;
  scout(store, Span::subtree(touch.key), reach);
}

}  // namespace larch::state
