#include "server/coherence/recent_writes.h"

#include <gtest/gtest.h>

namespace larch::server {
namespace {

const std::vector<Span>& spans() {
  static const std::vector<Span> all = {Span::node(Key::of("PAT", 7, "name")),
                                        Span::subtree(Key::of("PAT", 7)),
                                        Span::subtree(Key::of("PAT", 8)),
                                        {Key::of("PAT", 7).bytes, Key::of("PAT", 9).bytes},
                                        Span::node(Key::of("PAT")),
                                        Span::subtree(Key::of("PAT")),
                                        Span::subtree(Key::of("DD", 7)),
                                        {Key::of("DD").bytes, Key::of("ZZ").bytes}};
  return all;
}

std::vector<Span> visited(const RecentWrites& writes, uint64_t after, const Span& span) {
  std::vector<Span> found;
  writes.for_each_input_after({after}, span,
                              [&](InputNumber /*input*/, const Span& write) { found.push_back(write); });
  return found;
}

TEST(RecentWrites, MissNoLaterWriteThatOverlaps) {
  RecentWrites writes;
  for (size_t i = 0; i < spans().size(); ++i) writes.add({i + 1}, spans()[i]);
  for (size_t after = 0; after <= spans().size(); ++after) {
    writes.forget_through({after / 2});
    for (const Span& read : spans()) {
      const std::vector<Span> found = visited(writes, after, read);
      std::vector<Span> overlapping = found;
      std::erase_if(overlapping, [&](const Span& write) { return !write.overlaps(read); });
      EXPECT_EQ(writes.covering({after}, read), overlapping);
      EXPECT_EQ(writes.may_touch({after}, read), !overlapping.empty());
      for (size_t i = 0; i < spans().size(); ++i) {
        if (!read.overlaps(spans()[i])) continue;
        EXPECT_EQ(std::find(found.begin(), found.end(), spans()[i]) != found.end(), i >= after);
      }
    }
  }
}

TEST(RecentWrites, PassFewOfTheWritesToOtherCharts) {
  RecentWrites writes;
  for (int patient = 1; patient <= 10'000; ++patient)
    writes.add({static_cast<uint64_t>(patient)}, Span::node(Key::of("PAT", patient, 0)));
  EXPECT_LT(visited(writes, 0, Span::subtree(Key::of("PAT", 7))).size(), 10);
  EXPECT_LT(visited(writes, 0, Span::subtree(Key::of("DD"))).size(), 10);
}

TEST(RecentWrites, TakeAllOfASpanForWrittenRatherThanSearchAFlood) {
  constexpr int64_t kFlood = 10 * RecentWrites::kMostSearched;
  RecentWrites writes;
  for (int64_t node = 1; node <= kFlood; ++node)
    writes.add({static_cast<uint64_t>(node)}, Span::node(Key::of("PAT", 7, "order", node)));
  for (const Span& span : {Span::subtree(Key::of("PAT", 7)), Span::node(Key::of("PAT", 7, "name"))}) {
    EXPECT_TRUE(writes.covering({}, span) == std::vector{span});
    EXPECT_TRUE(writes.may_touch({}, span));
  }
  EXPECT_EQ(writes.covering({kFlood - 3}, Span::subtree(Key::of("PAT", 7))).size(), 3U);
  EXPECT_FALSE(writes.may_touch({}, Span::subtree(Key::of("DD"))));
}

}  // namespace
}  // namespace larch::server
