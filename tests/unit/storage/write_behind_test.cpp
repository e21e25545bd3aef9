#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "storage/rocks/rocks_store.h"
#include "storage/write_behind.h"
#include "support/memory_store.h"
#include "unit/storage/scratch.h"

namespace larch::storage {
namespace {

using state::Changes;

struct Layers {
  Scratch scratch;
  RocksStore rocks{scratch / "store", {.memory_bytes = 8 << 20, .create = true}};
  WriteBehind behind{rocks, 3};
};

Key random_key(std::mt19937& random, size_t least_depth) {
  Key key = Key::of(random() % 2 == 0 ? "a" : "ab");
  for (size_t depth = least_depth + random() % 3; depth > 0; --depth)
    key.append(static_cast<int>(random() % 5));
  return key;
}

Changes random_changes(std::mt19937& random) {
  Changes changes;
  if (random() % 10 == 0)
    changes.cleared.push_back(Span::subtree(random_key(random, random() % 4 == 0 ? 0 : 1)));
  if (random() % 500 == 0) changes.cleared.push_back(Span::subtree({}));
  for (size_t count = random() % 6; count > 0; --count) {
    changes.nodes[random_key(random, random() % 2).bytes] =
        random() % 5 == 0 ? std::nullopt : std::optional(std::string(random() % 20, 'a' + random() % 26));
  }
  return changes;
}

Read random_read(std::mt19937& random) {
  const Key key = random_key(random, random() % 2);
  const bool reverse = random() % 2 == 0;
  const std::array<Read, 6> reads = {Get{key},
                                     Data{key},
                                     Order{key, reverse},
                                     Query{key, reverse},
                                     Page{.root = key, .reverse = reverse},
                                     Page{.root = key, .scope = Scope::children, .reverse = reverse}};
  return reads.at(random() % reads.size());
}

TEST(WriteBehind, AnswersAsAPlainStoreDoes) {
  for (unsigned seed = 1; seed <= 4; ++seed) {
    std::mt19937 random(seed);
    Layers layers;
    state::MemoryStore model;
    for (int step = 0; step < 3000; ++step) {
      const Changes changes = random_changes(random);
      layers.behind.write(changes);
      model.write(changes);
      for (int reads = 0; reads < 12; ++reads) {
        const Read read = random_read(random);
        const auto pinned = random() % 100 == 0 ? layers.behind.pin(state::Grip::walk) : nullptr;
        ASSERT_EQ(evaluate(pinned ? *pinned : layers.behind, read), evaluate(model, read))
            << seed << " " << step;
      }
    }
  }
}

TEST(WriteBehind, AScoutSeesEveryEarlierWrite) {
  Layers layers;
  const Key first = Key::of("a", 0);
  for (int round = 0; round < 200; ++round) {
    Changes changes;
    for (int node = 0; node < 100; ++node) changes.nodes[Key::of("a", node).bytes] = std::to_string(round);
    layers.behind.write(changes);
    const auto scout = layers.behind.scout(Span::node(first));
    ASSERT_TRUE(scout->seek(first.bytes));
    ASSERT_EQ(scout->value(), std::to_string(round));
  }
}

// Each write raises every counter, so no later read may see less.
TEST(WriteBehind, NeverLetsARacingReaderGoBackInTime) {
  Layers layers;
  const std::array<Key, 4> counters = {Key::of("a"), Key::of("a", 1), Key::of("a", 2, 1), Key::of("b", 1, 1)};
  std::atomic<int> written = 0;
  std::atomic<int> reads = 0;
  const auto keep_reading = [&](const std::stop_token& stop, unsigned seed) {
    std::mt19937 random(seed);
    for (int seen = 0; !stop.stop_requested(); ++reads) {
      seen = std::max(seen, written.load());
      const Key& key = counters.at(random() % counters.size());
      const auto cursor = random() % 2 == 0 ? layers.behind.cursor(Span::node(key)) : nullptr;
      const int now = !cursor                   ? std::stoi(layers.behind.get(key.bytes).value_or("0"))
                      : cursor->seek(key.bytes) ? std::stoi(std::string(cursor->value()))
                                                : 0;
      ASSERT_GE(now, seen);
      seen = now;
    }
  };
  const std::array<std::jthread, 2> readers = {std::jthread(keep_reading, 1), std::jthread(keep_reading, 2)};
  for (int value = 1; (value < 3000 || reads < 100'000) && !HasFailure(); ++value) {
    Changes changes;
    if (value % 50 == 0) changes.cleared.push_back(Span::subtree(Key::of("a")));
    for (const Key& key : counters) changes.nodes[key.bytes] = std::to_string(value);
    layers.behind.write(changes);
    written = value;
    std::this_thread::sleep_for(std::chrono::microseconds(value % 40));
  }
}

}  // namespace
}  // namespace larch::storage
