#include "state/locks/abandoned_locks.h"

#include "driver.h"

namespace larch::state {
namespace {

class FullTableOfMarks : public testing::Test {
 protected:
  FullTableOfMarks() { driver.apply({{kAttachment, RaiseFormat{kFormat5}}}); }

  void die_holding(const std::vector<Key>& names) {
    Client holder = driver.open();
    ASSERT_TRUE(driver.call(holder, Lock{names}).ok());
    driver.pass(kSessionLease);
    driver.restart();
  }
  bool warns(const Key& name) {
    Client next = driver.open();
    const bool flag = driver.call(next, exclusive(name)).flag;
    driver.call(next, CloseSession{});
    return flag;
  }
  static std::vector<Key> many(const std::function<Key(int64_t)>& name) {
    std::vector<Key> names;
    for (int64_t number = 0; number < 40; ++number) names.push_back(name(number));
    return names;
  }

  Driver driver{{.max_abandoned_locks = 10}};
};

TEST_F(FullTableOfMarks, ForgetsNoneAndBlursOnlyTheGlobalThatFilledIt) {
  die_holding({Key::of("PAT", 7)});
  const std::vector<Key> jobs = many([](int64_t number) { return Key::of("JOB", number); });
  die_holding(jobs);
  EXPECT_FALSE(warns(Key::of("PAT", 8)));
  EXPECT_TRUE(warns(Key::of("PAT", 7)));
  for (const Key& job : jobs) {
    EXPECT_TRUE(warns(job));
    EXPECT_FALSE(warns(job));
  }
  EXPECT_TRUE(warns(Key::of("JOB")));
  EXPECT_FALSE(warns(jobs.front()));
}

TEST_F(FullTableOfMarks, ForgetsNoneOfVeryManyGlobals) {
  const std::vector<Key> globals = many([](int64_t number) { return Key::of("G" + std::to_string(number)); });
  die_holding(globals);
  for (const Key& global : globals) EXPECT_TRUE(warns(global.child(1)));
}

TEST(AbandonedLocks, ASmallTableWarnsWheneverAnUnboundedOneDoes) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    Dice dice(seed);
    MemoryStore store;
    const Rows rows(store);
    const Options roomy;
    const Options tight{.max_abandoned_locks = 2 + dice.below(10), .marks_erased_at_once = 1};
    Ledger ledger(roomy, rows);
    ledger.raise_format(kFormat5);
    const LockIndex index;
    ExpiredHolds none(ledger, rows, index);
    AbandonedLocks exact(roomy, ledger, rows, none);
    AbandonedLocks small(tight, ledger, rows, none);
    for (int step = 0; step < 100; ++step) {
      const Key name = random_name(dice, 3);
      const LockMode mode = dice.pick(kLockModes);
      const bool dies = dice.one_in(2);
      ASSERT_GE(small.any_against(mode, name.bytes), exact.any_against(mode, name.bytes)) << seed;
      for (AbandonedLocks* marks : {&exact, &small}) {
        marks->on_grant({1}, mode, {name});
        marks->settle({1});
        if (dies) marks->add(mode, name.bytes);
      }
    }
  }
}

}  // namespace
}  // namespace larch::state
