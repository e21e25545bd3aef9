#include "server/transactions/latest_writes.h"

#include <gtest/gtest.h>

namespace larch::server {
namespace {

class LatestWritesTest : public testing::Test {
 protected:
  static constexpr Term kLed{2};

  static Key chart(int64_t number) { return Key::of("PAT", number); }
  void log(uint64_t input, const Command& command) {
    const auto [spans, marks] = WriteSet::of(command);
    writes.on_logged({kLed, {input}}, {{input}, {1}}, spans, marks, std::holds_alternative<Merge>(command));
  }
  void apply(LogPoint place, const std::vector<Key>& written) {
    state::Writes applied;
    applied.set_author({place, {place.input.value}, {1}});
    for (const Key& key : written) applied.add_node(state::Writes::Kind::set, key.bytes);
    writes.on_applied(applied, place);
  }
  // For one that was read as this server began to lead.
  std::string verdict_on(const Key& key) {
    const auto found = writes.check({FlatSpans({{Span::node(key)}, {writes.date_of({kLed})}})}, {}, {});
    return found.settled ? "written" : found.pending ? "pending" : "untouched";
  }

  LatestWrites writes{64, {kLed}};
};

TEST_F(LatestWritesTest, ALoggedWriteIsPendingUntilItAppliesOrFails) {
  for (const int64_t input : {1, 2, 3}) log(input, Update{Set{chart(input), "x"}});
  EXPECT_EQ(verdict_on(chart(1)), "pending");
  apply({kLed, {2}}, {chart(2)});
  EXPECT_EQ(verdict_on(chart(1)), "untouched");
  EXPECT_EQ(verdict_on(chart(2)), "written");
  EXPECT_EQ(verdict_on(chart(3)), "pending");
}

TEST_F(LatestWritesTest, AFillLearnsOfWhatHasAppliedOrIsLoggedSinceItsPlace) {
  const Span file = Span::subtree(Key::of("PAT"));
  for (const int64_t input : {1, 2, 3, 4}) log(input, Update{Set{chart(input), "x"}});
  apply({kLed, {1}}, {chart(1)});
  apply({kLed, {3}}, {chart(3)});
  EXPECT_EQ(writes.writes_over(file, {kLed, {1}}), (std::vector{Span::node(chart(4)), Span::node(chart(3))}));
  EXPECT_EQ(writes.writes_over(file, {Term{1}, {9}}), std::vector{file});
  apply({kLed + 1, {1}}, {chart(5)});
  EXPECT_EQ(writes.writes_over(file, {kLed, {3}}), std::vector{Span::node(chart(5))});
  for (uint64_t input = 2; input < 100; ++input) apply({kLed + 1, {input}}, {chart(6)});
  EXPECT_EQ(writes.writes_over(file, {kLed, {3}}), std::vector{file});  // It has forgotten some.
}

TEST_F(LatestWritesTest, AMergeThatHasAppliedCountsOnlyWhereItWrote) {
  log(1, Merge{Key::of("PAT"), Key::of("NEW")});
  EXPECT_EQ(verdict_on(chart(7)), "pending");
  apply({kLed, {1}}, {chart(8)});
  EXPECT_EQ(verdict_on(chart(7)), "untouched");
  EXPECT_EQ(verdict_on(chart(8)), "written");
}

TEST_F(LatestWritesTest, AfterItsLeadEndsItKeepsJustWhatTheNextLeaderCommits) {
  for (const int64_t input : {1, 2}) log(input, Update{Set{chart(input), "x"}});
  apply({kLed, {1}}, {chart(1)});
  apply({kLed + 1, {1}}, {chart(3)});
  EXPECT_EQ(verdict_on(chart(1)), "written");
  EXPECT_EQ(verdict_on(chart(2)), "untouched");
  EXPECT_EQ(verdict_on(chart(3)), "written");
}

}  // namespace
}  // namespace larch::server
