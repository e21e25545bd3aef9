#include "loading/load_missing.h"

#include <fmt/core.h>

#include <map>
#include <utility>

#include "tree/zwr.h"

namespace larch::loading {
namespace {

constexpr size_t kPartBytes = 64 << 20;
constexpr size_t kMissingBatchNodes = 256;
constexpr size_t kMissingBatchBytes = 128 << 10;

size_t weight_of(const Set& node) { return sizeof node + node.key.bytes.size() + node.value.size(); }

struct Part {
  std::map<Key, std::string> nodes;  // As in any load, a node's last line counts.
  std::map<std::string, Key> roots;  // By global.
  size_t bytes = 0;

  bool is_full() const { return bytes >= kPartBytes || roots.size() == kMaxLockNames; }
  void add(Set node) {
    bytes += weight_of(node);
    Key& root = roots.try_emplace(std::string(node.key.name()), node.key).first->second;
    while (!root.contains(node.key)) root = root.parent();
    nodes[std::move(node.key)] = std::move(node.value);
  }
};

// The conditions guard against programs that write without the lock.
void refill(Session& session, const std::vector<Set>& batch, const OnConflict& on_conflict,
            Refilled& counts) {
  for (;;) {
    std::vector<Call> gets;
    gets.reserve(batch.size());
    for (const Set& node : batch) gets.emplace_back(Read(Get{node.key}));
    std::vector<Result> found = session.pipeline(std::move(gets));
    Atomic group;
    for (size_t i = 0; i < batch.size(); ++i) {
      found[i] = or_throw(std::move(found[i]));
      if (found[i].value) continue;
      group.conditions.push_back({batch[i].key, Test::no_value});
      group.updates.emplace_back(batch[i]);
    }
    if (!group.updates.empty() && !session.atomic(std::move(group))) continue;
    for (size_t i = 0; i < batch.size(); ++i) {
      const std::optional<std::string>& kept = found[i].value;
      ++(!kept ? counts.stored : *kept == batch[i].value ? counts.same : counts.conflicts);
      if (kept && *kept != batch[i].value) on_conflict(batch[i], *kept);
    }
    return;
  }
}

void store(Session& session, Part part, Timeout lock_timeout, const OnConflict& on_conflict,
           Refilled& counts) {
  std::vector<Key> roots;
  for (const auto& [name, root] : part.roots) roots.push_back(root);
  if (roots.empty()) return;
  if (lock_timeout && !session.lock(roots, lock_timeout)) {
    throw Error(
        Status::lock_timeout,
        fmt::format("can't lock {}{}; `larch locks` shows who holds it. Stored {} nodes before that",
                    format_reference(roots.front()), roots.size() > 1 ? " and the rest" : "", counts.stored));
  }
  std::vector<Set> batch;
  size_t bytes = 0;
  for (auto& [key, value] : part.nodes) {
    bytes += weight_of(batch.emplace_back(Set{key, std::move(value)}));
    if (batch.size() < kMissingBatchNodes && bytes < kMissingBatchBytes) continue;
    refill(session, std::exchange(batch, {}), on_conflict, counts);
    bytes = 0;
  }
  if (!batch.empty()) refill(session, batch, on_conflict, counts);
  if (lock_timeout) session.unlock(roots);
}

}  // namespace

Refilled load_missing(Session& session, extract::Parser& parser, Timeout lock_timeout,
                      const OnConflict& on_conflict) {
  Refilled counts;
  Part part;
  const auto store_part = [&] { store(session, std::exchange(part, {}), lock_timeout, on_conflict, counts); };
  const auto next_node = [&] {
    try {
      return parser.next();
    } catch (const std::runtime_error& error) {
      store_part();
      throw Error(Status::invalid, fmt::format("line {}: {}. Stored {} nodes, and none after it.",
                                               parser.line_number(), error.what(), counts.stored));
    }
  };
  while (std::optional<Set> node = next_node()) {
    part.add(std::move(*node));
    if (part.is_full()) store_part();
  }
  store_part();
  return counts;
}

}  // namespace larch::loading
