#include "driver.h"
#include "state/locks/lock_table.h"
#include "state/views/verify_marks.h"

namespace larch::state {
namespace {

constexpr int64_t kHoard = 1000;
constexpr size_t kPerEntry = 20;

Key hoarded(int64_t number) { return Key::of("H", number); }

class MassFreeing : public testing::Test {
 protected:
  static Options options() {
    return {.max_locks = kHoard + 10,
            .marks_erased_at_once = 4,
            .freeing_per_entry = kPerEntry,
            .freeing_per_call = 2};
  }

  MassFreeing() {
    driver.apply({{kAttachment, RaiseFormat{kFormat4}}});
    Lock all;
    for (int64_t number = 0; number < kHoard; ++number) all.names.push_back(hoarded(number));
    driver.call(hoarder, all);
  }

  size_t left() const { return driver.outcome().counts.locks + driver.outcome().counts.freed_locks; }
  void expire_hoarder() { driver.pass(kSessionLease, {a, b}); }
  void tick() { driver.pass(10ms, {hoarder, a, b}); }
  void tidy() {
    while (driver.outcome().counts.freed_locks > 0) tick();
  }
  Result persist(Client& client, const Command& command) {
    for (;; tick()) {
      if (Result result = driver.call(client, command); result.status != Status::retry) return result;
    }
  }
  bool warns(const Key& name) {
    const bool flag = driver.call(a, exclusive(name)).flag;
    driver.call(a, UnlockAll{});
    return flag;
  }

  Driver driver{options()};
  Client hoarder = driver.open();
  Client a = driver.open();
  Client b = driver.open();
};

TEST_F(MassFreeing, LocksEndAtOnceAndEachEntryRemovesOnlyAFew) {
  expire_hoarder();
  EXPECT_EQ(driver.outcome().counts.locks, 0U);
  EXPECT_TRUE(driver.machine().locks({}).locks.empty());
  for (size_t before = kHoard; before > 0; tick()) {
    ASSERT_LE(before - left(), kPerEntry);
    ASSERT_TRUE(left() == 0 || driver.outcome().next_timeout.value() < 10ms);
    before = left();
    driver.restart();
  }
}

TEST_F(MassFreeing, OneThatIsAskedForIsFreeAtOnceAndWarns) {
  expire_hoarder();
  const Result grant = driver.call(a, within(0ms, exclusive(hoarded(kHoard - 1))));
  EXPECT_TRUE(grant.ok() && grant.flag);
}

TEST_F(MassFreeing, AWaiterIsServedFirst) {
  ASSERT_FALSE(driver.send(a, exclusive(hoarded(kHoard - 1))));
  expire_hoarder();
  EXPECT_TRUE(driver.receive(a).value().flag);
}

TEST_F(MassFreeing, WhatIsLeftDelaysACallButFailsNone) {
  driver.call(hoarder, UnlockAll{});
  ASSERT_GT(left(), kHoard / 2U);
  EXPECT_EQ(driver.status(a, within(0ms, shared(Key::of("H")))), Status::retry);
  EXPECT_EQ(driver.status(a, Lock{std::vector(kHoard / 2, Key::of("B"))}), Status::ok);
  ASSERT_FALSE(driver.send(b, within(1ms, shared(Key::of("H")))));
  tidy();
  const Result grant = driver.receive(b).value();
  EXPECT_TRUE(grant.ok() && !grant.flag);
}

TEST_F(MassFreeing, ATableThatIsFullOfThemMakesRoom) {
  driver.call(hoarder, UnlockAll{});
  Lock many;
  for (int64_t number = 0; number < kHoard; ++number) many.names.push_back(Key::of("B", number));
  EXPECT_TRUE(persist(a, many).ok());
}

TEST_F(MassFreeing, ASessionThatUnlockedAllStartsAfresh) {
  const Lock last = exclusive(hoarded(kHoard - 1));
  driver.call(hoarder, UnlockAll{});
  driver.call(hoarder, undo(last));
  ASSERT_TRUE(persist(hoarder, last).ok());
  EXPECT_EQ(driver.machine().locks({}).locks.at(0).count, 1U);
  EXPECT_EQ(left(), 1U);
}

TEST_F(MassFreeing, TakingOverManyWarningsOverrulesThemAll) {
  expire_hoarder();
  tidy();
  EXPECT_TRUE(warns(Key::of("H")));
  driver.restart();
  EXPECT_FALSE(warns(hoarded(kHoard - 1)));
  EXPECT_FALSE(warns(Key::of("H")));
  driver.call(b, exclusive(hoarded(kHoard - 2)));
  driver.pass(kSessionLease, {a});
  EXPECT_FALSE(warns(hoarded(kHoard - 3)));
  EXPECT_TRUE(warns(Key::of("H")));
}

TEST_F(MassFreeing, AListingComesInBoundedPagesThatHoldEachLockOnce) {
  ASSERT_FALSE(driver.send(a, shared(Key::of("H"))));
  ASSERT_FALSE(driver.send(b, exclusive(hoarded(500))));
  std::vector<Key> names;
  Key after;
  do {
    const LockPage page = driver.machine().locks(Key::of("H"), after, 7);
    ASSERT_LE(page.locks.size(), 8U);
    for (const LockInfo& lock : page.locks) names.push_back(lock.name);
    after = page.next;
  } while (!after.empty());
  EXPECT_EQ(names.size(), kHoard + 2U);
  EXPECT_TRUE(std::is_sorted(names.begin(), names.end()));
  EXPECT_EQ(driver.machine().oldest_locks(3).size(), 3U + 2U);
  EXPECT_EQ(driver.machine().sessions(hoarder.id(), 1).at(0).id, a.id());
}

TEST(MassWaiting, OnlySoManyNamesOfLongListsMayWait) {
  Driver driver({.max_names_in_long_waits = 10});
  driver.apply({{kAttachment, RaiseFormat{kFormat4}}});
  std::vector<Client> clients{driver.open(), driver.open(), driver.open()};
  const auto list = [](size_t names) { return Lock{std::vector(names, hoarded(1))}; };
  ASSERT_EQ(driver.status(clients[0], list(1000)), Status::ok);
  ASSERT_FALSE(driver.send(clients[1], list(26)));
  EXPECT_EQ(driver.status(clients[2], list(17)), Status::limit);
  EXPECT_FALSE(driver.send(clients[2], list(16)));
}

TEST(MassExpiry, EachEntryEndsOnlySoManySessionsAndAsksForTheNext) {
  Driver driver({.expiries_per_entry = 2, .expiries_per_millisecond = 1, .most_expiries_per_entry = 4});
  driver.apply({{kAttachment, RaiseFormat{kFormat4}}});
  for (int session = 0; session < 10; ++session) driver.open();
  driver.pass(kSessionLease);
  EXPECT_EQ(driver.outcome().ended.size(), 4U);
  EXPECT_GT(driver.outcome().next_timeout.value(), 0s);
  driver.restart();
  EXPECT_EQ(driver.apply({}).ended, (std::vector<SessionId>{{5}, {6}}));
  EXPECT_EQ(driver.apply({}, 1ms).ended.size(), 3U);
}

TEST(MassForgetting, EachEntryForgetsOnlySoManySessions) {
  const Options options{.sessions_forgotten_at_once = 1};
  Driver driver(options);
  driver.apply({{kAttachment, RaiseFormat{kFormat4}}});
  std::vector<Client> clients{driver.open(), driver.open()};
  for (Client& client : clients) driver.call(client, CloseSession{});
  driver.pass(options.keep_closed - kMaxTick);
  const auto status_after = [&](Duration elapsed) {
    const Outcome& outcome = driver.apply({{kAttachment, clients[1].request(UnlockAll{})}}, elapsed);
    return std::get<wire::Reply>(outcome.outgoing.at(0).message).result.status;
  };
  EXPECT_EQ(status_after(kMaxTick), Status::expired);
  EXPECT_EQ(status_after(0s), Status::unknown_session);
}

// A replica that restarts has its waits watch other holds, which must not change the order of removal.
TEST(MassFreeingReplicas, AgreeHoweverOftenOneRestarts) {
  const Options options{.marks_erased_at_once = 1, .freeing_per_entry = 2, .freeing_per_call = 1};
  size_t entries_with_freed_locks = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const auto digest_of_run = [&](bool restarts) {
      Dice dice(seed);
      Driver driver(options);
      driver.apply({{kAttachment, RaiseFormat{kFormat4}}});
      std::vector<Client> clients;
      for (int step = 0; step < 150; ++step) {
        if (step % 5 == 0) clients.push_back(driver.open());
        Client& client = dice.pick(clients);
        client.answered = {};
        for (const OpenSession& open : driver.machine().open_sessions()) {
          if (open.id == client.id()) client.answered = open.used;
        }
        const Command command = dice.one_in(8) ? Command(CloseSession{}) : random_lock(dice);
        driver.apply({{kAttachment, client.request(command)}}, dice.one_in(2) ? kMaxTick : 0ms);
        entries_with_freed_locks += driver.outcome().counts.freed_locks > 0 ? 1 : 0;
        if (restarts) driver.restart();
      }
      return digest_of(driver.memory());
    };
    ASSERT_EQ(digest_of_run(false), digest_of_run(true)) << seed;
  }
  EXPECT_GT(entries_with_freed_locks, 20U);
}

// From format 5, one table leaves freed locks for later, and another removes them at once.
TEST(MassFreeingReplicas, NoAnswerShowsThatFreedLocksAreStillThere) {
  size_t grants_beside_freed_locks = 0;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    const auto run = [&](size_t freeing_per_entry, bool restarts) {
      Dice dice(seed);
      Driver driver(
          {.marks_erased_at_once = 1, .freeing_per_entry = freeing_per_entry, .freeing_per_call = 0});
      driver.apply({{kAttachment, RaiseFormat{kFormat5}}});
      std::vector<Client> clients;
      std::string replies;
      for (int step = 0; step < 300; ++step) {
        if (step % 3 == 0) clients.push_back(driver.open());
        Client& client = clients[clients.size() - 1 - dice.below(std::min<size_t>(clients.size(), 4))];
        for (const OpenSession& open : driver.machine().open_sessions()) {
          if (open.id == client.id()) client.answered = open.used;
        }
        Lock lock = random_lock(dice);
        if (dice.one_in(3)) {
          const Key parent = random_name(dice, 2);
          for (int64_t child = 0; child < 12; ++child) lock.names.push_back(parent.child(child));
        }
        // A failed batch dooms its session, whose close then counts as an expiry.
        std::vector<Input> inputs{{kAttachment, client.request(lock)}};
        if (dice.one_in(4)) {
          inputs = {{kAttachment, client.request(Batch{.updates = {Set{}}})},
                    {kAttachment, client.request(CloseSession{}, 2)}};
        } else if (dice.one_in(8)) {
          inputs = {
              {kAttachment, client.request(dice.one_in(2) ? Command(CloseSession{}) : PassOnWarning{})}};
        }
        const Outcome& outcome = driver.apply(std::move(inputs), dice.one_in(4) ? kMaxTick : 0ms);
        for (const Outgoing& outgoing : outcome.outgoing) {
          replies += codec::encode(outgoing.message);
          grants_beside_freed_locks +=
              outcome.counts.freed_locks > 0 && std::get<wire::Reply>(outgoing.message).result.flag ? 1 : 0;
        }
        if (restarts) driver.restart();
      }
      return std::pair(replies, digest_of(driver.memory()));
    };
    const auto slowly = run(1, false);
    ASSERT_TRUE(slowly.first == run(1 << 20, false).first) << seed;
    ASSERT_TRUE(slowly == run(1, true)) << seed;
  }
  EXPECT_GT(grants_beside_freed_locks, 500U);
}

class DeadlockSearch : public testing::Test {
 protected:
  bool waits(uint64_t session, const Lock& lock) { return !table.lock({session}, lock, {}); }
  uint64_t steps_of_wait(uint64_t session, const Lock& lock) {
    table.index().steps() = 0;
    EXPECT_TRUE(waits(session, lock));
    return table.index().steps();
  }

  Options options;
  MemoryStore store;
  Rows rows{store};
  Ledger ledger{options, rows};
  LockTable table{options, ledger, rows};
};

TEST_F(DeadlockSearch, DoesNotVisitEveryHolderBelowAName) {
  for (int64_t number = 0; number < 10'000; ++number) ASSERT_FALSE(waits(1, exclusive(hoarded(number))));
  ASSERT_FALSE(waits(2, exclusive(hoarded(10'000))));
  ASSERT_FALSE(waits(3, exclusive(Key::of("OWN", 3))));
  ASSERT_FALSE(waits(4, exclusive(Key::of("OWN", 4))));
  ASSERT_TRUE(waits(2, exclusive(Key::of("OWN", 4))));
  ASSERT_TRUE(waits(5, exclusive(Key::of("OWN", 3))));
  EXPECT_LT(steps_of_wait(3, shared(Key::of("H"))), 50U);
  EXPECT_EQ(table.lock({4}, shared(Key::of("H")), {}).value().status, Status::deadlock);
}

TEST_F(DeadlockSearch, IsSkippedForASessionThatNobodyWaitsFor) {
  for (int64_t number = 0; number < 1000; ++number) ASSERT_FALSE(waits(1, exclusive(hoarded(number))));
  for (int64_t number = 2; number < 1000; ++number) {
    ASSERT_FALSE(waits(static_cast<uint64_t>(number), exclusive(Key::of("OWN", number))));
    ASSERT_LT(steps_of_wait(static_cast<uint64_t>(number), shared(Key::of("H"))), 10U);
  }
}

TEST_F(DeadlockSearch, WalksNoQueueForANestedWait) {
  const Lock outer = exclusive(Key::of("OUTER"));
  const Lock inner = exclusive(Key::of("INNER"));
  ASSERT_FALSE(waits(1, outer));
  ASSERT_FALSE(waits(2, inner));
  for (int64_t number = 3; number < 2000; ++number) {
    const auto session = static_cast<uint64_t>(number);
    ASSERT_FALSE(waits(session, exclusive(Key::of("OWN", number))));
    ASSERT_LT(steps_of_wait(session, number % 2 == 0 ? outer : inner), 50U);
  }
  EXPECT_LT(steps_of_wait(1, inner), 50U);
}

}  // namespace
}  // namespace larch::state
