#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "base/overloaded.h"
#include "storage/compaction/policy.h"

namespace larch::storage {
namespace {

using Policy = CompactionPolicy;

constexpr uint64_t kTable = 1 << 20;
constexpr int64_t kTables = 400;

std::string key(int64_t table, int64_t node = 0) { return Key::of("DOC", table, node).bytes; }
Span tables(int64_t begin, int64_t end) { return {key(begin), key(end)}; }

// A last level of full tables, below one that a test may fill. A compaction takes the tables of that upper
// level that it overlaps, and all below those and itself, unless that is more than the disk has room for.
class Compactions : public testing::Test, Policy::Disk {
 protected:
  Compactions() {
    for (int64_t table = 0; table < kTables; ++table)
      bottom().push_back({std::to_string(table), kTable, key(table), key(table, 9)});
  }

  Level& upper() { return store_[1]; }
  Level& bottom() { return store_[2]; }
  void make_short() { free = space().reserve() - 1; }
  void kill(const Span& span) { policy.on_range_deleted(span); }
  void delete_in(std::initializer_list<int64_t> some) {
    DeletedSpans deleted;
    for (const int64_t table : some) deleted.add(Span::node({key(table, 5)}));
    policy.on_deleted(deleted);
  }

  // False if it rests.
  bool step() {
    const Policy::Action action = policy.next(now);
    std::visit(Overloaded{[&](const Policy::Compact& asked) { compact(asked.span); },
                          [&](const Policy::Split& asked) { split(asked); },
                          [&](const Policy::Join& asked) { joined = asked.runs; },
                          [&](const Policy::Forget& asked) {
                            forgotten.insert(asked.begins.begin(), asked.begins.end());
                          },
                          [&](const Policy::Tidied& /*asked*/) { ++times_tidied; },
                          [&](const Policy::Rest& asked) { rests_until = asked.until; }},
               action);
    return !std::holds_alternative<Policy::Rest>(action);
  }
  // Returns the tables of the last level that were rewritten, in order.
  std::vector<int64_t> run() {
    for (int steps = 0; step(); ++steps) {
      if (steps < 10'000) continue;
      ADD_FAILURE() << "it never rests";
      break;
    }
    return std::exchange(rewritten_, {});
  }

  Instant now{1h};
  uint64_t free = 10'000 * kTable;
  uint64_t kept_by_readers = 0;
  uint64_t written = 0;
  uint64_t refused = 0;
  std::function<bool()> refuses = [] { return false; };

  Instant rests_until;
  std::set<std::string> forgotten;
  std::vector<SmallTables> joined;
  int times_tidied = 0;
  mutable int listings = 0;
  Policy policy{*this, /*bytes_worth_reclaiming=*/4 * kTable};

  DiskSpace space() const override {
    return {.capacity = 16 * kTable, .free = free, .stored = kTables * kTable, .table_bytes = kTable};
  }

 private:
  Levels levels() const override {
    ++listings;
    return store_;
  }
  uint64_t bytes_in(const Span& span) const override {
    return kTable *
           std::ranges::count_if(store_[2], [&](const Table& table) { return span.contains(table.first); });
  }
  uint64_t bytes_that_readers_keep() const override { return kept_by_readers; }
  uint64_t tables_written() const override { return written; }
  uint64_t refusals() const override { return refused; }

  void compact(Span span) {
    const auto above = overlapping(upper(), span.begin, span.end);
    if (!above.empty())
      span = {std::min(span.begin, above.front().first), std::max(span.end, above.back().last)};
    const auto below = overlapping(bottom(), span.begin, span.end);
    if (below.size() * kTable > space().room_for_compactions(0) || refuses()) return policy.on_refused();
    for (const Table& table : below) rewritten_.push_back(std::stoll(table.name));
    std::erase_if(upper(),
                  [&](const Table& table) { return span.begin <= table.first && table.last <= span.end; });
  }
  void split(const Policy::Split& split) {
    ASSERT_EQ(split.level, 1);
    for (const Fences& fences : split.fences) {
      for (const std::string& fence : fences) {
        const auto wide = std::ranges::lower_bound(upper(), fence, {}, &Table::last);
        if (wide == upper().end() || wide->first >= fence) continue;
        const Table rest{"", 1, fence, std::exchange(wide->last, fence.substr(0, fence.size() - 1))};
        upper().insert(wide + 1, rest);
      }
    }
  }

  Levels store_{3};
  std::vector<int64_t> rewritten_;
};

using Numbers = std::vector<int64_t>;

TEST_F(Compactions, AStoreWithNothingToDoIsNotEvenListed) {
  written = 31;
  kill(tables(0, 3));
  EXPECT_EQ(run(), Numbers{});
  EXPECT_EQ(listings, 0);
  EXPECT_EQ(rests_until, kNever);
}

TEST_F(Compactions, KillsAddUpAndThenTheLargestGoesFirst) {
  kill(tables(10, 11));
  kill(tables(300, 302));
  EXPECT_EQ(run(), Numbers{});
  kill(tables(200, 201));
  EXPECT_EQ(run(), (Numbers{300, 301, 302, 10, 11, 200, 201}));
  EXPECT_EQ(forgotten, (std::set{key(10), key(200), key(300)}));
}

TEST_F(Compactions, ASpanThatIsKilledAgainDuringItsCompactionKeepsItsNote) {
  kill(tables(10, 14));
  ASSERT_TRUE(step());
  kill(tables(10, 11));
  run();
  EXPECT_TRUE(forgotten.empty());
}

TEST_F(Compactions, AKillOfMoreThanTheDiskHasRoomForGoesInSlices) {
  make_short();
  kill(tables(50, 350));
  const Numbers rewritten = run();
  ASSERT_EQ(rewritten.size(), 301);
  EXPECT_TRUE(std::ranges::is_sorted(rewritten));
  EXPECT_EQ(forgotten, std::set{key(50)});
}

TEST_F(Compactions, AWideTableAboveAKillIsSplitSoThatLittleElseIsCopied) {
  make_short();
  upper().push_back({"", 1, key(0), key(kTables)});
  kill(tables(200, 204));
  EXPECT_LT(run().size(), 20);
  EXPECT_EQ(forgotten, std::set{key(200)});
}

TEST_F(Compactions, SoIsOneThatRocksDbFoundNoRoomFor) {
  make_short();
  upper().push_back({"", 1, key(0), key(kTables)});
  ++refused;
  EXPECT_EQ(run(), Numbers{});
  for (const Table& table : upper())
    EXPECT_LE(overlapping(bottom(), table.first, table.last).size() * kTable,
              space().room_for_compactions(0));
}

TEST_F(Compactions, OnAShortDiskOnlyAHugeKillPassesReadersThatKeepTables) {
  make_short();
  kept_by_readers = 2 * kTable;
  kill(tables(10, 20));
  kill(tables(100, 200));
  run();
  EXPECT_EQ(forgotten, std::set{key(100)});
  ASSERT_EQ(rests_until, now + 5s);
  kept_by_readers = 0;
  EXPECT_EQ(run(), Numbers{});
  now = rests_until;
  EXPECT_EQ(run().size(), 11);
  EXPECT_EQ(rests_until, kNever);
}

TEST_F(Compactions, TidyingSkipsWhatLiesBetweenKillsAndWaitsToBeAsked) {
  delete_in({300, 7});
  EXPECT_EQ(run(), Numbers{});
  policy.tidy();
  EXPECT_EQ(run(), (Numbers{7, 300}));
  EXPECT_EQ(times_tidied, 1);
}

TEST_F(Compactions, ItGoesOnWhereItWasStoppedBeforeItTakesNewKills) {
  delete_in({100, 200});
  policy.tidy();
  ASSERT_TRUE(step());
  kept_by_readers = 2 * kTable;
  EXPECT_EQ(run(), Numbers{100});
  EXPECT_EQ(times_tidied, 0);
  kept_by_readers = 0;
  delete_in({7});
  policy.tidy();
  EXPECT_EQ(run(), (Numbers{200, 7}));
}

TEST_F(Compactions, AWholeStoreIsTidiedInRoundsThatLetALargeKillIn) {
  policy.on_deleted_before_start();
  policy.tidy();
  kill(tables(390, 395));
  const Numbers rewritten = run();
  EXPECT_LT(rewritten.size(), 60);
  EXPECT_EQ(rewritten.back(), 395);
  size_t in_all = rewritten.size() - 6;
  for (int round = 0; round < 20 && times_tidied == 0; ++round) {
    policy.tidy();
    in_all += run().size();
  }
  EXPECT_EQ(in_all, kTables);
  EXPECT_EQ(times_tidied, 1);
}

TEST_F(Compactions, SmallTablesAreJoinedUnlessThatWouldMakeAWideOne) {
  for (const int64_t table : {0, 1, 2, 3, 100, 200, 300, 390})
    upper().push_back({std::to_string(table), 1, key(table), key(table, 1)});
  written = 32;
  run();
  ASSERT_EQ(joined.size(), 1);
  EXPECT_EQ(joined[0].names, (std::vector<std::string>{"0", "1", "2", "3"}));
  joined.clear();
  run();
  EXPECT_TRUE(joined.empty());
}

TEST_F(Compactions, EveryKillIsFreedInTheEndWhateverIsRefusedMeanwhile) {
  std::mt19937 random(1);
  const auto below = [&](int64_t limit) { return static_cast<int64_t>(random() % limit); };
  for (int round = 0; round < 100; ++round) {
    std::set<std::string> begins;
    std::set<int64_t> owed;
    forgotten.clear();
    refuses = [&] { return below(3) == 0; };
    for (int event = 0; event < 30; ++event) {
      const int64_t table = below(kTables - 60);
      if (below(3) == 0) {
        const int64_t end = table + 4 + below(55);
        kill(tables(table, end));
        begins.insert(key(table));
        owed.insert({table, end - 1});
      } else {
        delete_in({table});
        owed.insert(table);
      }
      if (upper().empty() && below(5) == 0) upper().push_back({"", 1, key(table), key(kTables)});
      if (below(2) == 0) policy.tidy();
      free = below(2) == 0 ? below(100) * kTable : 10'000 * kTable;
      kept_by_readers = below(3) * kTable;
      now += below(3) * 1s;
      for (int64_t steps = below(5); steps > 0; --steps) step();
    }
    refuses = [] { return false; };
    kept_by_readers = 0;
    make_short();
    for (const int64_t table : run()) owed.erase(table);
    for (const int before = times_tidied; times_tidied == before || rests_until != kNever; now += 5s) {
      ASSERT_FALSE(HasFailure());
      policy.tidy();
      for (const int64_t table : run()) owed.erase(table);
    }
    ASSERT_EQ(owed, std::set<int64_t>{}) << round;
    ASSERT_EQ(forgotten, begins) << round;
  }
}

}  // namespace
}  // namespace larch::storage
