#include "tree/write_index.h"

#include <gtest/gtest.h>

namespace larch::server {
namespace {

std::vector<Span> save() {
  std::vector<Span> spans{Span::node(Key::of("ACC", 1)), Span::node(Key::of("ACC", 2))};
  for (int field = 0; field < 24; field += 2) spans.push_back(Span::node(Key::of("OR", 100, 7, field)));
  for (const char* name : {"ADA", "ZOE"}) spans.push_back(Span::node(Key::of("OR", 100, "B", name, 7)));
  return spans;
}

TEST(WriteIndex, JoinsTheFieldsOfARecordButNeitherRecordsNorIndexEntries) {
  std::vector<size_t> sizes;
  for_each_cluster(save(), [&](const Span& /*hull*/, auto spans) { sizes.push_back(spans.size()); });
  EXPECT_EQ(sizes, (std::vector<size_t>{1, 1, 12, 1, 1}));
}

TEST(WriteIndex, FindsOnlyWhatIsWrittenWithinACluster) {
  const std::vector<Span> spans = save();
  WriteIndex<int> index;
  const auto count = [&](const Span& span) {
    int found = 0;
    index.for_overlapping(span, [&](const Span& /*written*/, int /*writer*/) { ++found; });
    return found;
  };
  index.insert(spans, 1);
  EXPECT_EQ(count(Span::node(Key::of("OR", 100, 7, 3))), 0);
  EXPECT_EQ(count(Span::node(Key::of("OR", 100, 7, 4))), 1);
  EXPECT_EQ(count(Span::subtree(Key::of("OR"))), 14);
  index.erase(spans);
  EXPECT_EQ(count(Span::subtree(Key::of("OR"))), 0);
  index.insert(spans, 2);
  index.erase(spans);  // Before it was filed.
  EXPECT_EQ(count(Span::subtree(Key::of("OR"))), 0);
}

}  // namespace
}  // namespace larch::server
