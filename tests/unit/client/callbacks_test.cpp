// Callbacks that run inside the client's turn, where they may take time, make calls, or let go of the
// session.
#include "client/transaction/block.h"
#include "unit/client/client_fixture.h"

namespace larch::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Callbacks : public ClientTest {
 protected:
  Callback after(Duration slow_work, std::function<void()> then) {
    return [this, slow_work, then = std::move(then)](const Result& /*result*/) {
      now_ += slow_work;
      then();
    };
  }
};

TEST_F(Callbacks, NoLockIsCoveredOnceASlowCallbackHasOutlastedTheLease) {
  start();
  session_->execute(Lock{{key_}}, after(12s, [this] { lock(); }));
  run();
  reply(1);
  EXPECT_THAT(statuses_, IsEmpty());
  reply(2, {Status::expired});
  EXPECT_THAT(statuses_, ElementsAre(Status::expired));
}

TEST_F(Callbacks, AnotherSessionsSlowCallbackCountsAgainstTheLeaseToo) {
  std::vector<SessionState> states;
  start({.on_state = [&](SessionState state) { states.push_back(state); }});
  session_->execute(Lock{{key_}}, nullptr);
  run();
  reply(1);
  const auto other = core_->open();
  other->execute(Batch{}, after(12s, [] {}));  // Refused with no message.
  lock();
  run();
  EXPECT_THAT(statuses_, IsEmpty());
  EXPECT_EQ(states.back(), SessionState::in_doubt);
}

class ShortCallbacks : public Callbacks {
 protected:
  static constexpr int kCalls = 100;

  // Together they outlast a lease.
  Callback short_work() {
    return after(200ms, [this] { ++called_; });
  }
  void expect_pings_between_them() {
    transport_.take<wire::Ping>(agent_);
    Instant pinged = now_;
    for (int turn = 0; turn < 2 * kCalls && called_ < kCalls; ++turn) {
      core_->poll(now_);
      ASSERT_LT(now_ - pinged, 2s);
      for (const wire::Ping& ping : transport_.take<wire::Ping>(agent_)) {
        pinged = now_;
        core_->on_message(now_, agent_, wire::Pong{.tag = ping.tag});
      }
    }
    EXPECT_EQ(called_, kCalls);
  }

  int called_ = 0;
};

TEST_F(ShortCallbacks, OfOneSessionLetPingsOut) {
  start();
  for (int i = 0; i < kCalls; ++i) session_->execute(Batch{}, short_work());  // Refused with no message.
  expect_pings_between_them();
}

TEST_F(ShortCallbacks, OfManySessionsLetPingsOut) {
  start();
  std::vector<std::unique_ptr<SessionHandle>> others(kCalls);
  for (auto& other : others) {
    other = core_->open();
    other->execute(Batch{}, short_work());
  }
  expect_pings_between_them();
}

TEST_F(ShortCallbacks, OfCallsThatAreGivenUpLetPingsOut) {
  start({.give_up_after = 500ms});
  for (int i = 0; i < kCalls; ++i) session_->read(Get{key_}, short_work());
  run();
  now_ += 500ms;
  expect_pings_between_them();
}

TEST_F(ShortCallbacks, OfAnAbandonedSessionLetPingsOut) {
  start();
  const auto other = core_->open();
  for (int i = 0; i < kCalls; ++i) other->read(Get{key_}, short_work());
  other->abandon_with_callbacks();
  expect_pings_between_them();
}

// As when large messages are ahead of each ping or its answer, and a turn moves only a part of them.
TEST_F(ShortCallbacks, LeaveTheLinkTurnsForPingsThatNeedMany) {
  constexpr int kTurnsForAPing = 100;
  start({}, {"a", "b"});
  const wire::ConnectionId first = agent_;
  for (int i = 0; i < 10; ++i) session_->execute(Batch{}, after(3s, [this] { ++called_; }));
  std::deque<std::pair<int, wire::PingId>> under_way;
  for (int turn = 0; called_ < 10; ++turn, now_ += 1ms) {
    core_->poll(now_);
    for (const auto& ping : transport_.take<wire::Ping>(first))
      under_way.emplace_back(turn + kTurnsForAPing, ping.tag);
    for (; !under_way.empty() && under_way.front().first <= turn; under_way.pop_front())
      core_->on_message(now_, first, wire::Pong{.tag = under_way.front().second});
    ASSERT_EQ(session_->state(), SessionState::live);
    ASSERT_FALSE(transport_.dialled.contains("b"));
  }
}

TEST_F(ShortCallbacks, GoOnWhileNoPingIsAnswered) {
  start();
  for (int i = 0; i < kCalls; ++i) session_->execute(Batch{}, short_work());
  const Instant began = now_;
  for (Instant pinged = now_; called_ < kCalls && now_ < began + 2 * kCalls * 200ms; now_ += 10ms) {
    core_->poll(now_);
    if (!transport_.take<wire::Ping>(agent_).empty()) pinged = now_;
    ASSERT_LT(now_ - pinged, 2s);
  }
  EXPECT_EQ(called_, kCalls);
}

TEST_F(ShortCallbacks, OfManySessionsDelayNoDoubt) {
  Instant doubted = kNever;
  const Instant lease_ends = now_ + kSessionLease;
  start({.on_state = [&](SessionState state) {
    if (state == SessionState::in_doubt) doubted = now_;
  }});
  std::vector<std::unique_ptr<SessionHandle>> others(1000);
  for (auto& other : others) {
    other = core_->open();
    for (int i = 0; i < 5; ++i) other->execute(Batch{}, after(15ms, [] {}));
  }
  run(kSessionLease);
  EXPECT_LT(doubted, lease_ends);
}

TEST_F(Callbacks, DoubtIsReportedBeforeAGrantThatWaitedBehindASlowCallback) {
  SessionState told = SessionState::opening;
  std::vector<SessionState> told_at_grant;
  start({.on_state = [&](SessionState state) { told = state; }});
  session_->execute(Set{key_, ""}, after(13s, [] {}));
  session_->execute(Lock{{key_}}, [&](const Result& /*result*/) { told_at_grant.push_back(told); });
  run();
  core_->on_message(now_, agent_, wire::Reply{.session = kSession, .number = {1}});
  reply(2);
  EXPECT_THAT(told_at_grant, ElementsAre(SessionState::in_doubt));
}

TEST_F(Callbacks, ATimeFromBeforeAWaitForTheMutexJudgesNoLease) {
  start();
  session_->execute(Lock{{key_}}, nullptr);
  run();
  reply(1);
  get();
  const wire::Reads reads = sent<wire::Reads>().at(0);
  lock();
  const Instant stale = std::exchange(now_, now_ + 12s);
  core_->on_message(stale, agent_,
                    wire::Answers{.session = kSession, .tag = reads.tag, .cached = true, .results = {{}}});
  core_->poll(stale);
  EXPECT_THAT(statuses_, IsEmpty());
  EXPECT_FALSE(sent<wire::Reads>().at(0).allow_cached);
}

TEST_F(Callbacks, ACallMadeAfterSlowWorkHasItsWholeTimeout) {
  start({.give_up_after = 3s});
  session_->execute(Set{key_, ""}, after(4s, [this] { set(); }));
  run();
  reply(1);
  run(2900ms);
  EXPECT_THAT(statuses_, IsEmpty());
  run(200ms);
  EXPECT_THAT(statuses_, ElementsAre(Status::outcome_unknown));
}

TEST_F(Callbacks, AtAGiveUpALockAbortsWhatIsMadeBeforeItsCallback) {
  start({.give_up_after = 1s});
  session_->read(Get{key_}, after({}, [this] { set(); }));
  session_->execute(Lock{{key_}}, after({}, [this] { set(); }));
  run(1s);
  EXPECT_THAT(statuses_, ElementsAre(Status::aborted));
  EXPECT_THAT(numbers_sent(), ElementsAre(1));
}

class LettingGo : public ClientTest {
 protected:
  void commit_with_a_read_unanswered() {
    const auto block = std::make_shared<Block>(*session_);
    block->read(Get{key_}, record());
    block->execute(Set{key_, ""}, nullptr);
    block->take(BlockStep::commit, record());
  }
  template <class Kind>
  void expect_next(uint64_t number) {
    const auto requests = sent<wire::Request>();
    ASSERT_EQ(requests.size(), 1U);
    EXPECT_TRUE(std::holds_alternative<Kind>(requests[0].command));
    reply(number);
  }
};

TEST_F(LettingGo, ACommitKeepsItsPlaceAndCallsNobodyBack) {
  start();
  commit_with_a_read_unanswered();
  set();
  session_.reset();
  answer(sent<wire::Reads>().at(0), {{}});
  const auto requests = sent<wire::Request>();
  ASSERT_EQ(requests.size(), 2U);
  EXPECT_FALSE(std::get<Commit>(requests[0].command).reads.empty());
  reply(1);
  reply(2);
  expect_next<CloseSession>(3);
  EXPECT_THAT(statuses_, IsEmpty());
  EXPECT_FALSE(core_->has_sessions());
}

TEST_F(LettingGo, ACommitIsCarriedOutThoughTheSessionHasYetToOpen) {
  start();
  session_->abandon();
  session_ = core_->open();
  commit_with_a_read_unanswered();
  session_.reset();
  receive(wire::Opened{.nonce = sent<wire::Open>().at(0).nonce, .session = kSession});
  answer(sent<wire::Reads>().at(0), {{}});
  expect_next<Commit>(1);
}

TEST_F(LettingGo, EveryLockCallWithNoWriteBehindItIsCancelled) {
  start();
  lock();
  session_->execute(Lock{{Key::of("B")}}, record());
  get();
  session_->execute(Lock{{Key::of("C")}}, record());
  session_->execute(UnlockAll{}, record());
  EXPECT_THAT(numbers_sent(), ElementsAre(1));
  session_.reset();
  EXPECT_EQ(sent<wire::Cancel>().size(), 1U);
  reply(1, {Status::cancelled});
  expect_next<CloseSession>(2);
}

TEST_F(LettingGo, ALockCallWithACommitBehindItGoesOnWaiting) {
  start();
  lock();
  commit_with_a_read_unanswered();
  EXPECT_THAT(numbers_sent(), ElementsAre(1));
  session_.reset();
  EXPECT_THAT(sent<wire::Cancel>(), IsEmpty());
  reply(1);
  answer(sent<wire::Reads>().at(0), {{}});
  expect_next<Commit>(2);
}

}  // namespace
}  // namespace larch::client
