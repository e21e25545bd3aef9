#include "driver.h"

namespace larch::state {
namespace {

constexpr int64_t kHoard = 1000;
constexpr size_t kPerEntry = 20;

Key hoarded(int64_t number) { return Key::of("H", number); }

class MassFreeing : public testing::Test {
 protected:
  static Options options() {
    return {.max_locks = kHoard + 10, .marks_erased_at_once = 4, .lock_work_per_entry = 3 * kPerEntry};
  }

  MassFreeing() {
    driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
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

TEST_F(MassFreeing, WhatIsLeftIsInNobodysWayAndItsRemovalBringsBackNoWarning) {
  expire_hoarder();
  EXPECT_TRUE(warns(Key::of("H")));
  ASSERT_GT(left(), kHoard / 2U);
  EXPECT_FALSE(warns(hoarded(kHoard - 1)));
  driver.restart();
  tidy();
  EXPECT_FALSE(warns(Key::of("H")));
}

TEST_F(MassFreeing, ATableThatIsFullOfThemHasRoomAtOnceAndDoesNotGrow) {
  driver.call(hoarder, UnlockAll{});
  Lock many;
  for (int64_t number = 0; number < kHoard; ++number) many.names.push_back(Key::of("B", number));
  EXPECT_TRUE(driver.call(a, many).ok());
  EXPECT_EQ(left(), kHoard);
}

TEST_F(MassFreeing, ASessionThatUnlockedAllStartsAfreshAtOnce) {
  const Lock last = exclusive(hoarded(kHoard - 1));
  driver.call(hoarder, UnlockAll{});
  driver.call(hoarder, undo(last));
  ASSERT_TRUE(driver.call(hoarder, last).ok());
  driver.restart();
  tidy();
  driver.restart();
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
  EXPECT_EQ(driver.machine().locks(hoarded(500).child(1)).locks.size(), 3U) << "with its ancestors";
  EXPECT_EQ(driver.machine().oldest_locks(3).size(), 3U + 2U);
  EXPECT_EQ(driver.machine().sessions(hoarder.id(), 1).at(0).id, a.id());
}

TEST(MassWaiting, OnlySoManyNamesOfLongListsMayWait) {
  Driver driver({.max_names_in_long_waits = 10});
  driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
  std::vector<Client> clients{driver.open(), driver.open(), driver.open()};
  const auto list = [](size_t names) { return Lock{std::vector(names, hoarded(1))}; };
  ASSERT_EQ(driver.status(clients[0], list(1000)), Status::ok);
  ASSERT_FALSE(driver.send(clients[1], list(26)));
  EXPECT_EQ(driver.status(clients[2], list(17)), Status::limit);
  EXPECT_FALSE(driver.send(clients[2], list(16)));
}

TEST(MassExpiry, EachEntryEndsOnlySoManySessionsAndAsksForTheNext) {
  Driver driver({.expiries_per_entry = 2, .expiries_per_millisecond = 1, .most_expiries_per_entry = 4});
  driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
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
  driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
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

}  // namespace
}  // namespace larch::state
