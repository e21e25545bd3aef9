#include <atomic>
#include <thread>

#include "driver.h"
#include "state/merges/merge_marks.h"
#include "state/restore.h"
#include "state/views/verify_marks.h"
#include "support/known_issue.h"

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
  explicit LargeMerge(uint32_t format = kNewestFormat) {
    driver.apply({{kAttachment, RaiseFormat{format}}});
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
  driver.apply({{kAttachment, MergeStep{}}});
  EXPECT_EQ(merged_nodes(view), kNodes);
  do {
    driver.restart();
    ASSERT_EQ(merged_nodes(), kNodes);
  } while (!driver.apply({{kAttachment, MergeStep{}}}).merging.empty());
  EXPECT_EQ(count_in(evaluate(driver.memory(), Page{merge.destination})), kNodes);
}

TEST_F(LargeMerge, KnownIssueASmallKillInTheSourceTakesNoRoomOnNearlyFullDisks) {
  for (const int64_t copy : {1, 2, 3}) driver.call(client, Merge{Key::of("TO", copy), merge.source});
  driver.apply({{kAttachment, Advised{client.request(Kill{merge.source.child(kNodes - 1)}),
                                      {.is_short_of_space = true}}}});
  ASSERT_TRUE(driver.receive(client).value().ok());
  expect_broken(count_in(evaluate(driver.memory(), Page{Key::of("TO")})) <= 1);
}

// A leader logs no step while the disks are nearly full.
class KilledSource : public LargeMerge {
 protected:
  KilledSource() {
    driver.call(client, Set{Key::of("FROM", 2), "beside it"});
    driver.call(client, merge);
    driver.apply(
        {{kAttachment, Advised{client.request(Kill{Key::of("FROM")}), {.is_short_of_space = true}}}});
    EXPECT_TRUE(driver.receive(client).value().ok());
    driver.restart();
  }
  size_t seen() { return count_in(driver.machine().read({}, Page{Key::of("FROM")})); }
  size_t stored() { return count_in(evaluate(driver.memory(), Page{Key::of("FROM")})); }
};

TEST_F(KilledSource, IsGoneAtOnceAndItsCopyIsWhole) {
  EXPECT_EQ(seen(), 0U);
  EXPECT_EQ(merged_nodes(), kNodes);
  EXPECT_FALSE(driver.memory().get(Key::of("FROM", 2).bytes));
}

TEST_F(KilledSource, LeavesTheStoreWithNoStepIfTheCopyIsKilledToo) {
  driver.call(client, Kill{merge.destination});
  driver.apply({});
  EXPECT_EQ(stored(), 0U);
}

TEST_F(KilledSource, TakesNewWritesWhichOutliveIt) {
  const Key counter = merge.source.child(kNodes - 2);
  EXPECT_EQ(driver.call(client, Increment{counter}).value, "1");
  EXPECT_EQ(seen(), 1U);
  EXPECT_EQ(driver.status(client, Merge{Key::of("X"), merge.source}), Status::retry);
  driver.finish_merges();
  driver.apply({});
  EXPECT_EQ(stored(), 1U);
  EXPECT_EQ(driver.get(counter), "1");
  EXPECT_EQ(driver.get(merge.destination.child(kNodes - 2)), "copied");
  EXPECT_EQ(driver.status(client, Merge{Key::of("X"), merge.source}), Status::ok);
}

TEST_F(KilledSource, StaysGoneAfterARestore) {
  const Key note = merge.source.child(kNodes - 2);
  driver.call(client, Set{note, "later"});
  MemoryStore store = driver.memory();
  begin_anew(store, {Index{1000}}, 1);
  Driver restored(shrunken(), &store);
  for (const bool is_copied : {false, true}) {
    EXPECT_EQ(count_in(restored.machine().read({}, Page{Key::of("FROM")})), 1U);
    EXPECT_EQ(count_in(restored.machine().read({}, Page{merge.destination})), kNodes);
    EXPECT_EQ(restored.get(note), "later");
    EXPECT_EQ(count_in(evaluate(store, Page{Key::of("FROM")})) == 1, is_copied);
    restored.finish_merges();
    restored.apply({});
  }
}

// There is one place, and a merge of 100 charts that no step copies.
class RunningKills : public testing::Test {
 protected:
  static constexpr int64_t kCharts = 100;
  static constexpr int64_t kNotes = 40;

  static Options with_one_place() {
    Options options = shrunken();
    options.max_running_kills = 1;
    return options;
  }
  RunningKills() {
    driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
    Atomic charts;
    for (int64_t n = 0; n < kCharts * kNotes; ++n)
      charts.updates.emplace_back(Set{source.child(n / kNotes).child(n % kNotes), "copied"});
    EXPECT_EQ(driver.status(client, charts), Status::ok);
    EXPECT_EQ(driver.status(client, Merge{Key::of("TO"), source}), Status::ok);
  }
  bool applies_without_room(const Command& command) {
    for (int tries = 0; tries < 10; ++tries) {
      driver.apply({{kAttachment, Advised{client.request(command), {.is_short_of_space = true}}}});
      const Status status = driver.receive(client).value().status;
      if (status == Status::ok) return true;
      EXPECT_EQ(status, Status::retry);
    }
    return false;
  }
  std::vector<Update> small_kills() const {
    std::vector<Update> kills;
    for (int64_t n = 0; n <= static_cast<int64_t>(shrunken().small_merge.nodes); ++n)
      kills.emplace_back(Kill{source.child(90).child(2 * n)});
    return kills;
  }
  int64_t nodes_in(const Key& root) {
    int64_t nodes = 0;
    driver.machine().read_tree([&](Reader& tree) {
      const auto cursor = tree.cursor(Span::subtree(root));
      for (bool found = cursor->seek(root.bytes); found; found = cursor->next()) ++nodes;
    });
    return nodes;
  }
  void expect_left(int64_t nodes) {
    for (int round = 0; round < 2; ++round) {
      driver.restart();
      EXPECT_EQ(nodes_in(source), nodes);
      EXPECT_EQ(nodes_in(Key::of("TO")), kCharts * kNotes);
      driver.finish_merges();
      driver.apply({});
    }
    EXPECT_FALSE(driver.memory().cursor(all_marks())->seek(""));
  }

  const Key source = Key::of("FROM");
  Driver driver{with_one_place()};
  Client client = driver.open();
};

TEST_F(RunningKills, SmallKillsLeaveAPlaceForALargeOne) {
  ASSERT_TRUE(applies_without_room(Atomic{.updates = small_kills()}));
  ASSERT_TRUE(applies_without_room(Kill{source.child(50)}));
  expect_left((kCharts - 1) * kNotes - std::ssize(small_kills()));
}

TEST_F(RunningKills, ALargeKillDoesNotStarveTheSmallOnesBehindIt) {
  Batch purge{.updates = small_kills()};
  purge.updates.insert(purge.updates.begin(), Kill{source.child(50)});
  ASSERT_TRUE(applies_without_room(purge));
  expect_left((kCharts - 1) * kNotes - std::ssize(small_kills()));
}

TEST_F(RunningKills, AKillTakesThePlacesOfThoseThatItCovers) {
  ASSERT_TRUE(applies_without_room(Kill{source.child(50)}));
  driver.call(client, Set{source.child(50).child(7), "later"});
  ASSERT_TRUE(applies_without_room(Kill{source}));
  ASSERT_TRUE(applies_without_room(Kill{source}));
  expect_left(0);
}

// Its way is made before its locks are taken, and it can't be refused after that.
TEST_F(RunningKills, ABatchAppliesThoughItsSmallKillsMakeItsLargeOneSmall) {
  const Key chart = source.child(50);
  for (int64_t n = 0; n < kNotes - 4; ++n) driver.call(client, Kill{chart.child(n)});
  const Batch purge{.updates = {Kill{chart}, Kill{chart.child(kNotes - 4)}}};
  ASSERT_TRUE(applies_without_room(purge));
  expect_left((kCharts - 1) * kNotes);
}

// How the entries of earlier releases replay.
class FreezingMerge : public LargeMerge {
 protected:
  FreezingMerge() : LargeMerge(kFormat4 - 1) {}
};

TEST_F(FreezingMerge, HoldsUpOnlyTheWritesThatOverlapIt) {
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

TEST_F(FreezingMerge, ACheckThatNobodyComesBackForStopsHoldingUpWrites) {
  add_deep_node(kMaxSubscripts);
  ASSERT_EQ(driver.status(client, merge), Status::retry);
  driver.finish_merges();
  EXPECT_EQ(driver.status(client, Kill{merge.source}), Status::retry);
  driver.pass(5s);
  EXPECT_EQ(driver.status(client, Kill{merge.source}), Status::ok);
}

TEST_F(FreezingMerge, ThawsWhenTheFormatIsRaised) {
  driver.call(client, merge);
  driver.apply({{kAttachment, MergeStep{}}, {kAttachment, RaiseFormat{kFormat4}}});
  EXPECT_EQ(driver.status(client, Zkill{merge.source.child(9)}), Status::ok);
  driver.finish_merges();
  EXPECT_EQ(merged_nodes(), kNodes);
}

TEST_F(LargeMerge, HoldsUpNoWriteOfANode) {
  driver.call(client, Set{merge.source.child(5), "41"});
  driver.call(client, merge);
  const ViewId view{driver.call(client, OpenView{}).number};
  ASSERT_EQ(driver.status(client, Set{merge.source.child(9), "later"}), Status::ok);
  ASSERT_EQ(driver.status(client, Set{merge.source.child(9, 1), "new"}), Status::ok);
  ASSERT_EQ(driver.status(client, Kill{merge.source.child(8)}), Status::ok);
  ASSERT_EQ(driver.status(client, Kill{merge.destination.child(7)}), Status::ok);
  ASSERT_EQ(driver.call(client, Increment{merge.destination.child(5)}).value, "42");
  EXPECT_EQ(merged_nodes(view), kNodes);
  EXPECT_FALSE(driver.outcome().merges_hurried);
  do {
    driver.restart();
    ASSERT_EQ(driver.get(merge.destination.child(9)), "copied");
    ASSERT_EQ(driver.get(merge.destination.child(5)), "42");
    ASSERT_EQ(merged_nodes(), kNodes - 1);
  } while (!driver.apply({{kAttachment, MergeStep{}}}).merging.empty());
  EXPECT_EQ(count_in(evaluate(driver.memory(), Page{merge.destination})), kNodes - 1);
  EXPECT_FALSE(driver.memory().cursor(all_marks())->seek(""));
}

TEST_F(LargeMerge, EndsWhenItsCopyIsKilled) {
  driver.call(client, merge);
  ASSERT_EQ(driver.status(client, Atomic{{}, {Kill{merge.source}, Kill{Key::of("TO")}}}), Status::ok);
  EXPECT_TRUE(driver.outcome().merging.empty());
  EXPECT_EQ(merged_nodes(), 0U);
}

TEST_F(LargeMerge, AKillInItsSourceWaitsOnlyForItsOwnNodes) {
  for (int64_t n = 0; n < 200; ++n) driver.call(client, Set{merge.source.child(0, n), ""});
  for (int64_t n = 0; n < 10; ++n) driver.call(client, Set{merge.source.child(kNodes, n), ""});
  driver.call(client, merge);
  ASSERT_EQ(driver.status(client, Kill{merge.source.child(kNodes)}), Status::retry);
  EXPECT_TRUE(driver.outcome().merges_hurried);
  driver.apply({{kAttachment, MergeStep{}}});
  EXPECT_EQ(driver.status(client, Kill{merge.source.child(kNodes)}), Status::ok);
  EXPECT_LT(count_in(evaluate(driver.memory(), Page{merge.destination})), 30U);
  EXPECT_EQ(merged_nodes(), kNodes + 210);
}

TEST(LargeMerges, LeaveTheSameRowsOnAServerThatRestartsAfterAKillWasServed) {
  const auto digest_of_run = [](bool restarts) {
    Driver driver(shrunken());
    Client client = driver.open();
    const Merge merge{Key::of("TO"), Key::of("FROM")};
    driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
    for (int64_t n = 0; n < 200; ++n) driver.call(client, Set{merge.source.child(n < 10 ? 1 : 2, n), ""});
    driver.call(client, merge);
    driver.apply(
        {{kAttachment, MergeStep{}}});  // So the kill begins where the steps are, and leaves no mark.
    EXPECT_EQ(driver.status(client, Kill{merge.source.child(1)}), Status::retry);
    driver.apply({{kAttachment, MergeStep{}}});
    if (restarts) driver.restart();
    driver.call(client, Set{merge.destination.child(2, 199), "ahead of the steps"});
    return digest_of(driver.memory());
  };
  EXPECT_EQ(digest_of_run(false), digest_of_run(true));
}

TEST_F(LargeMerge, ACheckHoldsUpNoWriteAndMissesNone) {
  add_deep_node(kMaxSubscripts);
  Client other = driver.open();
  ASSERT_EQ(driver.status(client, merge), Status::retry);
  driver.finish_merges();
  ASSERT_EQ(driver.status(other, Kill{merge.source.child("last")}), Status::ok);
  ASSERT_EQ(driver.status(client, merge), Status::retry);
  driver.finish_merges();
  Key deep = merge.source.child(0);
  while (deep.depth() < kMaxSubscripts) deep.append(1);
  ASSERT_EQ(driver.status(other, Set{deep, "behind the check"}), Status::ok);
  ASSERT_EQ(driver.status(client, merge), Status::retry);
  driver.finish_merges();
  EXPECT_EQ(driver.status(client, merge), Status::limit);
}

// With the product's budgets. Only the limit on merges of one source is raised, so that none gets `retry`.
TEST(ManyMerges, NoEntryCopiesMoreThanAFewThousandNodes) {
  constexpr size_t kChartNodes = 1000;
  Driver driver({.max_merges_of_one_source = 64});
  driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
  std::vector<Client> clients(60);
  for (Client& client : clients) client = driver.open();
  Atomic chart;
  for (int64_t n = 0; n < int64_t{kChartNodes}; ++n) chart.updates.emplace_back(Set{Key::of("PAT", n), ""});
  driver.call(clients[0], chart);
  std::vector<Input> inputs;
  for (const Client& client : clients) {
    const Key scratch = Key::of("TMP", static_cast<int64_t>(client.id().value));
    inputs.push_back({kAttachment, client.request(Merge{scratch, Key::of("PAT")})});
  }
  const auto copied = [&] {
    size_t count = 0;
    const auto cursor = driver.memory().cursor(Span::subtree(Key::of("TMP")));
    for (bool found = cursor->seek(""); found; found = cursor->next()) ++count;
    return count;
  };
  driver.apply(std::move(inputs));
  for (Client& client : clients) EXPECT_EQ(driver.receive(client).value().status, Status::ok);
  size_t steps = 0;
  for (size_t before = 0; before < clients.size() * kChartNodes; ++steps) {
    ASSERT_LE(copied() - std::exchange(before, copied()), steps == 0 ? 10'000U : 4096U);
    ASSERT_LT(steps, 30U);
    driver.apply({{kAttachment, MergeStep{}}});
  }
}

TEST_F(LargeMerge, NoOtherThreadSeesPartOfAWriteIntoOne) {
  std::atomic<size_t> torn = 0;
  driver.call(client, Set{merge.destination.child(0), ""});
  driver.call(client, merge);
  std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) torn += merged_nodes() == kNodes ? 0 : 1;
  });
  // Each group moves a node of the copy, and takes another out of the source for a while.
  for (int64_t round = 0; round < 2000; ++round) {
    const int64_t n = round * 7 % kNodes;
    driver.call(client, Atomic{{},
                               {Zkill{merge.destination.child(n)}, Set{merge.destination.child(n, 1), ""},
                                Zkill{merge.source.child(kNodes - 1 - n)}}});
    driver.apply({{kAttachment, MergeStep{}}});
    driver.call(client, Atomic{{},
                               {Kill{merge.destination.child(n)}, Set{merge.destination.child(n), ""},
                                Set{merge.source.child(kNodes - 1 - n), ""}}});
    if (driver.outcome().merging.empty()) driver.call(client, merge);
  }
  reader = {};
  EXPECT_EQ(torn, 0U);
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
