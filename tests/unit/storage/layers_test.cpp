#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "storage/foresight.h"
#include "storage/hot_store.h"
#include "storage/rocks_store.h"
#include "storage/write_behind.h"
#include "support/memory_store.h"
#include "unit/storage/scratch.h"

// The layers that a server puts over RocksDB must be invisible.
namespace larch::storage {
namespace {

using state::Changes;

struct Layers {
  Scratch scratch;
  RocksStore rocks{scratch / "store", {.memory_bytes = 8 << 20, .create = true}};
  WriteBehind behind{rocks, 3};
  Foresight foresight{behind, 40};
  HotStore hot{foresight, {.memory_bytes = 16 << 10, .largest_subtree = 400, .reads_before_copy = 2}};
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

TEST(Layers, AnswerAsAPlainStoreDoes) {
  for (unsigned seed = 1; seed <= 4; ++seed) {
    std::mt19937 random(seed);
    Layers layers;
    state::MemoryStore model;
    uint64_t most_bytes = 0;
    for (int step = 0; step < 3000; ++step) {
      const Changes changes = random_changes(random);
      layers.hot.write(changes);
      model.write(changes);
      for (int reads = 0; reads < 12; ++reads) {
        const Read read = random_read(random);
        Foresight::Scout scout(layers.foresight, Index{1});
        Reader& reader = random() % 4 == 0 ? static_cast<Reader&>(scout) : layers.hot;
        const auto pinned = random() % 100 == 0 ? layers.hot.pin(state::Grip::walk) : nullptr;
        ASSERT_EQ(evaluate(pinned ? *pinned : reader, read), evaluate(model, read)) << seed << " " << step;
      }
      most_bytes = std::max(most_bytes, layers.hot.bytes());
    }
    EXPECT_GT(most_bytes, 0);
    EXPECT_LE(most_bytes, 16 << 10);
  }
}

// Each write raises every counter, some of them copied and one not, so no later read may see less.
TEST(Layers, NeverLetARacingReaderGoBackInTime) {
  Layers layers;
  const std::array<Key, 4> counters = {Key::of("a"), Key::of("a", 1), Key::of("a", 2, 1), Key::of("b", 1, 1)};
  std::atomic<int> written = 0;
  std::atomic<int> reads = 0;
  const auto keep_reading = [&](const std::stop_token& stop, unsigned seed) {
    std::mt19937 random(seed);
    for (int seen = 0; !stop.stop_requested(); ++reads) {
      seen = std::max(seen, written.load());
      const Key& key = counters.at(random() % counters.size());
      const auto cursor = random() % 2 == 0 ? layers.hot.cursor(Span::node(key)) : nullptr;
      const int now = !cursor                   ? std::stoi(layers.hot.get(key.bytes).value_or("0"))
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
    layers.hot.write(changes);
    written = value;
    std::this_thread::sleep_for(std::chrono::microseconds(value % 40));
  }
}

TEST(Layers, TheWriterDoesNotReadAgainWhatWasReadAhead) {
  state::MemoryStore below;
  Foresight foresight(below);
  const std::string key = Key::of("a", 1).bytes;
  foresight.write({.nodes = {{key, "1"}}});
  Foresight::Scout(foresight, Index{1}).get(key);
  EXPECT_EQ(foresight.get(key), "1");
  EXPECT_EQ(foresight.take_time_unforeseen(), 0s);
  foresight.write({.cleared = {Span::subtree(Key::of("a"))}});
  EXPECT_EQ(foresight.get(key), std::nullopt);
}

TEST(Layers, ValuesThatWereOnlyReadMakeRoomOnceTheirEntriesAreWritten) {
  state::MemoryStore below;
  Foresight foresight(below, 100);
  foresight.write({});
  for (uint64_t entry = 1; entry < 1000; ++entry) {
    const Key key = Key::of("a", static_cast<int64_t>(entry));
    Foresight::Scout(foresight, Index{entry}).get(key.bytes);
    foresight.get(key.bytes);
    foresight.write({.bookmark = {Index{entry}}});
  }
  EXPECT_EQ(foresight.take_time_unforeseen(), 0s);
}

TEST(Layers, AReadAheadThatCrossesAWriteLosesNoIncrement) {
  Layers layers;
  const Key counter = Key::of("a");
  const auto keep_scouting = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) Foresight::Scout(layers.foresight, Index{1}).get(counter.bytes);
  };
  const std::array<std::jthread, 2> scouts = {std::jthread(keep_scouting), std::jthread(keep_scouting)};
  for (int value = 1; value < 20'000; ++value) {
    const bool killed = value % 3 == 0;
    layers.hot.write(killed ? Changes{.cleared = {Span::subtree(counter)}}
                            : Changes{.nodes = {{counter.bytes, std::to_string(value)}}});
    ASSERT_EQ(layers.hot.get(counter.bytes).value_or(""), killed ? "" : std::to_string(value));
  }
}

}  // namespace
}  // namespace larch::storage
