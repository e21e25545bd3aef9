#include <numeric>

#include "driver.h"
#include "state/locks/lock_table.h"
#include "support/known_issue.h"

namespace larch::state {
namespace {

constexpr int64_t kCrowd = 300;
constexpr uint64_t kLinear = 20 * kCrowd;  // Far below its square.

// The first session of each of three crowds.
constexpr int64_t kHolders = 1000;
constexpr int64_t kReaders = 2000;
constexpr int64_t kWriters = 3000;

class LockCrowds : public testing::Test {
 protected:
  LockCrowds() { ledger.raise_format(kNewestFormat); }

  static SessionId id(int64_t session) { return {static_cast<uint64_t>(session)}; }
  void holds(int64_t session, const Lock& lock) {
    EXPECT_EQ(table.lock(id(session), lock, {}).value().status, Status::ok);
  }
  void waits(int64_t session, const Lock& lock) { EXPECT_FALSE(table.lock(id(session), lock, {})); }
  void readers_wait() {
    for (int64_t each = 0; each < kCrowd; ++each) waits(kReaders + each, shared(all));
  }
  void writers_wait() {
    for (int64_t each = 0; each < kCrowd; ++each) waits(kWriters + each, exclusive(all.child(each)));
  }
  void holders_share(const Key& name) {
    for (int64_t each = 0; each < kCrowd; ++each) holds(kHolders + each, shared(name));
  }
  // Returns the number of grants.
  int64_t leaves(int64_t session) {
    table.unlock_all(id(session));
    int64_t grants = 0;
    while (table.next_grant({})) ++grants;
    return grants;
  }
  int64_t all_leave(int64_t first) {
    int64_t grants = 0;
    for (int64_t each = 0; each < kCrowd; ++each) grants += leaves(first + each);
    return grants;
  }
  // Since the last call.
  uint64_t work() { return table.work_done() - std::exchange(work_before, table.work_done()); }

  const Key all = Key::of("PAT");
  const Key other = Key::of("X");
  Options options;
  MemoryStore store;
  Rows rows{store};
  Ledger ledger{options, rows};
  LockTable table{options, ledger, rows};
  uint64_t work_before = 0;
};

TEST_F(LockCrowds, WokenReadersStepOverNoLaterQueues) {
  holds(1, exclusive(all));
  waits(2, exclusive(all));
  readers_wait();
  writers_wait();
  work();
  EXPECT_EQ(leaves(2) + leaves(1), kCrowd);
  EXPECT_LT(work(), kLinear);
}

TEST_F(LockCrowds, NorDoTheyAfterARestart) {
  holds(1, exclusive(all));
  readers_wait();
  writers_wait();
  Changes changes;
  ledger.write_into(changes);
  store.write(changes);
  const Rows stored(store);
  Ledger reopened(options, stored);
  const LockTable restarted(options, reopened, stored);
  EXPECT_EQ(restarted.index().waits().size(), 2U * kCrowd);
  EXPECT_LT(restarted.work_done(), kLinear);
}

TEST_F(LockCrowds, SharersLeaveAboveWaiters) {
  holders_share(all);
  writers_wait();
  work();
  EXPECT_EQ(all_leave(kHolders), kCrowd);
  EXPECT_LT(work(), kLinear);
}

TEST_F(LockCrowds, HoldersLeaveBelowReaders) {
  for (int64_t each = 0; each < kCrowd; ++each) holds(kHolders + each, exclusive(all.child(each)));
  readers_wait();
  work();
  EXPECT_EQ(all_leave(kHolders), kCrowd);
  EXPECT_LT(work(), kLinear);
}

TEST_F(LockCrowds, ALockIsHandedOnAboveWaiters) {
  holds(1, exclusive(all));
  for (int64_t each = 0; each < kCrowd; ++each)
    waits(kHolders + each, each % 2 == 0 ? exclusive(all) : shared(all));
  writers_wait();
  work();
  EXPECT_EQ(leaves(1) + all_leave(kHolders), 2 * kCrowd);
  EXPECT_LT(work(), kLinear);
}

TEST_F(LockCrowds, WritersGiveUpAheadOfReaders) {
  holders_share(all);
  writers_wait();
  readers_wait();
  work();
  EXPECT_EQ(all_leave(kWriters), kCrowd);
  EXPECT_LT(work(), kLinear);
}

TEST_F(LockCrowds, AlsoOfReadersThatHoldLocks) {
  for (int64_t each = 0; each < kCrowd; ++each) holds(kReaders + each, exclusive(other.child(each)));
  holds(1, shared(all));
  writers_wait();
  readers_wait();
  work();
  EXPECT_EQ(all_leave(kWriters), kCrowd);
  EXPECT_LT(work(), kLinear);
}

TEST_F(LockCrowds, AWaiterIsNotLeftBehindItsOwnLock) {
  holds(1, shared(all));
  holds(2, exclusive(other));
  holds(3, shared(all));
  waits(2, exclusive(all.child(2)));
  waits(3, exclusive(all.child(3)));
  EXPECT_EQ(leaves(1), 1);
  EXPECT_EQ(table.index().find_wait(id(3)), nullptr);
}

class CrowdBehindAWait : public LockCrowds, public testing::WithParamInterface<int64_t> {};

INSTANTIATE_TEST_SUITE_P(FewAndManySharers, CrowdBehindAWait, testing::Values(0, 2 * kCrowd));

TEST_P(CrowdBehindAWait, DoesNotHoldBackTheOneWhoseLockItIsFor) {
  constexpr int64_t kSharer = kReaders + kCrowd - 1;
  for (int64_t each = 0; each < kCrowd; ++each) holds(kReaders + each, exclusive(other.child(each)));
  for (int64_t each = 0; each < GetParam(); ++each) holds(kHolders + each, shared(all.child(2)));
  holds(kSharer, shared(all.child(2)));
  holds(1, shared(all.child(1)));
  waits(2, exclusive(all.child(1)));
  waits(3, exclusive(all.child(2)));
  readers_wait();
  EXPECT_EQ(leaves(2), 1);
  EXPECT_EQ(table.index().find_wait(id(kSharer)), nullptr);
}

TEST_F(LockCrowds, SharersLockAgainAboveWaiters) {
  holders_share(all);
  writers_wait();
  work();
  holders_share(all);
  EXPECT_LT(work(), kLinear);
}

TEST_F(LockCrowds, ReadersAreGrantedAboveMarksThatWereOverruled) {
  for (int64_t each = 0; each < kCrowd; ++each) holds(1, exclusive(all.child(each)));
  table.begin_entry();
  table.unlock_all(id(1), Freeing::expired);
  holds(2, exclusive(all));
  readers_wait();
  work();
  EXPECT_EQ(leaves(2), kCrowd);
  EXPECT_LT(work(), kLinear);

  all_leave(kReaders);
  EXPECT_FALSE(table.lock(id(3), shared(all), {}).value().flag);
  holds(3, exclusive(all.child(kCrowd)));
  table.unlock_all(id(3), Freeing::expired);
  EXPECT_TRUE(table.lock(id(4), shared(all), {}).value().flag) << "a new mark still warns";
}

// Each list waits for `other`, which the readers share, so a reader of `all` yields to none of them.
class ReadersPastLists : public LockCrowds {
 protected:
  ReadersPastLists() {
    options.search_burst = 1ms;
    holds(1, exclusive(all));
    for (int64_t each = 0; each < kCrowd; ++each) holds(kReaders + each, shared(other));
    for (int64_t each = 0; each < kCrowd; ++each) waits(kWriters + each, Lock{{all.child(each), other}});
    work();
  }
  void readers_wait_one_by_one() {
    for (int64_t each = 0; each < kCrowd; ++each)
      EXPECT_FALSE(table.lock(id(kReaders + each), shared(all), each * 1s));
  }
};

TEST_F(ReadersPastLists, ArePutOffInABurst) {
  options.short_search = 4;
  int64_t put_off = 0;
  for (int64_t each = 0; each < kCrowd; ++each) {
    if (const auto result = table.lock(id(kReaders + each), shared(all), {})) {
      EXPECT_EQ(result->status, Status::retry);
      ++put_off;
    }
  }
  EXPECT_LT(work(), kLinear);
  EXPECT_GT(put_off, 0);
  EXPECT_FALSE(table.lock(id(kReaders + kCrowd - 1), shared(all), 1s)) << "the ration comes back";
}

TEST_F(ReadersPastLists, AreNotPutOffByTheirOwnSearch) {
  options.search_burst = {};
  options.short_search = 0;
  readers_wait_one_by_one();
}

TEST_F(ReadersPastLists, PassThemOnlyOnce) {
  readers_wait_one_by_one();
  Changes changes;
  ledger.write_into(changes);
  store.write(changes);
  const Rows stored(store);
  Ledger reopened(options, stored);
  EXPECT_LT(LockTable(options, reopened, stored).work_done(), kLinear);
  work();
  EXPECT_EQ(leaves(1), kCrowd);
  EXPECT_LT(work(), kLinear);
}

TEST_F(ReadersPastLists, StillYieldToAnotherWriter) {
  waits(2, exclusive(all.child(kCrowd)));
  waits(kReaders, shared(all));
  EXPECT_EQ(leaves(1), 1);
  EXPECT_EQ(leaves(2), 1);
}

TEST_F(ReadersPastLists, AreRefusedIfTheyWouldPassTooManyWheneverTheyAreWoken) {
  options.max_names_passed = kCrowd - 1;
  EXPECT_FALSE(table.lock(id(kReaders), shared(all), 1s)) << "it yields to nobody";
  waits(2, exclusive(all.child(kCrowd)));
  EXPECT_EQ(table.lock(id(kReaders + 1), shared(all), 2s).value().status, Status::limit);
  EXPECT_EQ(table.lock(id(kReaders + 1), Lock{{all}, LockMode::shared, 0ms}, 3s).value().status,
            Status::lock_timeout);
  EXPECT_EQ(table.index().find_wait(id(kReaders + 1)), nullptr);
  EXPECT_EQ(table.hold_count_of(id(kReaders + 1)), 1U);
  options.max_names_passed = kCrowd;
  EXPECT_FALSE(table.lock(id(kReaders + 1), shared(all), 4s));
}

TEST_F(ReadersPastLists, TakeLinearWorkInAll) {
  readers_wait_one_by_one();
  EXPECT_KNOWN_ISSUE(work() < kLinear, "each reader looks at each list");
}

TEST_F(ReadersPastLists, AreAllServedInTheEnd) {
  std::vector<int64_t> put_off(kCrowd);
  std::iota(put_off.begin(), put_off.end(), kReaders);
  ClusterTime now{};
  for (; !put_off.empty(); now += 10ms) {
    const size_t queued = std::erase_if(put_off, [&](int64_t reader) {
      const std::optional<Result> result = table.lock(id(reader), shared(all), now);
      EXPECT_TRUE(!result || result->status == Status::retry);
      return !result;
    });
    ASSERT_GT(queued, 0U) << "each round of retries gets somebody on";
  }
  EXPECT_GT(now, 10ms) << "some were put off";
  EXPECT_EQ(leaves(1), kCrowd);
  for (int64_t each = 0; each < kCrowd; ++each) EXPECT_EQ(table.hold_count_of(id(kReaders + each)), 2U);
  EXPECT_EQ(all_leave(kReaders) + all_leave(kWriters), kCrowd) << "and then the lists";
}

TEST_F(ReadersPastLists, ArePutOffAlsoIfTheyAreRefused) {
  options.max_names_passed = kCrowd / 2;
  waits(2, exclusive(all.child(kCrowd)));
  for (int64_t each = 0; each < kCrowd; ++each) {
    work();
    EXPECT_EQ(table.lock(id(kReaders + each), shared(all), {}).value().status,
              each == 0 ? Status::limit : Status::retry);
    if (each > 0) {
      EXPECT_LT(work(), 2 * options.short_search);
    }
  }
}

// Two long lists wait for session 1's chart, so it passes more names than a call that yields may.
class PastTheLimit : public LockCrowds {
 protected:
  PastTheLimit() {
    options.max_names_passed = kCrowd;
    holds(1, shared(all.child(0)));
    Lock charts;
    for (int64_t each = 0; each < kCrowd; ++each) charts.names.push_back(all.child(each));
    waits(2, charts);
    waits(3, charts);
  }
};

TEST_F(PastTheLimit, ARingThroughQueueOrderFailsNobody) {
  waits(4, shared(all.child(1)));
  holds(1, exclusive(all));
}

TEST_F(PastTheLimit, NorDoesItTimeOutATry) {
  waits(4, shared(all.child(1)));
  holds(1, Lock{{all}, LockMode::exclusive, 0ms});
}

TEST_F(PastTheLimit, ADeadlockIsToldAsOne) {
  holds(4, exclusive(all.child(kCrowd)));
  waits(5, exclusive(all.child(kCrowd)));
  waits(4, exclusive(all.child(0)));
  EXPECT_EQ(table.lock(id(1), exclusive(all), 1s).value().status, Status::deadlock);
}

// Session 2 has many locks, which the waits for charts have nothing to do with.
class BesideOthersWaits : public LockCrowds {
 protected:
  BesideOthersWaits() {
    for (int64_t each = 0; each < 65; ++each) holds(2, exclusive(other.child(each)));
    holds(1, exclusive(all));
  }
};

TEST_F(BesideOthersWaits, ATryOfAHeldNameLooksAtNoneEvenIfTheRationIsSpent) {
  for (int64_t each = 0; each < kCrowd; ++each)
    waits(kWriters + each, Lock{{all.child(each), all.child(kCrowd + each)}});
  options.search_burst = -1s;
  work();
  EXPECT_EQ(table.lock(id(2), Lock{{all}, LockMode::shared, 0ms}, {}).value().status, Status::lock_timeout);
  EXPECT_LT(work(), options.short_search);
}

TEST_F(BesideOthersWaits, ACallThatQueuesDoesNotLookAtThemAll) {
  writers_wait();
  waits(3, exclusive(other.child(0)));
  work();
  waits(2, shared(all));
  EXPECT_LT(work(), kCrowd);
}

class CrowdsOfLists : public LockCrowds {
 protected:
  // Readers wait for `all` and for one of several other globals, while some part is always locked.
  uint64_t work_of_turns(int64_t globals) {
    const auto global = [&](int64_t each) { return Key::of("G" + std::to_string(each % globals)); };
    holds(1, exclusive(all.child(1)));
    for (int64_t each = 0; each < kCrowd; ++each)
      waits(kReaders + each, Lock{{all, global(each), other.child(each)}, LockMode::shared});
    Lock elsewhere;
    for (int64_t each = 0; each < globals; ++each) elsewhere.names.push_back(global(each).child(1));
    work();
    for (int64_t turn = 0; turn < kCrowd; ++turn) {
      holds(2 + turn, turn % 2 == 0 ? elsewhere : exclusive(all.child(1)));
      EXPECT_EQ(leaves(1 + turn), 0);
    }
    return work();
  }
};

TEST_F(CrowdsOfLists, MoveTogetherBetweenTheNamesThatTheyShare) { EXPECT_LT(work_of_turns(1), kLinear); }

TEST_F(CrowdsOfLists, AlsoBetweenNamesThatOnlySomeShare) {
  EXPECT_KNOWN_ISSUE(work_of_turns(2) < kLinear, "a herd is split one wait at a time");
}

}  // namespace
}  // namespace larch::state
