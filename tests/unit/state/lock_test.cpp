#include "driver.h"

namespace larch::state {
namespace {

template <class... Subscripts>
Key patient(Subscripts... subscripts) {
  return Key::of("P", subscripts...);
}

class Locks : public testing::Test {
 protected:
  bool granted_now(Client& client, const Lock& lock) { return driver.call(client, within(0ms, lock)).ok(); }
  bool waits(Client& client, const Lock& lock) { return !driver.send(client, lock); }
  bool granted_since(Client& client) {
    const auto result = driver.receive(client);
    return result && result->ok();
  }

  Driver driver;
  Client a = driver.open();
  Client b = driver.open();
  Client c = driver.open();
};

TEST_F(Locks, OneCoversItsSubtreeAndExcludesItsAncestors) {
  ASSERT_TRUE(granted_now(a, exclusive(patient(1, 2))));
  EXPECT_FALSE(granted_now(b, shared(patient(1, 2, 3))));
  EXPECT_FALSE(granted_now(b, shared(patient(1))));
  EXPECT_FALSE(granted_now(b, Lock{{patient(5), patient(1, "2")}}));
  EXPECT_TRUE(granted_now(c, exclusive(patient(5))));
  EXPECT_TRUE(granted_now(b, exclusive(patient(1, 20))));
  EXPECT_TRUE(granted_now(b, exclusive(Key::of(local_lock_name("P")))));
}

TEST_F(Locks, ARequestPassesAWaiterOnAnAncestor) {
  driver.call(a, exclusive(patient(1)));
  ASSERT_TRUE(waits(b, exclusive(patient())));
  EXPECT_TRUE(granted_now(c, exclusive(patient(2))));
  driver.call(a, UnlockAll{});
  EXPECT_FALSE(granted_since(b));
  driver.call(c, CloseSession{});
  EXPECT_TRUE(granted_since(b));
}

TEST_F(Locks, NewReadersQueueBehindAWriterButAHolderPassesIt) {
  driver.call(a, shared(patient(1)));
  ASSERT_TRUE(waits(b, exclusive(patient(1))));
  EXPECT_FALSE(granted_now(c, shared(patient(1))));
  EXPECT_FALSE(granted_now(c, shared(patient())));
  EXPECT_TRUE(granted_now(a, shared(patient(1))));
  EXPECT_TRUE(granted_now(a, exclusive(patient(1))));
}

TEST_F(Locks, TheWaitThatClosesACycleOfHoldersFails) {
  driver.call(a, exclusive(patient(1)));
  driver.call(b, exclusive(patient(2)));
  driver.call(c, exclusive(patient(3)));
  ASSERT_TRUE(waits(a, exclusive(patient(2, 1))));
  ASSERT_TRUE(waits(b, shared(patient(3))));
  driver.restart();
  EXPECT_EQ(driver.status(c, exclusive(patient(1))), Status::deadlock);
  driver.call(c, UnlockAll{});
  EXPECT_TRUE(granted_since(b));
}

TEST_F(Locks, ACycleThroughAHolderThatWasGrantedLaterFails) {
  driver.call(a, exclusive(patient(1)));
  driver.call(c, exclusive(patient(2)));
  ASSERT_TRUE(waits(b, exclusive(patient(1))));
  ASSERT_TRUE(waits(c, exclusive(patient(1))));
  driver.call(a, UnlockAll{});
  ASSERT_TRUE(granted_since(b));
  EXPECT_EQ(driver.status(b, exclusive(patient(2))), Status::deadlock);
}

TEST_F(Locks, ACycleThroughQueueOrderIsUndoneWithoutFailingAnybody) {
  driver.call(a, shared(patient(1)));
  driver.call(c, exclusive(patient(2)));
  ASSERT_TRUE(waits(b, exclusive(patient(1))));
  ASSERT_TRUE(waits(c, shared(patient(1))));
  ASSERT_TRUE(waits(a, exclusive(patient(2))));
  EXPECT_TRUE(granted_since(c));
  driver.call(c, UnlockAll{});
  EXPECT_TRUE(granted_since(a));
}

TEST_F(Locks, AWaitTimesOutExactlyAndLetsThoseBehindItGo) {
  driver.call(a, shared(patient(1)));
  ASSERT_TRUE(waits(b, within(1s, exclusive(patient(1)))));
  ASSERT_TRUE(waits(c, within(std::chrono::milliseconds::max(), shared(patient(1)))));
  driver.pass(999ms);
  EXPECT_EQ(driver.outcome().next_timeout, 1ms);
  EXPECT_GT(driver.outcome().next_lapse, 1s);  // Reads wait for this one alone.
  EXPECT_FALSE(driver.receive(b));
  driver.pass(1ms);
  EXPECT_EQ(driver.receive(b).value().status, Status::lock_timeout);
  EXPECT_TRUE(granted_since(c));
}

TEST_F(Locks, WhicheverOfCancelAndGrantIsLoggedFirstStands) {
  driver.call(a, exclusive(patient(1)));
  ASSERT_TRUE(waits(b, exclusive(patient(1))));
  ASSERT_TRUE(waits(c, exclusive(patient(1))));
  driver.apply({{kAttachment, wire::Cancel{c.credentials, {2}}},
                {kAttachment, wire::Cancel{b.credentials, {1}}},
                {kAttachment, a.request(UnlockAll{})},
                {kAttachment, wire::Cancel{c.credentials, {1}}}});
  EXPECT_EQ(driver.receive(b).value().status, Status::cancelled);
  EXPECT_TRUE(granted_since(c));
}

TEST_F(Locks, ARepeatOfAWaitKeepsItsPlaceAndTakesOverItsReply) {
  driver.call(a, exclusive(patient(1)));
  ASSERT_TRUE(waits(b, exclusive(patient(1))));
  ASSERT_TRUE(waits(c, exclusive(patient(1))));
  wire::Request again = b.request(exclusive(patient(1)));
  again.route = {9};
  EXPECT_EQ(driver.apply({{AttachmentId{2}, again}}).outgoing.at(0).attachment, kAttachment);
  EXPECT_EQ(driver.receive(b).value().status, Status::retry);
  driver.restart();
  driver.call(a, UnlockAll{});
  const Outgoing& grant = driver.outcome().outgoing.at(1);
  EXPECT_EQ(grant.attachment, AttachmentId{2});
  EXPECT_EQ(std::get<wire::Reply>(grant.message).route, again.route);
  EXPECT_TRUE(granted_since(b));
}

TEST_F(Locks, OnlyTheNextHolderOfEachPartHearsThatTheLastOneExpired) {
  driver.call(a, exclusive(patient(1)));
  driver.pass(kSessionLease, {b, c});
  driver.restart();
  const auto hears = [&](const Lock& lock) {
    const bool flag = driver.call(b, lock).flag;
    driver.call(b, undo(lock));
    return flag;
  };
  EXPECT_FALSE(hears(exclusive(patient(2))));
  EXPECT_TRUE(hears(shared(patient())));
  EXPECT_TRUE(hears(exclusive(patient(1, 1))));
  EXPECT_FALSE(hears(exclusive(patient(1, 1))));
  EXPECT_TRUE(hears(exclusive(patient(1))));
  EXPECT_FALSE(hears(exclusive(patient())));
}

TEST_F(Locks, AWarningThatNobodyHeardPassesToTheNextHolderOfThatPartAlone) {
  driver.apply({{kAttachment, RaiseFormat{kFormat4}}});
  driver.call(a, exclusive(patient(1)));
  driver.pass(kSessionLease, {b, c});
  ASSERT_TRUE(driver.call(b, exclusive(patient())).flag);
  driver.restart();
  driver.call(b, PassOnWarning{});
  driver.call(b, UnlockAll{});
  EXPECT_FALSE(driver.call(c, exclusive(patient(2))).flag);
  EXPECT_TRUE(driver.call(c, exclusive(patient(1))).flag);
  driver.restart();
  EXPECT_FALSE(driver.call(c, exclusive(patient(1))).flag);
  driver.call(c, CloseSession{});
  EXPECT_FALSE(driver.call(b, exclusive(patient())).flag);
}

TEST_F(Locks, AWarningIsRestoredAfterLaterLockCallsOnlyOnNamesThatAreHeld) {
  driver.apply({{kAttachment, RaiseFormat{kFormat4}}});
  driver.call(a, exclusive(patient(1)));
  driver.pass(kSessionLease, {b, c});
  ASSERT_TRUE(driver.call(b, exclusive(patient(1))).flag);
  driver.call(b, exclusive(patient(2)));
  driver.call(b, RestoreWarning{{patient(1), patient(3)}});
  driver.restart();
  driver.call(b, UnlockAll{});
  EXPECT_FALSE(driver.call(c, exclusive(patient(2))).flag);
  EXPECT_FALSE(driver.call(c, exclusive(patient(3))).flag);
  EXPECT_TRUE(driver.call(c, exclusive(patient(1))).flag);
}

TEST_F(Locks, NoneIsGrantedOnAnExpiredLease) {
  const uint64_t fence = driver.call(a, exclusive(patient(1))).number;
  ASSERT_TRUE(waits(b, exclusive(patient(1, 2))));
  ASSERT_TRUE(waits(c, exclusive(patient(1, 2))));
  driver.pass(kSessionLease, {a, c});
  EXPECT_EQ(driver.receive(b).value().status, Status::expired);
  driver.call(a, undo(exclusive(patient(1))));
  EXPECT_GT(driver.receive(c).value().number, fence);
  EXPECT_EQ(driver.status(b, Set{patient(1, 2), "late"}), Status::expired);
}

TEST_F(Locks, NoneGoesToAWaiterThatExpiresTogetherWithTheHolder) {
  driver.call(a, exclusive(patient(1)));
  ASSERT_TRUE(waits(b, exclusive(patient(1))));
  ASSERT_TRUE(waits(c, exclusive(patient(1))));
  driver.pass(kSessionLease, {c});
  EXPECT_EQ(driver.receive(b).value().status, Status::expired);
  EXPECT_TRUE(driver.receive(c).value().flag);
}

TEST_F(Locks, ARetriedLockOrUnlockCountsOnce) {
  const Lock lock = exclusive(patient(1));
  const auto send_twice = [&](const Command& command) {
    const Result lost = driver.ask<wire::Reply>(a.request(command)).result;
    driver.restart();
    EXPECT_EQ(driver.call(a, command), lost);
  };
  send_twice(lock);
  driver.call(a, undo(lock));
  EXPECT_EQ(driver.outcome().counts.locks, 0U);
  driver.call(a, lock);
  driver.call(a, lock);
  send_twice(undo(lock));
  EXPECT_EQ(driver.machine().locks({}).locks.at(0).count, 1U);
}

TEST_F(Locks, TenThousandKeepTheirOwnerAndCountOnARebuiltReplica) {
  constexpr int64_t kCount = 10'000;
  const auto name = [](int64_t n) { return n % 4 == 3 ? patient(n - 1, "nested") : patient(n); };
  driver.stop_checking();
  for (int64_t n = 0; n < kCount; ++n) {
    ASSERT_TRUE(granted_now(a, Lock{std::vector(static_cast<size_t>(1 + n % 3), name(n))}));
  }
  MemoryStore copy = driver.memory();
  Driver rebuilt({}, &copy);
  rebuilt.machine().check_invariants();
  rebuilt.stop_checking();
  const std::vector<LockInfo> locks = rebuilt.machine().locks({}, {}, kCount).locks;
  ASSERT_EQ(locks.size(), kCount);
  for (int64_t n = 0; n < kCount; ++n) {
    const LockInfo& lock = locks[static_cast<size_t>(n)];
    ASSERT_TRUE(lock.name == name(n) && lock.session == a.id() && lock.count == 1 + n % 3);
    ASSERT_EQ(rebuilt.status(b, within(0ms, shared(name(n)))), Status::lock_timeout);
  }
}

TEST_F(Locks, ASessionThatLeaksThemMeetsAClearLimitAndCanBeFoundAndEnded) {
  driver.stop_checking();
  for (int64_t n = 0; static_cast<size_t>(n) < Options{}.max_session_locks;) {
    Lock many;
    while (many.names.size() < 1000) many.names.push_back(patient(n++));
    ASSERT_TRUE(granted_now(a, many));
  }
  EXPECT_EQ(driver.call(a, exclusive(patient(-1))),
            Result::failure(Status::limit, "a session holds at most 20000 locks"));
  EXPECT_TRUE(granted_now(a, exclusive(patient(0))));
  EXPECT_TRUE(granted_now(b, exclusive(patient(-1))));
  EXPECT_EQ(driver.machine().sessions().at(0).locks, 20'000U);
  EXPECT_EQ(driver.machine().locks(patient(7, 1)).locks.at(0).owner.program, "chart");
  driver.apply({{kAttachment, EndSession{a.id()}}});
  driver.pass(kSessionLease, {a, b});
  EXPECT_TRUE(granted_now(b, exclusive(patient())));
}

TEST_F(Locks, AHotOneGoesRoundItsWaitersInOrder) {
  driver.stop_checking();
  const Lock hot = exclusive(Key::of("ORDER", 0));
  driver.call(a, hot);
  std::vector<Client> clients;
  for (int64_t n = 0; n < 1000; ++n) {
    Client& client = clients.emplace_back(driver.open());
    driver.call(client, exclusive(patient(n)));
    ASSERT_TRUE(waits(client, hot));
  }
  EXPECT_EQ(driver.status(a, exclusive(patient(999))), Status::deadlock);
  driver.call(a, undo(hot));
  for (Client& client : clients) {
    ASSERT_TRUE(granted_since(client));
    driver.call(client, undo(hot));
  }
}

TEST(LockLimits, AFullTableRefusesNewNamesOnly) {
  Options options;
  options.max_locks = 2;
  Driver driver(options);
  Client client = driver.open();
  EXPECT_EQ(driver.status(client, Lock{{patient(1), patient(2), patient(3)}}), Status::limit);
  EXPECT_EQ(driver.status(client, Lock{{patient(1), patient(2)}}), Status::ok);
  EXPECT_EQ(driver.status(client, exclusive(patient(1))), Status::ok);
}

TEST(LockLimits, LongNamesFillTheTableSoonerWhetherHeldOrWaitedFor) {
  Options options;
  options.max_lock_name_bytes = 2500;
  Driver driver(options);
  Client holder = driver.open();
  Client waiter = driver.open();
  const auto name = [](char letter) { return Key::of("A", std::string(1000, letter)); };
  EXPECT_EQ(driver.status(holder, Lock{{name('a')}}), Status::ok);
  EXPECT_FALSE(driver.send(waiter, Lock{{name('a')}}));
  driver.restart();
  EXPECT_EQ(driver.status(holder, Lock{{name('b')}}), Status::limit);
  EXPECT_EQ(driver.status(holder, UnlockAll{}), Status::ok);
  EXPECT_EQ(driver.status(holder, Lock{{name('b')}}), Status::ok);
}

}  // namespace
}  // namespace larch::state
