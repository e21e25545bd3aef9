#include "client_fixture.h"

namespace larch::client {
namespace {

const Result kWarningGrant{.number = 5, .flag = true};

class UnheardWarning : public ClientTest {
 protected:
  template <class Kind>
  void expect_next(uint64_t number) {
    const std::vector<wire::Request> requests = sent<wire::Request>();
    ASSERT_FALSE(requests.empty());
    EXPECT_EQ(requests[0].number.value, number);
    EXPECT_TRUE(std::holds_alternative<Kind>(requests[0].command));
  }
  void send_lock(SessionOptions options = {}) {
    start(std::move(options));
    session_->execute(Lock{{key_}, LockMode::exclusive, 1ms}, record());
    expect_next<Lock>(1);
  }
};

TEST_F(UnheardWarning, IsPassedOnIfACancelCrossedTheGrant) {
  send_lock();
  session_->cancel_lock();
  reply(1, kWarningGrant);
  expect_next<RestoreWarning>(2);
}

TEST_F(UnheardWarning, IsPassedOnIfTheCancelCameBetweenTheReplyAndItsDelivery) {
  send_lock();
  core_->on_message(now_, agent_, wire::Reply{.session = kSession, .number = {1}, .result = kWarningGrant});
  session_->cancel_lock();
  expect_next<RestoreWarning>(2);
}

TEST_F(UnheardWarning, IsPassedOnIfTheCancelCameJustAfter) {
  send_lock();
  reply(1, kWarningGrant);
  session_->cancel_lock();
  expect_next<RestoreWarning>(2);
}

TEST_F(UnheardWarning, IsPassedOnBeforeTheLockOfACallThatWasGivenUpIsReturned) {
  send_lock({.give_up_after = 1s});
  run(2s);
  ASSERT_EQ(statuses_, std::vector{Status::outcome_unknown});
  reply(1, kWarningGrant);
  const std::vector<wire::Request> requests = sent<wire::Request>();
  ASSERT_EQ(requests.size(), 2U);
  EXPECT_TRUE(std::holds_alternative<RestoreWarning>(requests[0].command));
  EXPECT_TRUE(std::holds_alternative<Unlock>(requests[1].command));
}

TEST_F(UnheardWarning, IsPassedOnBeforeASessionThatWasLetGoCloses) {
  send_lock();
  session_.reset();
  reply(1, kWarningGrant);
  expect_next<RestoreWarning>(2);
}

TEST_F(UnheardWarning, IsRepeatedByACoveredGrantWhetherOrNotItWasHeard) {
  send_lock();
  reply(1, kWarningGrant);
  Command inner = Lock{{key_.child(1)}};
  EXPECT_TRUE(session_->try_execute(inner, Deferral::no).value().flag);
}

TEST_F(UnheardWarning, IsNotMadeUpByACoveredGrant) {
  send_lock();
  reply(1);
  Command inner = Lock{{key_.child(1)}};
  EXPECT_FALSE(session_->try_execute(inner, Deferral::no).value().flag);
}

TEST_F(UnheardWarning, IsNotPassedOnOnceTheCallerHasGoneOn) {
  send_lock();
  reply(1, kWarningGrant);
  set();
  session_->cancel_lock();
  expect_next<Update>(2);
}

class Paused : public ClientTest {
 protected:
  Duration uncounted(Instant /*now*/) override { return std::exchange(pause_, {}); }
  Duration pause_{};
};

TEST_F(Paused, AShortPauseLeavesTheSessionLiveAndALongOnePutsItInDoubt) {
  start();
  pause_ = 2s;
  EXPECT_EQ(session_->state(), SessionState::live);
  pause_ = 8s;
  EXPECT_EQ(session_->state(), SessionState::in_doubt);
}

TEST_F(Paused, AStepOfTheWallClockDoesNotEndAnUntimedLockWait) {
  start({.give_up_after = 200ms});
  lock();
  run(2s);
  pause_ = 1min;
  run(100ms);
  EXPECT_TRUE(statuses_.empty());
  run(8s);
  EXPECT_THAT(statuses_, testing::ElementsAre(Status::outcome_unknown));
}

TEST_F(Paused, OnlyAPingFromAfterThePauseEndsTheDoubt) {
  start();
  run(1s);
  const wire::PingId before = sent<wire::Ping>().back().tag;
  pause_ = 1min;
  receive(wire::Pong{.tag = before});
  EXPECT_EQ(session_->state(), SessionState::in_doubt);
  receive(wire::Pong{.tag = sent<wire::Ping>().back().tag});
  EXPECT_EQ(session_->state(), SessionState::live);
}

}  // namespace
}  // namespace larch::client
