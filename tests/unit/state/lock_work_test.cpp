#include "driver.h"
#include "state/locks/lock_table.h"

namespace larch::state {
namespace {

class LockWork : public testing::Test {
 protected:
  LockWork() { ledger.raise_format(kNewestFormat); }

  bool waits(int64_t session, const Lock& lock) {
    return !table.lock({static_cast<uint64_t>(session)}, lock, {});
  }
  uint64_t steps_of(int64_t session, const Lock& lock, bool has_to_wait) {
    table.index().steps() = 0;
    EXPECT_EQ(waits(session, lock), has_to_wait);
    return table.index().steps();
  }
  int64_t take_grants() {
    int64_t grants = 0;
    while (table.next_grant({})) ++grants;
    return grants;
  }

  const Key x = Key::of("X");
  const Key y = Key::of("Y");
  Options options;
  MemoryStore store;
  Rows rows{store};
  Ledger ledger{options, rows};
  LockTable table{options, ledger, rows};
};

class ManyRings : public LockWork {
 protected:
  static constexpr int64_t kRings = 500;

  // Each holds `y`, and yields to session 2, which waits for session 1.
  ManyRings() {
    EXPECT_FALSE(waits(1, shared(x)));
    EXPECT_TRUE(waits(2, exclusive(x)));
    for (int64_t session = 10; session < 10 + kRings; ++session) {
      EXPECT_FALSE(waits(session, shared(y)));
      EXPECT_TRUE(waits(session, shared(x)));
    }
  }
};

TEST_F(ManyRings, AreUntangledByAFewSearches) {
  EXPECT_LT(steps_of(1, exclusive(y), /*has_to_wait=*/true), 30U * kRings);
  EXPECT_EQ(take_grants(), kRings);
}

TEST_F(ManyRings, AreSoAlsoWhenAllPassThroughOneHolder) {
  ASSERT_FALSE(waits(3, exclusive(Key::of("Z"))));
  ASSERT_TRUE(waits(3, exclusive(y)));
  EXPECT_LT(steps_of(1, exclusive(Key::of("Z")), /*has_to_wait=*/true), 30U * kRings);
  EXPECT_EQ(take_grants(), kRings);
}

class LongLists : public LockWork {
 protected:
  static constexpr int64_t kNames = 256;
  static constexpr int64_t kWaiters = 15;

  // All wait for session 1, which holds only the last name.
  LongLists() {
    for (int64_t name = 0; name < kNames; ++name) list.names.push_back(Key::of("LIST", name));
    EXPECT_FALSE(waits(1, exclusive(list.names.back())));
    for (int64_t session = 10; session < 10 + kWaiters; ++session) EXPECT_TRUE(waits(session, list));
  }

  Lock list;
};

TEST_F(LongLists, AreEachSearchedOnceForACallThatPassesThem) {
  EXPECT_LT(steps_of(1, list, /*has_to_wait=*/false), 10U * kNames * kWaiters);
}

TEST_F(LongLists, AreEachSearchedAFewTimesForACycle) {
  ASSERT_FALSE(waits(2, exclusive(x)));
  ASSERT_TRUE(waits(3, exclusive(x)));
  ASSERT_FALSE(waits(4, exclusive(y)));
  ASSERT_TRUE(waits(1, exclusive(y)));
  EXPECT_LT(steps_of(2, list, /*has_to_wait=*/true), 10U * kNames * kWaiters);
}

class WaitingSharers : public LockWork {
 protected:
  static constexpr int64_t kSharers = 500;
  static constexpr int64_t kNames = 200;

  // They share `x` and wait for session 1. Session 2 keeps somebody waiting, so its calls need a search.
  WaitingSharers() {
    EXPECT_FALSE(waits(1, exclusive(y)));
    EXPECT_FALSE(waits(2, exclusive(Key::of("Z"))));
    EXPECT_TRUE(waits(3, exclusive(Key::of("Z"))));
    for (int64_t session = 10; session < 10 + kSharers; ++session) {
      EXPECT_FALSE(waits(session, shared(x)));
      EXPECT_TRUE(waits(session, shared(y)));
    }
    for (int64_t name = 0; name < kNames; ++name) below.names.push_back(x.child(name));
  }

  Lock below;
};

TEST_F(WaitingSharers, AreSearchedOnceForAllTheNamesOfACall) {
  EXPECT_LT(steps_of(2, below, /*has_to_wait=*/true), 20U * (kSharers + kNames));
}

TEST_F(WaitingSharers, AlsoIfTheSearchFindsADeadlock) {
  for (int64_t name = 0; name < kNames; ++name)
    ASSERT_TRUE(waits(1000 + name, exclusive(x.child(name).child(1))));
  EXPECT_LT(steps_of(1, below, /*has_to_wait=*/false), 20U * (kSharers + kNames));
}

TEST_F(WaitingSharers, ABurstOfCallsThatEachSearchThemIsRationed) {
  constexpr int64_t kFirst = 1000;
  for (int64_t session = kFirst; session < 2 * kFirst; ++session)
    ASSERT_FALSE(waits(session, exclusive(Key::of("OWN", session))));
  ASSERT_TRUE(waits(4, exclusive(Key::of("OWN"))));
  table.index().steps() = 0;
  int64_t session = kFirst;
  while (session < 2 * kFirst && waits(session, exclusive(x.child(session)))) ++session;
  ASSERT_LT(session, 2 * kFirst);
  EXPECT_LT(table.index().steps(), 250'000U);
  const SessionId refused{static_cast<uint64_t>(session)};
  EXPECT_EQ(table.lock(refused, exclusive(x), {}).value().status, Status::retry);
  EXPECT_TRUE(waits(2, exclusive(y))) << "a short search goes ahead";
  EXPECT_FALSE(table.lock(refused, exclusive(x), 10ms));
}

TEST_F(LockWork, ManyWaitersAboveManyFreedLocksCostOneShortSearch) {
  constexpr int64_t kWaiters = 500;
  for (int64_t name = 0; name < 10'000; ++name) ASSERT_FALSE(waits(1, exclusive(x.child(name))));
  for (int64_t session = 10; session < 10 + kWaiters; ++session) {
    ASSERT_FALSE(waits(session, exclusive(y.child(session))));
    ASSERT_TRUE(waits(session, shared(x)));
  }
  table.index().steps() = 0;
  table.unlock_all({1}, Freeing::expired);
  EXPECT_EQ(take_grants(), kWaiters);
  EXPECT_LT(table.index().steps(), 10U * kWaiters);
}

}  // namespace
}  // namespace larch::state
