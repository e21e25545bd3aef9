#include <deque>

#include "driver.h"
#include "state/views/verify_marks.h"

namespace larch::state {
namespace {

constexpr int64_t kNodes = 200;

// Terminals that copy a template, and ask again at every tick. The others ask only at every fourth.
class Copiers {
 public:
  explicit Copiers(uint32_t format = kNewestFormat, size_t places = 64) : driver(with_places(places)) {
    driver.apply({{kAttachment, RaiseFormat{format}}});
    fill(source);
  }
  void fill(const Key& root) {
    Atomic nodes;
    for (int64_t n = 0; n < kNodes; ++n) nodes.updates.emplace_back(Set{root.child(n), "old"});
    EXPECT_EQ(driver.status(client, nodes), Status::ok);
  }
  void start(size_t terminals) {
    while (terminals_.size() < terminals) terminals_.push_back({driver.open(), next_merge()});
    for (int ticks = 0; ticks < 5; ++ticks) tick();
  }
  void tick() {
    wire::Ping ping{.sessions = {client.credentials}};
    for (const Terminal& terminal : terminals_) ping.sessions.push_back(terminal.client.credentials);
    driver.apply({{kAttachment, ping}, {kAttachment, MergeStep{}}}, 50ms);
    if (restarts) driver.restart();
    for (Terminal& terminal : terminals_) {
      if (driver.status(terminal.client, terminal.merge) != Status::ok) continue;
      terminal.merge = next_merge();
      ++terminal.merges;
    }
  }
  bool gets_through(const Command& command) {
    EXPECT_EQ(driver.status(client, command), Status::retry);
    for (int tries = 0; tries < 150; ++tries) {
      for (int ticks = 0; ticks < 4; ++ticks) tick();
      if (driver.status(client, command) == Status::ok) return true;
    }
    return false;
  }
  size_t fewest_merges() const { return std::ranges::min(terminals_, {}, &Terminal::merges).merges; }

  const Key source = Key::of("TPL");
  Driver driver;
  Client client = driver.open();
  bool restarts = false;

 private:
  struct Terminal {
    Client client;
    Merge merge;
    size_t merges = 0;
  };

  static Options with_places(size_t places) {
    return {.small_merge = {3, 1 << 20}, .merge_step = {8, 1 << 20}, .max_large_merges = places};
  }
  Merge next_merge() { return {Key::of("WORK", ++copies_), source}; }

  std::deque<Terminal> terminals_;
  int64_t copies_ = 0;
};

Atomic sets_in(const Key& root) {
  Atomic group;
  for (int64_t n = kNodes - 100; n < kNodes; ++n) group.updates.emplace_back(Set{root.child(n), "new"});
  return group;
}

TEST(MergeQueue, NewCopiesStarveNoRequestInTheirSource) {
  const Key source = Key::of("TPL");
  for (const Command& command :
       std::vector<Command>{Kill{source}, sets_in(source), Batch{.updates = sets_in(source).updates},
                            Merge{source, Key::of("NEW")}, Merge{Key::of("OLD"), Key::of("WORK")},
                            Merge{Key::of("MINE"), source}}) {
    SCOPED_TRACE(codec::encode(command).substr(0, 16));
    Copiers copiers;
    copiers.fill(Key::of("NEW"));
    copiers.start(12);
    EXPECT_TRUE(copiers.gets_through(command));
  }
}

TEST(MergeQueue, AMergeOfAnotherSourceGetsOneOfThePlaces) {
  Copiers copiers(kNewestFormat, 2);
  copiers.fill(Key::of("NEW"));
  copiers.start(4);
  EXPECT_TRUE(copiers.gets_through(Merge{Key::of("MINE"), Key::of("NEW")}));
}

TEST(MergeQueue, WritersStarveNoMerge) {
  Copiers copiers;
  copiers.start(12);
  for (int ticks = 0; ticks < 400; ++ticks) {
    copiers.driver.call(copiers.client, sets_in(copiers.source));
    copiers.tick();
  }
  EXPECT_GE(copiers.fewest_merges(), 2U);
}

TEST(MergeQueue, AWriterHoldsUpOnlyLargeMergesInItsWayAndNotForLongOnceItIsSilent) {
  Copiers copiers;
  Driver& driver = copiers.driver;
  Client other = driver.open();
  copiers.fill(Key::of("OTHER"));
  driver.call(other, Merge{Key::of("WORK", 1), copiers.source});
  ASSERT_EQ(driver.status(copiers.client, Kill{copiers.source}), Status::retry);
  driver.finish_merges();
  EXPECT_EQ(driver.status(other, Merge{Key::of("WORK", 2), copiers.source.child(1)}), Status::ok);
  EXPECT_EQ(driver.status(other, Merge{Key::of("WORK", 3), Key::of("OTHER")}), Status::ok);
  EXPECT_EQ(driver.status(other, Merge{Key::of("WORK", 4), copiers.source}), Status::retry);
  driver.pass(3s, {other, copiers.client});
  EXPECT_EQ(driver.status(other, Merge{Key::of("WORK", 4), copiers.source}), Status::ok);
}

TEST(MergeQueue, SmallMergesIntoASourceDoNotRestartItsCheck) {
  Copiers copiers;
  Driver& driver = copiers.driver;
  Key deep = Key::of("TPL", "deep");
  while (deep.depth() < kMaxSubscripts) deep.append(1);
  for (const Update& update : {Update{Set{deep, ""}}, Update{Kill{deep}}, Update{Set{Key::of("ONE"), ""}}})
    driver.call(copiers.client, update);
  const Merge merge{Key::of("MINE", 1), copiers.source};
  ASSERT_EQ(driver.status(copiers.client, merge), Status::retry);
  driver.finish_merges();
  Client other = driver.open();
  ASSERT_EQ(driver.status(other, Merge{copiers.source.child(0), Key::of("ONE")}), Status::ok);
  EXPECT_EQ(driver.status(copiers.client, merge), Status::ok);
}

TEST(MergeQueue, NorDoesACommitInManyOtherGlobals) {
  Copiers copiers(kNewestFormat);
  Driver& driver = copiers.driver;
  Key deep = Key::of("TPL", "deep");
  while (deep.depth() < kMaxSubscripts) deep.append(1);
  for (const Update& update : {Update{Set{deep, ""}}, Update{Kill{deep}}})
    driver.call(copiers.client, update);
  const Merge merge{Key::of("MINE", 1), copiers.source};
  ASSERT_EQ(driver.status(copiers.client, merge), Status::retry);
  driver.finish_merges();
  CommitPart part{0, kMaxAtomicBytes};
  for (int global = 0; global < 100; ++global)
    part.updates.emplace_back(Set{Key::of("G" + std::to_string(global)), ""});
  Client other = driver.open();
  ASSERT_EQ(driver.status(other, part), Status::ok);
  ASSERT_EQ(driver.status(other, Commit{.parts = 1, .cover = {Span::subtree({})}}), Status::ok);
  EXPECT_EQ(driver.status(copiers.client, merge), Status::ok);
}

TEST(MergeQueue, ACheckMissesNoKeyOfASmallMerge) {
  Copiers copiers;
  Driver& driver = copiers.driver;
  Key deep = Key::of("ONE");
  while (deep.depth() < kMaxSubscripts - 1) deep.append(1);
  driver.call(copiers.client, Set{deep, ""});
  const Merge planting{copiers.source.child(0), Key::of("ONE")};
  driver.call(copiers.client, planting);
  driver.call(copiers.client, Kill{planting.destination});
  const Merge merge{Key::of("MINE", 1), copiers.source};
  ASSERT_EQ(driver.status(copiers.client, merge), Status::retry);
  driver.finish_merges();
  Client other = driver.open();
  ASSERT_EQ(driver.status(other, planting), Status::ok);
  ASSERT_EQ(driver.status(copiers.client, merge), Status::retry);
  driver.finish_merges();
  EXPECT_EQ(driver.status(copiers.client, merge), Status::limit);
}

TEST(MergeQueue, IsTheSameOnAServerThatRestarts) {
  const auto digest_of_run = [](bool restarts) {
    Copiers copiers;
    copiers.restarts = restarts;
    copiers.start(12);
    EXPECT_TRUE(copiers.gets_through(sets_in(copiers.source)));
    EXPECT_TRUE(copiers.gets_through(Merge{copiers.source, Key::of("WORK", 1)}));
    return digest_of(copiers.driver.memory());
  };
  EXPECT_EQ(digest_of_run(false), digest_of_run(true));
}

TEST(MergeQueue, EntriesOfFormat4HoldNoMergeBack) {
  Copiers copiers(kFormat4);
  Client other = copiers.driver.open();
  copiers.driver.call(other, Merge{Key::of("WORK", 1), copiers.source});
  ASSERT_EQ(copiers.driver.status(copiers.client, Kill{copiers.source}), Status::retry);
  EXPECT_EQ(copiers.driver.status(other, Merge{Key::of("WORK", 2), copiers.source}), Status::ok);
}

}  // namespace
}  // namespace larch::state
