#include "driver.h"

namespace larch::state {
namespace {

class Heirs : public testing::Test {
 protected:
  Heirs() { driver.call(holder, exclusive(name)); }

  void raise_format() { driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}}); }
  void wait(Client& client, const Lock& lock) { ASSERT_FALSE(driver.send(client, lock)); }
  // According to the last entry.
  std::vector<SessionId> heirs() const {
    std::vector<SessionId> all;
    for (const Succession& succession : driver.outcome().successions) {
      for (const Heir& each : succession.heirs) all.push_back(each.session);
    }
    return all;
  }

  const Key name = Key::of("P", 1);
  Driver driver;
  Client holder = driver.open();
  Client heir = driver.open();
  Client other = driver.open();
};

TEST_F(Heirs, InFormatOneThereAreNoneAndANewTermChangesNothing) {
  wait(heir, within(1s, exclusive(name)));
  EXPECT_TRUE(heirs().empty());
  driver.begin_term();
  driver.pass(1s);
  EXPECT_EQ(driver.receive(heir).value().status, Status::lock_timeout);
  EXPECT_EQ(driver.call(other, exclusive(Key::of("Q"))).number, 2U);
}

TEST_F(Heirs, TheFormatIsStoredAndNeverFalls) {
  raise_format();
  driver.restart();
  EXPECT_EQ(driver.apply({{kAttachment, RaiseFormat{1}}}).format, kNewestFormat);
}

TEST_F(Heirs, TheFirstWaiterIsOneUntilTheEarliestOfThreeDeadlines) {
  raise_format();
  wait(heir, within(3s, exclusive(name)));
  wait(other, exclusive(name));
  ASSERT_EQ(heirs(), std::vector{heir.id()});
  const Succession& succession = driver.outcome().successions.front();
  EXPECT_EQ(succession.next_request, holder.answered + 1);
  EXPECT_TRUE(succession.holds_nothing_else);
  EXPECT_EQ(succession.heirs.front().time_left, 3s);

  driver.pass(3s, {other});
  ASSERT_EQ(heirs(), std::vector{other.id()});
  EXPECT_EQ(driver.outcome().successions.front().heirs.front().time_left, kSessionLease - 3s);
}

TEST_F(Heirs, ThereAreNoneWhileAWarningStands) {
  raise_format();
  driver.pass(kSessionLease, {heir, other});
  ASSERT_TRUE(driver.call(other, exclusive(name)).flag);
  wait(heir, exclusive(name));
  EXPECT_TRUE(heirs().empty());
}

TEST_F(Heirs, NoneWaitsForMoreThanThatOneCount) {
  raise_format();
  wait(heir, exclusive(name));
  for (const Lock& more : {exclusive(name), shared(name), exclusive(name.child(1)), shared(name.parent())}) {
    ASSERT_TRUE(driver.call(holder, more).ok());
    EXPECT_TRUE(heirs().empty());
    driver.call(holder, undo(more));
    EXPECT_EQ(heirs(), std::vector{heir.id()});
  }
}

TEST_F(Heirs, NoneIsBehindAnotherWaiterOrIsSharedOrAList) {
  raise_format();
  for (const Lock& first :
       {shared(name), exclusive(name.parent()), exclusive(name.child(1)), Lock{{name, Key::of("Q")}}}) {
    wait(other, within(250ms, first));
    EXPECT_TRUE(heirs().empty());
    wait(heir, within(500ms, exclusive(name)));
    EXPECT_TRUE(heirs().empty());
    driver.pass(500ms);
    ASSERT_TRUE(driver.receive(other) && driver.receive(heir));
  }
}

TEST_F(Heirs, AHandoverGrantsItsNumberAndARepeatedOneStillUsesIt) {
  raise_format();
  wait(heir, exclusive(name));
  const wire::Request unlock = holder.request(Unlock{{name}});
  driver.apply({{kAttachment, Fenced{unlock, Fence{50}}}});
  EXPECT_EQ(driver.receive(heir).value().number, 50U);
  driver.apply({{kAttachment, Fenced{unlock, Fence{70}}}});
  EXPECT_EQ(driver.call(other, exclusive(Key::of("Q"))).number, 71U);
}

TEST_F(Heirs, ANewTermSkipsNumbersAndStopsOnlyTheHeirsTimeoutEvenAcrossARestart) {
  raise_format();
  wait(heir, within(1s, exclusive(name)));
  wait(other, within(1s, exclusive(name)));
  driver.begin_term();
  driver.begin_term();
  driver.restart();
  driver.pass(2s);
  EXPECT_EQ(driver.receive(other).value().status, Status::lock_timeout);
  EXPECT_FALSE(driver.receive(heir));
  driver.call(holder, UnlockAll{});
  EXPECT_GT(driver.receive(heir).value().number, 2 * kFencesSkippedEachTerm);
}

TEST_F(Heirs, OneThatAsksAgainTimesOutAfterAll) {
  raise_format();
  const Lock lock = within(1s, exclusive(name));
  wait(heir, lock);
  driver.begin_term();
  driver.pass(2s);
  EXPECT_EQ(driver.status(heir, lock), Status::retry);  // To the earlier copy.
  driver.apply({});
  EXPECT_EQ(driver.receive(heir).value().status, Status::lock_timeout);
}

TEST_F(Heirs, AnEarlierListDoesNotPassOneWhenTheirHolderExpires) {
  raise_format();
  driver.call(holder, exclusive(Key::of("A")));
  wait(other, Lock{{Key::of("A"), name}});
  wait(heir, exclusive(name));
  ASSERT_EQ(heirs(), std::vector{heir.id()});
  driver.pass(kSessionLease, {heir, other});
  EXPECT_TRUE(driver.receive(heir).value().ok());
}

TEST_F(Heirs, TheHoldersUnlockDoesNotClearTheWarningOfOneThatExpiredInDoubt) {
  raise_format();
  driver.pass(kSessionLease, {heir, other});
  Client last = driver.open();
  ASSERT_TRUE(driver.call(other, exclusive(name)).flag);
  wait(heir, exclusive(name));
  driver.begin_term();
  driver.pass(kSessionLease, {other, last});
  driver.call(other, UnlockAll{});
  EXPECT_TRUE(driver.call(last, exclusive(name)).flag);
}

TEST_F(Heirs, OneThatExpiresInDoubtCountsAsAnExpiredHolder) {
  raise_format();
  wait(heir, exclusive(name));
  wait(other, exclusive(name));
  driver.begin_term();
  driver.pass(kSessionLease, {holder, other});
  EXPECT_TRUE(heirs().empty());  // An early grant couldn't say so.
  driver.call(holder, UnlockAll{});
  EXPECT_TRUE(driver.receive(other).value().flag);
}

}  // namespace
}  // namespace larch::state
