#include <gtest/gtest.h>

#include <random>

#include "fill/packing.h"
#include "server/reads/read_job.h"
#include "support/memory_store.h"

namespace larch::server {
namespace {

class Fills : public testing::Test {
 protected:
  Fills() {
    state::Changes changes;
    for (int i = 0; i < 100; ++i) changes.nodes[key(i)] = std::string(i % 17, 'v');
    changes.nodes[std::string("\0secret", 7)] = "of a session";
    store.write(changes);
  }

  static std::string key(int number) { return Key::of("a", number).bytes; }

  Nodes everything_in(const Span& span) {
    Nodes nodes;
    const auto cursor = store.cursor(span);
    for (bool found = cursor->seek(span.begin); found; found = cursor->next()) {
      nodes.add({cursor->key(), true, cursor->value()});
    }
    return nodes;
  }

  state::MemoryStore store;
};

TEST_F(Fills, HoldEveryNodeOfTheirSpanWhateverTheBudget) {
  for (const bool reverse : {false, true}) {
    for (int position = 10; position <= 90; position += 5) {
      for (uint32_t budget = 30; budget < 2000; budget += 97) {
        const wire::Fill fill = read_fill(store, {{key(10), key(90)}, key(position), reverse, budget});
        ASSERT_FALSE(fill.span.empty());
        EXPECT_EQ(fill::unpack(fill.packed), everything_in(fill.span));
        EXPECT_LE(key(10), fill.span.begin);
        EXPECT_LE(fill.span.begin, key(position));
        EXPECT_LE(key(position), fill.span.end);
        EXPECT_LE(fill.span.end, key(90));
      }
    }
  }
}

TEST_F(Fills, LeaveOutNodesOnlyIfTheChecksumMatches) {
  const Span bounds{key(10), key(20)};
  const uint64_t checksum = wire::checksum_of(everything_in(bounds));
  EXPECT_TRUE(read_fill(store, {bounds, key(10), false, 9999, checksum}).unchanged);

  state::Changes changes;
  changes.nodes[key(15)] = "new";
  store.write(changes);
  const wire::Fill fill = read_fill(store, {bounds, key(10), false, 9999, checksum});
  EXPECT_FALSE(fill.unchanged);
  EXPECT_EQ(fill::unpack(fill.packed), everything_in(bounds));
}

TEST_F(Fills, NeverReachTheStateMachinesOwnRecords) {
  const wire::Fill fill = read_fill(store, {{"", "b"}, "", false, 9999});
  EXPECT_TRUE(fill.span.empty());
  EXPECT_TRUE(fill.packed.empty());
}

}  // namespace
}  // namespace larch::server
