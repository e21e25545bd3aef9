#include <gmock/gmock.h>

#include "gateway/gnp/protocol.h"
#include "gateway/gnp/translator.h"
#include "unit/gateways/fake_cluster.h"
#include "unit/gateways/gnp_frames.h"

namespace larch::gnp {
namespace {

using frames::frame_of;
using frames::lock_list;
using gateway::Activity;
using testing::HasSubstr;

constexpr uint8_t kPlain = 0x00;
constexpr uint8_t kPlus = 0x40;
constexpr uint8_t kAllocate = 0x80;

std::string lock(uint8_t serial, const frames::Name& name, uint8_t flag = kPlus) {
  return lock_list(0x07, flag, serial, {name});
}
std::string unlock(const frames::Name& name, uint8_t flag = kPlus) {
  return lock_list(0x04, flag, 0, {name});
}

class GnpLocks : public testing::Test {
 protected:
  GnpLocks() {
    holder.exchange(frames::hello(1));
    waiter.exchange(frames::hello(2));
  }

  void start_waiting(uint8_t serial) {
    ASSERT_EQ(holder.exchange(lock(1, {"^a"})), granted);
    ASSERT_EQ(waiter.exchange(lock(serial, {"^a", "1"})), blocked);
    ASSERT_EQ(waiter.exchange(frame_of({0x09, kPlus})), "");
  }
  void release_holder() { ASSERT_EQ(holder.exchange(unlock({"^a"})), released); }

  const std::string refused = frame_of({0x0b});
  const std::string blocked = frame_of({0x0c});
  const std::string granted = frame_of({0x0d});
  const std::string released = frame_of({0x0e});
  gateway::FakeCluster cluster;
  gateway::FakePeer holder{cluster, make_translator};
  gateway::FakePeer waiter{cluster, make_translator};
};

TEST_F(GnpLocks, OnlyAZeroTimeoutIsRefused) {
  holder.exchange(lock(1, {"^a"}));
  EXPECT_EQ(waiter.exchange(lock_list(0x05, kPlus, 1, {{"^a"}})), refused);
  EXPECT_EQ(waiter.exchange(frame_of({0x03, kPlus, 1})), released);
  EXPECT_EQ(waiter.exchange(lock(2, {"^a"})), blocked);
}

TEST_F(GnpLocks, AWaitIsGrantedOnRelease) {
  start_waiting(7);
  release_holder();
  EXPECT_EQ(waiter.replies(), granted);
  EXPECT_TRUE(waiter.sessions[0]->locks.contains(Key::of("a", 1)));
}

TEST_F(GnpLocks, AnUrgentByteEndsTheWaitWithOneReply) {
  start_waiting(7);
  EXPECT_TRUE(waiter.translator->expects_urgent());
  waiter.translator->on_urgent(7);
  EXPECT_EQ(waiter.replies(), released);
  release_holder();
  EXPECT_EQ(waiter.replies(), "");
  EXPECT_EQ(cluster.locks_held(), 0);
}

TEST_F(GnpLocks, AGrantLoggedBeforeTheCancelIsUndoneAndNeverSent) {
  start_waiting(7);
  holder.translator->on_bytes(unlock({"^a"}));
  waiter.translator->on_urgent(7);
  EXPECT_EQ(waiter.replies(), released);
  EXPECT_EQ(cluster.locks_held(), 0);
}

TEST_F(GnpLocks, AGrantThatCrossedTheCancelIsUndoneAndTheRepliesAreKeptApart) {
  start_waiting(7);
  release_holder();
  ASSERT_EQ(waiter.replies(), granted);
  waiter.translator->on_urgent(7);
  EXPECT_EQ(waiter.replies(), "");
  EXPECT_EQ(cluster.locks_held(), 0);
  waiter.advance(25ms);
  EXPECT_EQ(waiter.replies(), released);
}

TEST_F(GnpLocks, TheReplyToACancelWaitsUntilTheGrantThatItCrossedHasBeenRead) {
  start_waiting(7);
  release_holder();
  ASSERT_EQ(waiter.replies(), granted);
  waiter.translator->on_urgent(7);
  for (const Activity doing : {Activity::busy, Activity::stopped, Activity::busy}) {
    waiter.doing = doing;
    waiter.advance(200ms);
    EXPECT_EQ(waiter.replies(), "");
  }
  waiter.doing = Activity::idle;
  waiter.advance(1ms);
  EXPECT_EQ(waiter.replies(), released);
}

TEST_F(GnpLocks, AnErrorThatCrossedAnUrgentCancelIsItsOnlyReply) {
  cluster.deadlocked = true;
  start_waiting(7);
  waiter.advance(10500ms);
  ASSERT_THAT(waiter.replies(), HasSubstr("%LARCH-E-DEADLOCK"));
  waiter.translator->on_urgent(7);
  waiter.advance(1s);
  EXPECT_EQ(waiter.replies(), "");
  EXPECT_EQ(waiter.exchange(frames::put(Key::of("a"), "x")), frame_of({0x1d}));
}

TEST_F(GnpLocks, AnOrdinaryCancelIsAnsweredEvenAfterAnError) {
  start_waiting(7);
  cluster.expire(*waiter.sessions[0]);
  ASSERT_THAT(waiter.replies(), HasSubstr("%LARCH-E-EXPIRED"));
  waiter.exchange(frame_of({0x03, kPlus, 7}));
  waiter.advance(25ms);
  EXPECT_THAT(waiter.replies(), HasSubstr("%LARCH-E-EXPIRED"));
}

TEST_F(GnpLocks, AProcessThatIsToldToWaitLateHasTimeToCancelAndHearsOfItsExpiryOnce) {
  holder.exchange(lock(1, {"^a"}));
  waiter.translator->on_bytes(lock(7, {"^a"}));
  waiter.advance(10500ms);
  ASSERT_EQ(waiter.replies(), blocked);
  cluster.expire(*waiter.sessions[0]);
  EXPECT_EQ(waiter.exchange(frame_of({0x09, kPlus})), "");
  waiter.translator->on_urgent(7);
  waiter.advance(1s);
  EXPECT_EQ(waiter.replies(), error_reply(expiry()));
}

TEST_F(GnpLocks, AWaitIsRefusedOnceAnotherRegionOfItsProcessHasExpired) {
  holder.exchange(lock(1, {"^a"}));
  ASSERT_EQ(waiter.exchange(lock(7, {"^a"})), blocked);
  release_holder();
  waiter.process().expired = true;
  EXPECT_EQ(waiter.exchange(frame_of({0x09, kPlus})), error_reply(expiry()));
  EXPECT_EQ(cluster.locks_held(), 0);
}

TEST_F(GnpLocks, NoWaitIsAnsweredWhileItsProcessIsBusyNorAsItSleepsNearAWholeSecond) {
  start_waiting(7);
  waiter.doing = Activity::busy;
  release_holder();
  waiter.advance(500ms);
  EXPECT_EQ(waiter.replies(), "");
  waiter.doing = Activity::idle;
  waiter.advance(490ms);
  EXPECT_EQ(waiter.replies(), "");
  waiter.advance(40ms);
  EXPECT_EQ(waiter.replies(), granted);
}

TEST_F(GnpLocks, AGrantHeldBackFromABusyProcessIsNotToldAfterItsLeaseHasEnded) {
  start_waiting(7);
  waiter.doing = Activity::busy;
  release_holder();
  cluster.expire(*waiter.sessions[0]);
  waiter.doing = Activity::idle;
  waiter.advance(1ms);
  EXPECT_EQ(waiter.replies(), error_reply(expiry()));
}

TEST_F(GnpLocks, AProcessThatNeverSeemsToSleepIsAnsweredInTheEnd) {
  start_waiting(7);
  waiter.doing = Activity::busy;
  release_holder();
  waiter.advance(5500ms);
  EXPECT_EQ(waiter.replies(), granted);
}

TEST_F(GnpLocks, NoWaitIsAnsweredJustAsAWholeSecondRunsOut) {
  start_waiting(7);
  waiter.advance(1990ms);
  release_holder();
  EXPECT_EQ(waiter.replies(), "");
  waiter.advance(40ms);
  EXPECT_EQ(waiter.replies(), granted);
}

TEST_F(GnpLocks, NoWaitIsAnsweredUntilAStoppedProcessHasHadTimeToCancel) {
  start_waiting(7);
  waiter.doing = Activity::stopped;
  release_holder();
  waiter.advance(100ms);
  waiter.doing = Activity::idle;
  waiter.advance(100ms);
  EXPECT_EQ(waiter.replies(), "");
  waiter.advance(100ms);
  EXPECT_EQ(waiter.replies(), granted);
}

TEST_F(GnpLocks, AGrantHeldBackIsNotToldAfterItsLeaseHasEnded) {
  start_waiting(7);
  waiter.doing = Activity::stopped;
  release_holder();
  cluster.expire(*waiter.sessions[0]);
  waiter.doing = Activity::idle;
  for (int look = 0; look < 2; ++look) waiter.advance(100ms);
  EXPECT_THAT(waiter.replies(), HasSubstr("%LARCH-E-EXPIRED"));
}

TEST_F(GnpLocks, AGrantHeldBackIsUndoneByTheTimeout) {
  start_waiting(7);
  waiter.advance(990ms);
  release_holder();
  waiter.translator->on_urgent(7);
  EXPECT_EQ(waiter.replies(), released);
  waiter.advance(1s);
  EXPECT_EQ(waiter.replies(), "");
  EXPECT_EQ(cluster.locks_held(), 0);
}

TEST_F(GnpLocks, UndoingRestoresTheEarlierCount) {
  holder.exchange(lock(1, {"^a"}));
  holder.exchange(lock_list(0x07, kPlus, 2, {{"^a"}, {"^b"}}));
  EXPECT_EQ(holder.exchange(frame_of({0x03, kPlus, 2})), released);
  EXPECT_EQ(cluster.locks_held(), 1);
  release_holder();
  EXPECT_EQ(cluster.locks_held(), 0);
}

TEST_F(GnpLocks, ACancelOfAnotherRequestUndoesNothing) {
  holder.exchange(lock(1, {"^a"}));
  EXPECT_EQ(holder.exchange(frame_of({0x03, kPlus, 2})), released);
  EXPECT_EQ(cluster.locks_held(), 1);
}

TEST_F(GnpLocks, SuspendUndoesOnceAndResumeTakesTheNamesAgain) {
  holder.exchange(lock(1, {"^a"}));
  holder.exchange(lock_list(0x07, kPlus, 2, {{"^a"}, {"^b"}}));
  EXPECT_EQ(holder.exchange(frame_of({0x0a, kPlus})), frame_of({0x0f}));
  EXPECT_EQ(cluster.locks_held(), 1);
  EXPECT_EQ(holder.exchange(frame_of({0x08, kPlus})), granted);
  EXPECT_EQ(cluster.locks_held(), 2);
  holder.exchange(frame_of({0x0a, kPlus}));
  EXPECT_EQ(holder.exchange(frame_of({0x03, kPlus, 2})), released);
  EXPECT_EQ(cluster.locks_held(), 1);
}

TEST_F(GnpLocks, ACancelThatOvertakesTheReplyToASuspendGetsTheOnlyReply) {
  holder.exchange(lock(7, {"^a"}));
  holder.translator->on_bytes(frame_of({0x0a, kPlus}));
  holder.translator->on_urgent(7);
  EXPECT_EQ(holder.replies(), released);
  EXPECT_EQ(cluster.locks_held(), 0);
  holder.advance(1s);
  EXPECT_EQ(holder.replies(), "");
}

TEST_F(GnpLocks, ACancelThatCrossesTheReplyToASuspendIsAnsweredApart) {
  holder.exchange(lock(7, {"^a"}));
  ASSERT_EQ(holder.exchange(frame_of({0x0a, kPlus})), frame_of({0x0f}));
  holder.translator->on_urgent(7);
  EXPECT_EQ(holder.replies(), "");
  holder.advance(25ms);
  EXPECT_EQ(holder.replies(), released);
}

TEST_F(GnpLocks, ASuspendUnlocksAtOnceButIsAnsweredOnlyWhileItsProcessSleepsClearOfAWholeSecond) {
  holder.exchange(lock(7, {"^a"}));
  holder.doing = Activity::busy;
  EXPECT_EQ(holder.exchange(frame_of({0x0a, kPlus})), "");
  EXPECT_EQ(cluster.locks_held(), 0);
  for (const Activity doing : {Activity::busy, Activity::stopped, Activity::idle}) {
    holder.doing = doing;
    holder.advance(330ms);
    EXPECT_EQ(holder.replies(), "");
  }
  holder.advance(40ms);
  EXPECT_EQ(holder.replies(), frame_of({0x0f}));
}

TEST_F(GnpLocks, AResumeThatFindsTheNameTakenWaitsForIt) {
  waiter.exchange(lock(1, {"^a"}));
  waiter.exchange(frame_of({0x0a, kPlus}));
  holder.exchange(lock(1, {"^a"}));
  EXPECT_EQ(waiter.exchange(frame_of({0x08, kPlus, 1})), "");
  release_holder();
  EXPECT_EQ(waiter.replies(), granted);
}

TEST_F(GnpLocks, ARefusalLetsTheOtherRegionsOfItsProcessAnswerFirst) {
  holder.exchange(lock(1, {"^a"}));
  const auto other_region = waiter.open_session({}, 0);
  EXPECT_EQ(waiter.exchange(lock_list(0x05, kPlus, 1, {{"^a"}})), "");
  waiter.advance(25ms);
  EXPECT_EQ(waiter.replies(), refused);
}

TEST_F(GnpLocks, CountsAndMarksHoldANameIndependently) {
  holder.exchange(lock(1, {"^a"}, kAllocate));
  holder.exchange(lock(2, {"^a"}, kAllocate));
  holder.exchange(lock(3, {"^a"}, kPlain));
  EXPECT_EQ(holder.exchange(frame_of({0x02, kPlain, 4})), released);
  EXPECT_EQ(cluster.locks_held(), 1);
  holder.exchange(lock(5, {"^a"}));
  holder.exchange(unlock({"^a"}, kAllocate));
  EXPECT_EQ(cluster.locks_held(), 1);
  release_holder();
  EXPECT_EQ(cluster.locks_held(), 0);
}

TEST_F(GnpLocks, ANestedLockAsksTheClusterOnlyWhenTheLeaseIsInDoubt) {
  holder.exchange(lock(1, {"^a"}));
  EXPECT_EQ(holder.exchange(lock(2, {"^a"})), granted);
  EXPECT_EQ(cluster.calls_answered, 1);
  holder.sessions[0]->state = SessionState::in_doubt;
  holder.translator->on_bytes(lock(3, {"^a"}));
  EXPECT_EQ(holder.sent, "");
  cluster.expire(*holder.sessions[0]);
  EXPECT_THAT(holder.replies(), HasSubstr("%LARCH-E-EXPIRED"));
}

TEST_F(GnpLocks, TheShortReleaseOfEverythingGetsNoReply) {
  holder.exchange(lock(1, {"^a"}));
  EXPECT_EQ(holder.exchange(frame_of({0x02, kPlain})), "");
  EXPECT_EQ(cluster.locks_held(), 0);
}

TEST_F(GnpLocks, AListInPartsIsTakenWholeOrNotAtAll) {
  holder.exchange(lock(1, {"^a"}));
  EXPECT_EQ(waiter.exchange(lock_list(0x06, kPlus, 1, {{"^b"}, {"local", ""}}) + lock(1, {"^a"})), blocked);
  EXPECT_EQ(cluster.locks_held(), 1);
  waiter.exchange(frame_of({0x09, kPlus}));
  release_holder();
  EXPECT_EQ(waiter.replies(), granted);
  EXPECT_EQ(cluster.locks_held(), 3);
}

TEST_F(GnpLocks, MoreNamesThanOneUnlockTakesAreAllReleased) {
  for (size_t i = 0; i < kMaxLockNames + 5; ++i) holder.exchange(lock(1, {"^a", std::to_string(i)}));
  EXPECT_EQ(holder.exchange(frame_of({0x02, kPlain, 2})), released);
  EXPECT_EQ(cluster.locks_held(), 0);
}

TEST_F(GnpLocks, ADeadlockIsAnErrorOnlyOnceOrdinaryTimeoutsHavePassed) {
  cluster.deadlocked = true;
  start_waiting(7);
  for (int i = 0; i < 99; ++i) {
    waiter.advance(100ms);
    ASSERT_EQ(waiter.replies(), "");
  }
  waiter.advance(200ms);
  EXPECT_THAT(waiter.replies(), HasSubstr("%LARCH-E-DEADLOCK"));
}

TEST_F(GnpLocks, AGoodbyeFreesLocksButABareCloseLeavesThemToTheLease) {
  holder.exchange(lock(1, {"^a"}));
  waiter.exchange(lock(1, {"^b"}));
  holder.exchange(frame_of({0x23}));
  EXPECT_TRUE(holder.closed);
  holder.translator.reset();
  waiter.translator.reset();
  EXPECT_EQ(holder.sessions[0]->state, SessionState::closed);
  EXPECT_TRUE(waiter.sessions[0]->abandoned);
  EXPECT_EQ(cluster.locks_held(), 1);
}

TEST_F(GnpLocks, AProcessThatClosesAConnectionIsRefusedOnlyIfItHeldLocksThere) {
  start_waiting(7);
  holder.exchange(frame_of({0x23}));
  waiter.translator.reset();
  holder.translator.reset();
  EXPECT_TRUE(holder.process().expired);
  EXPECT_FALSE(waiter.process().expired);
}

TEST_F(GnpLocks, AProcessThatClosesAConnectionWhoseLeaseMayHaveEndedIsRefused) {
  holder.sessions[0]->state = SessionState::in_doubt;
  holder.translator.reset();
  EXPECT_TRUE(holder.process().expired);
}

TEST_F(GnpLocks, AProcessThatClosesJustBeforeItsExpiryIsReportedIsRefused) {
  holder.sessions[0]->state = SessionState::expired;
  holder.translator.reset();
  EXPECT_TRUE(holder.process().expired);
}

TEST_F(GnpLocks, AProcessThatDropsItsLocksAfterLosingAnotherConnectionIsRefused) {
  holder.exchange(lock(1, {"^a"}));
  for (gateway::FakePeer* peer : {&holder, &waiter}) peer->exchange(frame_of({0x02, kPlain}));
  EXPECT_THAT(holder.exchange(frames::put(Key::of("a"), "x")), HasSubstr("%LARCH-E-EXPIRED"));
  EXPECT_EQ(waiter.exchange(frames::put(Key::of("a"), "x")), frame_of({0x1d}));
}

TEST_F(GnpLocks, AWriteWaitsToLearnWhetherAnotherRegionHasKeptItsLocks) {
  const auto other_region = holder.open_session({}, 0);
  const auto write_in_doubt = [&](const char* name, SessionState outcome) {
    holder.sessions[1]->state = SessionState::in_doubt;
    EXPECT_EQ(holder.exchange(frames::put(Key::of(name), "x")), "");
    holder.sessions[1]->state = outcome;
    holder.advance(1s);
    return holder.replies();
  };
  EXPECT_EQ(write_in_doubt("a", SessionState::live), frame_of({0x1d}));
  EXPECT_THAT(write_in_doubt("b", SessionState::expired), HasSubstr("%LARCH-E-EXPIRED"));
  EXPECT_EQ(cluster.tree.size(), 1);
}

TEST_F(GnpLocks, AfterExpiryEveryRequestFailsAndTheConnectionStaysOpen) {
  holder.exchange(lock(1, {"^a"}));
  cluster.expire(*holder.sessions[0]);
  for (const std::string& request :
       {lock(2, {"^a"}), unlock({"^b"}), frames::get(Key::of("a")), frames::put(Key::of("a"), "x")}) {
    EXPECT_THAT(holder.exchange(request), HasSubstr("%LARCH-E-EXPIRED"));
  }
  EXPECT_EQ(holder.exchange(frame_of({0x02, kPlain})), "");
  EXPECT_FALSE(holder.closed);
  EXPECT_TRUE(cluster.tree.empty());
}

}  // namespace
}  // namespace larch::gnp
