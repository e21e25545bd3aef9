#include "fill/gaps.h"

#include <gmock/gmock.h>

namespace larch::fill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

const Key kChart = Key::of("PAT", 7);

void add_list(Nodes& nodes, const Key& root, int64_t entries) {
  for (int64_t entry = 1; entry <= entries; ++entry) nodes.add({root.child(entry).bytes, true, "x"});
}
Span between(const Key& root, int64_t first, int64_t last) {
  return {root.child(first).bytes, Span::node(root.child(last)).end};
}

TEST(Gaps, EachLongListKeepsItsOwnEnds) {
  Nodes nodes;
  add_list(nodes, kChart, 20);
  add_list(nodes, kChart.child("LAB"), 30);
  add_list(nodes, kChart.child("NOTE"), 6);
  add_list(nodes, kChart.child("ORD"), 40);
  EXPECT_THAT(gaps_in(nodes, {2, 3}, kChart.bytes),
              ElementsAre(between(kChart, 3, 17), between(kChart.child("LAB"), 3, 27),
                          between(kChart.child("ORD"), 3, 37)));
  EXPECT_THAT(gaps_in(nodes, {}, kChart.bytes), IsEmpty());
  EXPECT_THAT(gaps_in(nodes, {50, 50}, kChart.bytes), IsEmpty());
}

TEST(Gaps, TheListThatAMissIsDeepInStaysWhole) {
  Nodes nodes;
  add_list(nodes, kChart, 20);
  const Span middle = between(kChart, 3, 17);
  for (const std::string& wanted : {middle.begin, kChart.child(10).bytes, middle.end})
    EXPECT_THAT(gaps_in(nodes, {2, 3}, wanted), IsEmpty());
}

TEST(Gaps, AreBoundedInNumber) {
  Nodes nodes;
  for (int64_t list = 0; list < 100; ++list) add_list(nodes, kChart.child(list), 10);
  EXPECT_THAT(gaps_in(nodes, {1, 1}, kChart.bytes), SizeIs(kMaxGaps));
}

TEST(Gaps, MayLieBeyondASpanThatWasCutBack) {
  const std::vector<Span> gaps{{"b", "d"}, {"f", "h"}, {"j", "l"}};
  EXPECT_THAT(parts_of({"c", "k"}, gaps), ElementsAre(Span{"d", "f"}, Span{"h", "j"}));
  EXPECT_THAT(parts_of({"e", "i"}, gaps), ElementsAre(Span{"e", "f"}, Span{"h", "i"}));
  EXPECT_THAT(parts_of({"f", "g"}, gaps), IsEmpty());
}

}  // namespace
}  // namespace larch::fill
