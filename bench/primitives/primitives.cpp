// Times each primitive through the blocking C++ client. run.py describes the data and the output.

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "client/client.h"

namespace larch {
namespace {

constexpr int kChartNodes = 200;
constexpr int kBigNodes = 100'000;

template <class Action>
void measure(const char* name, const Action& action, int items = 1) {
  std::vector<double> rounds;
  for (int round = 0; round < 7; ++round) {
    const Instant start = BootClock::now();
    int64_t count = 0;
    while (BootClock::now() - start < 150ms) {
      for (int node = 1; node <= kChartNodes; node += items, count += items) action(node);
    }
    rounds.push_back(std::chrono::duration<double, std::micro>(BootClock::now() - start).count() / count);
  }
  std::sort(rounds.begin(), rounds.end());
  fmt::print("{}\t{}\n", name, rounds[rounds.size() / 2]);
}

void measure_all(Session db) {
  const std::string value(40, 'v');
  measure("get", [&](int node) { LARCH_CHECK(db.get(Key::of("Chart", 7, node, "note")) == value); });
  measure("data", [&](int node) { LARCH_CHECK(db.data(Key::of("Chart", 7, node)) == 10); });
  measure("order", [&](int node) { LARCH_CHECK(db.order(Key::of("Chart", 7, node - 1))); });
  measure("query", [&](int node) { LARCH_CHECK(db.query(Key::of("Chart", 7, node))); });
  const auto walk = [&](int /*node*/) {
    size_t bytes = 0;
    for (const NodeView& node : db.walk({.root = Key::of("Big")})) bytes += node.value.size();
    LARCH_CHECK(bytes == kBigNodes * value.size());
  };
  measure("walk, a node", walk, kBigNodes);
  measure("set", [&](int node) { db.set(Key::of("Out", node), value); });
  measure("increment", [&](int /*node*/) { db.increment(Key::of("Count")); });
  measure("merge", [&](int node) { db.merge(Key::of("Out", node), Key::of("Chart", 7, node)); });
  measure("kill", [&](int node) { db.kill(Key::of("Out", node)); });
  measure("lock and unlock", [&](int node) { db.scoped_lock({Key::of("Chart", node)}).unlock(); });
  measure("atomic, 20 sets", [&](int node) {
    Atomic group;
    for (int field = 0; field < 20; ++field)
      group.updates.emplace_back(Set{Key::of("Out", node, field), value});
    LARCH_CHECK(db.atomic(std::move(group)));
  });
}

}  // namespace
}  // namespace larch

int main() { larch::measure_all(larch::Client().open()); }
