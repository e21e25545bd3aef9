#include <atomic>
#include <thread>

#include "driver.h"

namespace larch::state {
namespace {

constexpr int64_t kNodes = 20;

size_t count_in(const Result& page) {
  size_t count = 0;
  for ([[maybe_unused]] const NodeView& node : page.nodes) ++count;
  return count;
}

class LargeMerge : public testing::Test {
 protected:
  LargeMerge() {
    for (int64_t n = 0; n < kNodes; ++n) driver.call(client, Set{merge.source.child(n), "copied"});
  }
  size_t merged_nodes(ViewId view = {}) {
    return count_in(driver.machine().read(client.id(), Page{.root = merge.destination, .view = view}));
  }
  // The last of the source, which has that many subscripts.
  void add_deep_node(size_t depth) {
    Key key = merge.source.child("last");
    while (key.depth() < depth) key.append(1);
    driver.call(client, Set{key, "deep"});
    driver.restart();
  }

  Driver driver{shrunken()};
  Client client = driver.open();
  const Merge merge{Key::of("TO", 1, 1), Key::of("FROM", 1)};
};

TEST_F(LargeMerge, IsAcknowledgedAtOnceAndWholeAtEveryStepAndRestart) {
  ASSERT_EQ(driver.status(client, merge), Status::ok);
  EXPECT_EQ(count_in(evaluate(driver.memory(), Page{merge.destination})), 0U);
  const ViewId view{driver.call(client, OpenView{}).number};
  driver.apply({{kLink, MergeStep{}}});
  EXPECT_EQ(merged_nodes(view), kNodes);
  do {
    driver.restart();
    ASSERT_EQ(merged_nodes(), kNodes);
  } while (!driver.apply({{kLink, MergeStep{}}}).merging.empty());
  EXPECT_EQ(count_in(evaluate(driver.memory(), Page{merge.destination})), kNodes);
}

TEST_F(LargeMerge, HoldsUpOnlyTheWritesThatOverlapIt) {
  driver.call(client, merge);
  const Key copy = merge.destination.child(kNodes - 1);
  const Set elsewhere{Key::of("TO", 1, 2), ""};
  for (const Command& overlapping :
       std::vector<Command>{Set{copy, ""}, Zkill{merge.source}, Kill{Key::of("TO")}, merge,
                            Merge{Key::of("X"), copy}, Atomic{{}, {elsewhere, Kill{Key::of("FROM")}}}}) {
    EXPECT_EQ(driver.status(client, overlapping), Status::retry);
  }
  EXPECT_EQ(driver.status(client, Set{Key::of("TO", 1), "the parent"}), Status::ok);
  EXPECT_EQ(driver.status(client, Merge{Key::of("X"), merge.source}), Status::ok);
  EXPECT_EQ(driver.status(client, Atomic{{{copy, larch::Test::equals, "copied"}}, {elsewhere}}), Status::ok);
  driver.finish_merges();
  EXPECT_EQ(driver.status(client, Kill{Key::of("TO")}), Status::ok);
}

TEST_F(LargeMerge, FailsWholeIfItsLastKeyWouldPassALimit) {
  add_deep_node(kMaxSubscripts);
  ASSERT_EQ(driver.status(client, merge), Status::retry);
  driver.finish_merges();
  EXPECT_EQ(driver.status(client, merge), Status::limit);
  EXPECT_EQ(merged_nodes(), 0U);
  EXPECT_EQ(driver.status(client, Kill{merge.source}), Status::ok);
}

TEST_F(LargeMerge, IsCheckedFirstIfItsGlobalOnceHadAKeyThatWouldNotFit) {
  add_deep_node(kMaxSubscripts);
  driver.call(client, Kill{merge.source.child("last")});
  ASSERT_EQ(driver.status(client, merge), Status::retry);
  driver.finish_merges();
  EXPECT_EQ(merged_nodes(), 0U);
  EXPECT_EQ(driver.status(client, merge), Status::ok);
  EXPECT_EQ(merged_nodes(), kNodes);
}

TEST_F(LargeMerge, NeedsNoCheckIfTheDeepestKeyJustFits) {
  add_deep_node(kMaxSubscripts - 1);
  EXPECT_EQ(driver.status(client, merge), Status::ok);
}

TEST_F(LargeMerge, ACheckThatNobodyComesBackForStopsHoldingUpWrites) {
  add_deep_node(kMaxSubscripts);
  ASSERT_EQ(driver.status(client, merge), Status::retry);
  driver.finish_merges();
  EXPECT_EQ(driver.status(client, Kill{merge.source}), Status::retry);
  driver.pass(5s);
  EXPECT_EQ(driver.status(client, Kill{merge.source}), Status::ok);
}

TEST_F(LargeMerge, NoOtherThreadSeesPartOfOne) {
  std::atomic<bool> done = false;
  std::atomic<size_t> torn = 0;
  std::thread reader([&] {
    while (!done) {
      const size_t count = merged_nodes();
      if (count != 0 && count != kNodes) ++torn;
    }
  });
  for (int round = 0; round < 500; ++round) {
    EXPECT_EQ(driver.status(client, merge), Status::ok);
    driver.finish_merges();
    // A reader that still laid the source over the destination would count this node.
    driver.call(client, Atomic{{}, {Kill{merge.destination}, Set{merge.source, "extra"}}});
    driver.call(client, Zkill{merge.source});
  }
  done = true;
  reader.join();
  EXPECT_EQ(torn, 0U);
}

}  // namespace
}  // namespace larch::state
