#include <gtest/gtest.h>
#include <rocksdb/perf_context.h>

#include <algorithm>
#include <functional>
#include <random>

#include "storage/rocks/rocks_store.h"
#include "unit/storage/scratch.h"

namespace larch::storage {
namespace {

class LargeNeighbours : public testing::Test {
 protected:
  static constexpr int64_t kDocuments = 100;
  static constexpr size_t kTextBytes = 256 << 10;

  LargeNeighbours() {
    std::string text(kTextBytes, ' ');
    std::ranges::generate(text, std::minstd_rand(kDocuments));  // So that it doesn't compress.
    state::Changes changes;
    for (int64_t number = 0; number < kDocuments; ++number) {
      changes.nodes[Key::of("DOC", number, "count").bytes] = "1";
      changes.nodes[Key::of("DOC", number, "text").bytes] = text;
    }
    store.write(changes);
    store.checkpoint(scratch / "flushed");
  }

  // By this thread, of tables.
  static uint64_t bytes_read_by(const std::function<void()>& work) {
    rocksdb::SetPerfLevel(rocksdb::PerfLevel::kEnableCount);
    rocksdb::get_perf_context()->Reset();
    work();
    return rocksdb::get_perf_context()->block_read_byte;
  }

  Scratch scratch;
  RocksStore store{scratch / "store", {.memory_bytes = 8 << 20, .create = true}};
};

TEST_F(LargeNeighbours, AGetOfAShortValueDoesNotReadThem) {
  const auto get_counts = [&] {
    for (int64_t number = 0; number < kDocuments; ++number)
      ASSERT_EQ(store.get(Key::of("DOC", number, "count").bytes), "1");
  };
  EXPECT_LT(bytes_read_by(get_counts), 4 * kTextBytes);
}

TEST_F(LargeNeighbours, NorDoManyKillsOfMissingNodes) {
  state::Changes kills;
  for (int64_t number = 0; number < kDocuments; ++number)
    kills.cleared.push_back(Span::subtree(Key::of("DOC", number, "signature")));
  kills.cleared.push_back(Span::subtree(Key::of("DOC", kDocuments - 1, "text")));
  EXPECT_LT(bytes_read_by([&] { store.write(kills); }), kDocuments * kTextBytes / 2);
  EXPECT_TRUE(store.get(Key::of("DOC", kDocuments - 2, "text").bytes));
  EXPECT_FALSE(store.get(Key::of("DOC", kDocuments - 1, "text").bytes));
}

// As the source of a merge is, before that is logged.
TEST_F(LargeNeighbours, NorDoesAWalkOfASubtreeThatHasBeenScouted) {
  const auto walk_all = [&](const std::function<std::unique_ptr<Cursor>(Span)>& cursor_on) {
    for (int64_t number = 0; number < kDocuments; ++number) {
      for (const char* name : {"count", "draft"}) {
        const Span span = Span::subtree(Key::of("DOC", number, name));
        const auto cursor = cursor_on(span);
        int nodes = 0;
        for (bool found = cursor->seek(span.begin); found; found = cursor->next()) ++nodes;
        ASSERT_EQ(nodes, name == std::string("count") ? 1 : 0);
      }
    }
  };
  const auto plain = [&] { walk_all([&](Span span) { return store.cursor(std::move(span)); }); };
  EXPECT_GT(bytes_read_by(plain), kDocuments * kTextBytes / 2);
  walk_all([&](Span span) { return store.scout(std::move(span)); });
  EXPECT_LT(bytes_read_by(plain), 4 * kTextBytes);
}

}  // namespace
}  // namespace larch::storage
