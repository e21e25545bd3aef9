#include "driver.h"
#include "support/known_issue.h"

namespace larch::state {
namespace {

template <class... Subscripts>
Key patient(Subscripts... subscripts) {
  return Key::of("P", subscripts...);
}

class Locking : public testing::Test {
 protected:
  bool granted_now(Client& client, const Lock& lock) { return driver.call(client, within(0ms, lock)).ok(); }
  bool waits(Client& client, const Lock& lock) { return !driver.send(client, lock); }
  bool granted_since(Client& client) {
    const auto result = driver.receive(client);
    return result && result->ok();
  }

  // Plays a leader that logs the referee's rulings, and renews everybody.
  void referee(Duration time) {
    for (; time > 0s; time -= 10ms) {
      std::vector<Input> inputs{
          {kAttachment, wire::Ping{{}, {}, {a.credentials, b.credentials, c.credentials}}}};
      for (const Ruling& ruling : driver.outcome().rulings) inputs.push_back({{}, ruling});
      driver.apply(std::move(inputs), 10ms);
    }
  }
  bool deadlocks(Client& client, const Lock& lock) {
    EXPECT_TRUE(waits(client, lock));
    referee(20ms);
    return driver.receive(client).value_or(Result{}).status == Status::deadlock;
  }

  Locking() { driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}}); }

  Driver driver;
  Client a = driver.open();
  Client b = driver.open();
  Client c = driver.open();
};

TEST_F(Locking, OneCoversItsSubtreeAndExcludesItsAncestors) {
  ASSERT_TRUE(granted_now(a, exclusive(patient(1, 2))));
  EXPECT_FALSE(granted_now(b, shared(patient(1, 2, 3))));
  EXPECT_FALSE(granted_now(b, shared(patient(1))));
  EXPECT_FALSE(granted_now(b, Lock{{patient(5), patient(1, "2")}}));
  EXPECT_TRUE(granted_now(c, exclusive(patient(5))));
  EXPECT_TRUE(granted_now(b, exclusive(patient(1, 20))));
  EXPECT_TRUE(granted_now(b, exclusive(Key::of(local_lock_name("P")))));
}

TEST_F(Locking, ADeniedCopyOfAWaitingCallEndsItsWait) {
  driver.call(a, exclusive(patient(1)));
  ASSERT_TRUE(waits(b, exclusive(patient(1))));
  driver.apply({{kAttachment, b.request(Commit{.refusal = Refusal{Refusal::Cause::may_not_lock}})}});
  EXPECT_EQ(std::get<wire::Reply>(driver.outcome().outgoing.back().message).result.status, Status::denied);
  driver.call(a, UnlockAll{});
  EXPECT_TRUE(granted_now(c, exclusive(patient(1))));
}

TEST_F(Locking, OnlyWaitsOfEndedAttachmentsThatNoLeaderMayHaveGrantedAreReturned) {
  driver.call(a, exclusive(patient(1)));
  ASSERT_TRUE(waits(b, exclusive(patient(1))));
  ASSERT_TRUE(waits(c, exclusive(patient(1))));
  driver.apply({{{}, ReturnWaits{{kAttachment}}}});
  EXPECT_FALSE(driver.receive(c));
  driver.begin_term();
  driver.apply({{{}, ReturnWaits{}}});
  EXPECT_EQ(driver.receive(c).value().status, Status::retry);
  driver.restart();
  driver.call(a, UnlockAll{});
  EXPECT_TRUE(granted_since(b));
  driver.call(b, UnlockAll{});
  EXPECT_FALSE(granted_since(c));
  EXPECT_TRUE(granted_now(c, exclusive(patient(1))));
}

TEST_F(Locking, ARequestPassesAWaiterOnAnAncestor) {
  driver.call(a, exclusive(patient(1)));
  ASSERT_TRUE(waits(b, exclusive(patient())));
  EXPECT_TRUE(granted_now(c, exclusive(patient(2))));
  driver.call(a, UnlockAll{});
  EXPECT_FALSE(granted_since(b));
  driver.call(c, CloseSession{});
  EXPECT_TRUE(granted_since(b));
}

TEST_F(Locking, NewReadersQueueBehindAWriterButAHolderPassesIt) {
  driver.call(a, shared(patient(1)));
  ASSERT_TRUE(waits(b, exclusive(patient(1))));
  EXPECT_FALSE(granted_now(c, shared(patient(1))));
  EXPECT_FALSE(granted_now(c, shared(patient())));
  EXPECT_TRUE(granted_now(a, shared(patient(1))));
  EXPECT_TRUE(granted_now(a, exclusive(patient(1))));
}

TEST_F(Locking, TheWaitThatClosesACycleOfHoldersFails) {
  driver.call(a, exclusive(patient(1)));
  driver.call(b, exclusive(patient(2)));
  driver.call(c, exclusive(patient(3)));
  ASSERT_TRUE(waits(a, exclusive(patient(2, 1))));
  ASSERT_TRUE(waits(b, shared(patient(3))));
  driver.restart();
  EXPECT_TRUE(deadlocks(c, exclusive(patient(1))));
  driver.call(c, UnlockAll{});
  EXPECT_TRUE(granted_since(b));
}

TEST_F(Locking, ACycleThroughAHolderThatWasGrantedLaterFails) {
  driver.call(a, exclusive(patient(1)));
  driver.call(c, exclusive(patient(2)));
  ASSERT_TRUE(waits(b, exclusive(patient(1))));
  ASSERT_TRUE(waits(c, exclusive(patient(1))));
  driver.call(a, UnlockAll{});
  ASSERT_TRUE(granted_since(b));
  EXPECT_TRUE(deadlocks(b, exclusive(patient(2))));
}

TEST_F(Locking, ACycleThroughQueueOrderIsUndoneWithoutFailingAnybody) {
  driver.call(a, shared(patient(1)));
  driver.call(c, exclusive(patient(2)));
  ASSERT_TRUE(waits(b, exclusive(patient(1))));
  ASSERT_TRUE(waits(c, shared(patient(1))));
  ASSERT_TRUE(waits(a, exclusive(patient(2))));
  referee(20ms);
  EXPECT_TRUE(granted_since(c));
  driver.call(c, UnlockAll{});
  EXPECT_TRUE(granted_since(a));
}

TEST_F(Locking, ADeadlockThatHasEndedWhenItsRulingIsLoggedFailsNobody) {
  driver.call(a, exclusive(patient(1)));
  driver.call(b, exclusive(patient(2)));
  ASSERT_TRUE(waits(a, within(11ms, exclusive(patient(2)))));
  ASSERT_TRUE(waits(b, exclusive(patient(1))));
  EXPECT_EQ(driver.outcome().next_entry(), 10ms);
  referee(10ms);
  ASSERT_EQ(driver.outcome().rulings.size(), 1U);
  referee(100ms);
  EXPECT_EQ(driver.receive(a).value().status, Status::lock_timeout);
  EXPECT_FALSE(driver.receive(b));
}

TEST_F(Locking, ARulingThatIsLostIsMadeAgain) {
  driver.call(a, shared(patient(1)));
  driver.call(b, shared(patient(1)));
  ASSERT_TRUE(waits(a, exclusive(patient(1))));
  ASSERT_TRUE(waits(b, exclusive(patient(1))));
  driver.pass(1s);
  driver.apply({});
  referee(50ms);
  EXPECT_EQ(driver.receive(b).value().status, Status::deadlock);
  EXPECT_FALSE(driver.receive(a));
}

class BusyNames : public Locking {
 protected:
  // `a` and `c` take turns, so that one of them always has a lock. Returns how long `b` waited.
  Duration turns_until_granted(Duration hold, const Key& of_a, const Key& of_c) {
    std::pair<Client*, Key> holder{&a, of_a};
    std::pair<Client*, Key> next{&c, of_c};
    for (Duration waited{}; waited < 10min; waited += hold) {
      referee(hold);
      if (granted_now(*next.first, exclusive(next.second))) {
        driver.call(*holder.first, UnlockAll{});
        std::swap(holder, next);
        continue;
      }
      driver.call(*holder.first, UnlockAll{});
      EXPECT_TRUE(granted_since(b));
      return waited;
    }
    return Duration::max();
  }
};

TEST_F(BusyNames, AWaitForTheirAncestorEndsSoonAfterASecond) {
  driver.call(a, exclusive(patient(1)));
  ASSERT_TRUE(waits(b, exclusive(patient())));
  EXPECT_LT(turns_until_granted(20ms, patient(1), patient(2)), 1200ms);
}

TEST_F(BusyNames, AWaitForAListOfThemLosesOnlyOneTurn) {
  driver.call(a, exclusive(patient(1)));
  ASSERT_TRUE(waits(b, Lock{{patient(1), patient(2)}}));
  EXPECT_EQ(turns_until_granted(20ms, patient(1), patient(2)), 20ms);
}

TEST_F(BusyNames, AWaitForALongListOfThemEndsSoonAfterASecond) {
  driver.call(a, exclusive(patient(1)));
  Lock list;
  for (int64_t number = 1; number <= 17; ++number) list.names.push_back(patient(number));
  ASSERT_TRUE(waits(b, list));
  EXPECT_LT(turns_until_granted(20ms, patient(1), patient(2)), 1200ms);
}

TEST_F(BusyNames, AListReservesNoDescendantAndNothingForLong) {
  driver.call(a, exclusive(patient(1)));
  ASSERT_TRUE(waits(b, Lock{{patient(1), patient(2)}}));
  driver.call(c, exclusive(patient(2)));
  driver.call(a, UnlockAll{});
  EXPECT_FALSE(granted_now(a, exclusive(patient(1))));
  EXPECT_TRUE(granted_now(a, exclusive(patient(1, 1))));
  driver.call(a, UnlockAll{});
  for (int round = 0; round < 40; ++round) referee(50ms);
  EXPECT_TRUE(granted_now(a, exclusive(patient(1))));
}

TEST_F(BusyNames, ItEndsAlsoIfTheyAreHeldForLong) {
  driver.call(a, exclusive(patient(1)));
  ASSERT_TRUE(waits(b, shared(patient())));
  std::array<Client*, 2> turns{&a, &c};
  for (int64_t turn = 1; !granted_since(b); ++turn) {
    ASSERT_LT(turn, 30);
    Client& next = *turns.at(turn % 2);
    referee(100ms);
    driver.send(next, exclusive(patient(turn % 2 + 1)));
    referee(2s);
    driver.receive(next);
    driver.call(*turns.at(1 - turn % 2), UnlockAll{});
  }
}

class BusyNamesInTrouble : public BusyNames {
 protected:
  // Charts are held for 4 s, and there is trouble every 2 s.
  bool is_ancestor_granted(const std::function<void()>& trouble) {
    driver.call(a, exclusive(patient(1)));
    EXPECT_TRUE(waits(b, shared(patient())));
    const std::array turns{&a, &c};
    for (int64_t turn = 1; turn < 30; ++turn) {
      Client& next = *turns.at(turn % 2);
      referee(100ms);
      driver.send(next, exclusive(patient(turn % 2 + 1)));
      referee(1s);
      trouble();
      referee(1s);
      driver.receive(next);
      driver.call(*turns.at(1 - turn % 2), UnlockAll{});
      if (granted_since(b)) return true;
    }
    return false;
  }
};

TEST_F(BusyNamesInTrouble, AFailoverCostsAWaitNothingThatItHasLearnt) {
  EXPECT_TRUE(is_ancestor_granted([this] { driver.apply_entry({.starts_term = true}); }));
}

TEST_F(BusyNamesInTrouble, NorDoesARestartOfEveryServer) {
  expect_broken(is_ancestor_granted([this] { driver.restart(); }));
}

TEST_F(BusyNames, ItsStopsStayShortIfAHolderNeedsACallThatItStops) {
  driver.call(a, exclusive(patient(1)));
  ASSERT_TRUE(waits(b, exclusive(patient())));
  std::pair<Client*, Key> holder{&a, patient(1)};
  std::pair<Client*, Key> next{&c, patient(2)};
  Duration stop{};
  Duration longest{};
  for (int turn = 0; turn < 1500; ++turn) {
    referee(20ms);
    if (granted_now(*next.first, exclusive(next.second))) {
      driver.call(*holder.first, UnlockAll{});
      std::swap(holder, next);
      stop = {};
    } else {
      longest = std::max(longest, stop += 20ms);
    }
  }
  EXPECT_GT(longest, 0ms);
  EXPECT_LT(longest, 1s);
}

TEST_F(BusyNames, AListOutwaitsHoldersThatGoHandOverHandThroughItsNames) {
  constexpr int kNames = 8;
  Lock list;
  for (int64_t number = 0; number < kNames; ++number) list.names.push_back(patient(number));
  struct Walker {
    Client* client;
    int64_t row;
    int64_t at;
    Lock lock() const { return exclusive(patient(at, row)); }
  };
  std::array walkers{Walker{&a, 1, 0}, Walker{&c, 2, kNames / 2}};
  for (const Walker& each : walkers) driver.call(*each.client, each.lock());
  ASSERT_TRUE(waits(b, list));
  for (int step = 0; !granted_since(b); ++step) {
    ASSERT_LT(step, 75);
    referee(410ms);
    for (Walker& each : walkers) {
      const Walker next{each.client, each.row, (each.at + 1) % kNames};
      if (next.at == 0) driver.call(*each.client, UnlockAll{});
      if (granted_now(*each.client, next.lock()))
        driver.call(*each.client, undo(std::exchange(each, next).lock()));
    }
  }
}

class HandOverHand : public BusyNames {
 protected:
  // Two holders walk through the names of a list, and let go of them before each walk.
  bool is_list_granted(int64_t names, int steps) {
    Lock list;
    for (int64_t number = 0; number < names; ++number) list.names.push_back(patient(number));
    struct Walker {
      Client* client;
      int64_t row;
      int64_t at;
      Lock lock() const { return exclusive(patient(at, row)); }
    };
    std::array walkers{Walker{&a, 1, 0}, Walker{&c, 2, names / 2}};
    for (const Walker& each : walkers) driver.call(*each.client, each.lock());
    EXPECT_TRUE(waits(b, list));
    for (int step = 0; step < steps; ++step) {
      referee(410ms);
      for (Walker& each : walkers) {
        const Walker next{each.client, each.row, (each.at + 1) % names};
        if (next.at == 0) driver.call(*each.client, undo(each.lock()));
        if (granted_now(*each.client, next.lock()))
          driver.call(*each.client, undo(std::exchange(each, next).lock()));
      }
      if (granted_since(b)) return true;
    }
    return false;
  }
};

TEST_F(HandOverHand, AListOutwaitsThemThoughTheyKeepOtherLocks) {
  driver.call(a, exclusive(Key::of("JOB", 1)));
  driver.call(c, exclusive(Key::of("JOB", 2)));
  EXPECT_TRUE(is_list_granted(8, 75));
}

TEST_F(HandOverHand, AListOutwaitsLongWalksToo) {
  expect_broken(is_list_granted(60, 1500));  // Its longest try is 8 s, and they are 12 s apart.
}

TEST_F(HandOverHand, AListStopsNobodyForLongBesideAWalkThatNeverEnds) {
  driver.call(a, exclusive(Key::of("JOB", 1)));
  driver.call(a, exclusive(patient(0, 1)));
  ASSERT_TRUE(waits(b, Lock{{patient(0), patient(1), patient(2)}}));
  Duration stop{};
  Duration longest{};
  for (int64_t step = 0; step < 1000; ++step) {
    referee(130ms);
    ASSERT_TRUE(granted_now(a, exclusive(patient(1 - step % 2, 1))));
    driver.call(a, undo(exclusive(patient(step % 2, 1))));
    // That changes how many locks it has, and is no letting go.
    const Lock log = exclusive(Key::of("LOG"));
    driver.call(a, step % 2 == 0 ? Command(log) : Command(undo(log)));
    stop = granted_now(c, exclusive(patient(2, 7))) ? 0ms : stop + 130ms;
    driver.call(c, UnlockAll{});
    longest = std::max(longest, stop);
  }
  EXPECT_GT(longest / 1ms, 0);
  EXPECT_LT(longest / 1ms, 700);
}

TEST_F(BusyNames, ItStopsNobodyWhileAnOlderLockIsInItsWay) {
  driver.call(a, exclusive(patient(1)));
  ASSERT_TRUE(waits(b, exclusive(patient())));
  for (int turn = 0; turn < 50; ++turn) {
    ASSERT_TRUE(granted_now(c, exclusive(patient(2))));
    referee(100ms);
    driver.call(c, UnlockAll{});
  }
}

TEST_F(BusyNames, AndOnlyOnceAndBrieflyForALaterOneThatIsNeverFreed) {
  driver.call(c, exclusive(patient(2)));
  ASSERT_TRUE(waits(b, exclusive(patient())));
  referee(960ms);  // An earlier one would be too old for a try to begin at all.
  driver.call(a, exclusive(patient(1)));
  int refused = 0;
  for (int turn = 0; turn < 500; ++turn) {
    driver.call(c, UnlockAll{});
    refused += granted_now(c, exclusive(patient(2))) ? 0 : 1;
    ASSERT_TRUE(granted_now(a, exclusive(patient(3)))) << "the wait is for this session's lock";
    referee(50ms);
  }
  EXPECT_GT(refused, 0);
  EXPECT_LT(refused * 50ms, 500ms);
}

TEST_F(Locking, AWarningStandsUntilItsHolderUnlocksOrCloses) {
  driver.call(a, exclusive(patient(1)));
  driver.pass(kSessionLease, {b, c});
  ASSERT_TRUE(driver.call(b, exclusive(patient(1))).flag);
  EXPECT_TRUE(driver.call(b, exclusive(patient(1, 1))).flag);
  driver.call(b, CloseSession{});
  EXPECT_FALSE(driver.call(c, exclusive(patient(1))).flag);
}

TEST_F(Locking, AJobNumberIsListedButIsNeverTheOldestLock) {
  driver.call(a, exclusive(Key::of(local_lock_name("%LarchJob"), 7)));
  driver.pass(2s);
  driver.call(b, exclusive(patient(1)));
  driver.pass(1s);
  EXPECT_EQ(driver.outcome().counts.oldest_lock, 1s);
  EXPECT_EQ(driver.machine().oldest_locks(5).size(), 1U);
  EXPECT_EQ(driver.machine().locks({}).locks.size(), 2U);
}

TEST(OldFormat, ItsWarningsAndHeirsAreHandedOver) {
  Driver driver({.freeing_per_entry = 1});
  driver.apply({{kAttachment, RaiseFormat{kFormat5}}});
  std::array all{driver.open(), driver.open(), driver.open(), driver.open()};
  auto& [dead, holder, heir, other] = all;
  Lock many;
  for (int64_t number = 0; number < 100; ++number) many.names.push_back(patient(number));
  driver.call(dead, many);
  driver.pass(kSessionLease, {holder, heir, other});
  ASSERT_TRUE(driver.call(holder, exclusive(patient(1))).flag);
  ASSERT_FALSE(driver.send(heir, within(1s, exclusive(patient(1)))));
  ASSERT_GT(driver.outcome().counts.freed_locks, 0U);
  driver.apply_entry({.inputs = {{{}, RaiseFormat{kFormat6}}}, .starts_term = true});
  driver.restart();
  driver.pass(2s);
  driver.call(holder, UnlockAll{});
  const Result grant = driver.receive(heir).value();
  EXPECT_TRUE(grant.ok() && !grant.flag);
  EXPECT_TRUE(driver.call(other, exclusive(patient(99))).flag);
  EXPECT_FALSE(driver.call(other, exclusive(patient(100))).flag);
}

TEST_F(Locking, AWaitTimesOutExactlyAndLetsThoseBehindItGo) {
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

TEST_F(Locking, WhicheverOfCancelAndGrantIsLoggedFirstStands) {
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

TEST_F(Locking, ARepeatOfAWaitKeepsItsPlaceAndTakesOverItsReply) {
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

TEST_F(Locking, OnlyTheNextHolderOfEachPartHearsThatTheLastOneExpired) {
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

TEST_F(Locking, AWarningThatNobodyHeardPassesToTheNextHolderOfThatPartAlone) {
  driver.call(a, exclusive(patient(1)));
  driver.pass(kSessionLease, {b, c});
  ASSERT_TRUE(driver.call(b, exclusive(patient())).flag);
  driver.restart();
  driver.call(b, RestoreWarning{{patient()}});
  driver.call(b, UnlockAll{});
  EXPECT_FALSE(driver.call(c, exclusive(patient(2))).flag);
  EXPECT_TRUE(driver.call(c, exclusive(patient(1))).flag);
  driver.restart();
  driver.call(c, UnlockAll{});
  EXPECT_FALSE(driver.call(b, exclusive(patient())).flag);
}

TEST_F(Locking, AWarningIsRestoredAfterLaterLockCallsOnlyOnNamesThatAreHeld) {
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

TEST_F(Locking, NoneIsGrantedOnAnExpiredLease) {
  const uint64_t fence = driver.call(a, exclusive(patient(1))).number;
  ASSERT_TRUE(waits(b, exclusive(patient(1, 2))));
  ASSERT_TRUE(waits(c, exclusive(patient(1, 2))));
  driver.pass(kSessionLease, {a, c});
  EXPECT_EQ(driver.receive(b).value().status, Status::expired);
  driver.call(a, undo(exclusive(patient(1))));
  EXPECT_GT(driver.receive(c).value().number, fence);
  EXPECT_EQ(driver.status(b, Set{patient(1, 2), "late"}), Status::expired);
}

TEST_F(Locking, NoneGoesToAWaiterThatExpiresTogetherWithTheHolder) {
  driver.call(a, exclusive(patient(1)));
  ASSERT_TRUE(waits(b, exclusive(patient(1))));
  ASSERT_TRUE(waits(c, exclusive(patient(1))));
  driver.pass(kSessionLease, {c});
  EXPECT_EQ(driver.receive(b).value().status, Status::expired);
  EXPECT_TRUE(driver.receive(c).value().flag);
}

TEST_F(Locking, ARetriedLockOrUnlockCountsOnce) {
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

TEST_F(Locking, TenThousandKeepTheirOwnerAndCountOnARebuiltReplica) {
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

TEST_F(Locking, ASessionThatLeaksThemMeetsAClearLimitAndCanBeFoundAndEnded) {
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

TEST_F(Locking, AHotOneGoesRoundItsWaitersInOrder) {
  driver.stop_checking();
  const Lock hot = exclusive(Key::of("ORDER", 0));
  driver.call(a, hot);
  std::vector<Client> clients;
  for (int64_t n = 0; n < 1000; ++n) {
    Client& client = clients.emplace_back(driver.open());
    driver.call(client, exclusive(patient(n)));
    ASSERT_TRUE(waits(client, hot));
  }
  EXPECT_TRUE(deadlocks(a, exclusive(patient(999))));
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
  driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
  Client client = driver.open();
  EXPECT_EQ(driver.status(client, Lock{{patient(1), patient(2), patient(3)}}), Status::limit);
  EXPECT_EQ(driver.status(client, Lock{{patient(1), patient(2)}}), Status::ok);
  EXPECT_EQ(driver.status(client, exclusive(patient(1))), Status::ok);
}

TEST(LockLimits, DeepNamesFillTheTableSoonerButASessionsAncestorsCountOnce) {
  Driver driver({.max_lock_nodes = 9});
  driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
  Client client = driver.open();
  for (int64_t last = 0; last < 3; ++last)
    ASSERT_EQ(driver.status(client, exclusive(patient(1, 1, last))), Status::ok);
  EXPECT_EQ(driver.status(client, exclusive(patient(2, 2, 2))), Status::limit);
}

TEST(LockLimits, LongNamesFillTheTableSoonerWhetherHeldOrWaitedFor) {
  Options options;
  options.max_lock_name_bytes = 2500;
  Driver driver(options);
  driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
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
