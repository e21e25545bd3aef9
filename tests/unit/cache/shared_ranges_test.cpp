#include "cache/shared_ranges.h"

#include <gtest/gtest.h>

#include <random>

namespace larch::cache {
namespace {

std::shared_ptr<const Range> range_of(std::string_view value) {
  Nodes nodes;
  nodes.add({Key::of("A", 1).bytes, true, value});
  return Range::make(Span::subtree(Key::of("A")), nodes);
}

TEST(Arena, NeverHandsOutAByteTwiceAndJoinsWhatComesBack) {
  constexpr size_t kBytes = 1 << 14;
  Arena arena(kBytes);
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp,cert-msc32-c)
  std::map<size_t, size_t> taken;
  for (int step = 0; step < 20000; ++step) {
    const size_t bytes = 1 + random() % 700;
    if (const std::optional<size_t> offset = random() % 3 > 0 ? arena.take(bytes) : std::nullopt) {
      ASSERT_TRUE(taken.emplace(*offset, bytes).second);
    } else if (!taken.empty()) {
      const auto part = taken.extract(std::next(taken.begin(), static_cast<int>(random() % taken.size())));
      arena.give_back(part.key(), part.mapped());
    }
    size_t end = 0;
    for (const auto& [offset, size] : taken) ASSERT_LE(std::exchange(end, offset + size), offset);
    ASSERT_LE(end, kBytes);
  }
  for (const auto& [offset, size] : taken) arena.give_back(offset, size);
  EXPECT_EQ(arena.take(kBytes), 0);
}

TEST(SharedRanges, AClientReadsTheAgentsOwnBytes) {
  const auto [agent, descriptor] = LeaseTable::shared(4096);
  const LeaseTable client = LeaseTable::mapped(descriptor);
  const auto original = range_of(std::string(1000, 'v'));
  const auto shared = SharedRanges(agent).share(original);
  ASSERT_TRUE(shared->extent());
  const auto view = Range::view(shared->span(), client.room(), *shared->extent());
  EXPECT_EQ(view->get(Key::of("A", 1).bytes), std::string(1000, 'v'));
  EXPECT_EQ(shared->bytes(), original->bytes());
  EXPECT_LT(view->bytes(), 500);
  EXPECT_EQ(shared->updated(std::vector<Update>{Set{Key::of("A", 2), "w"}})->size(), 2);
}

TEST(SharedRanges, ARangeStaysPrivateUntilThereIsRoom) {
  SharedRanges room(LeaseTable::in_memory(1024));
  auto first = room.share(range_of(std::string(600, 'a')));
  const auto second = range_of(std::string(600, 'b'));
  EXPECT_EQ(room.share(first), first);
  EXPECT_EQ(room.share(second), second);
  first.reset();
  EXPECT_TRUE(room.share(second)->extent());
}

TEST(SharedRanges, AnExtentMustLieInTheRoom) {
  const LeaseTable table = LeaseTable::in_memory(1024);
  for (const wire::Extent extent : {wire::Extent{1, 1, 1}, {1024, 1, 0}, {0, 1, 1021}, {~uint64_t{3}, 1, 1}})
    EXPECT_EQ(Range::view({"a", "b"}, table.room(), extent), nullptr);
}

}  // namespace
}  // namespace larch::cache
