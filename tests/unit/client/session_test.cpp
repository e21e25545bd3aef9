#include "unit/client/client_fixture.h"

namespace larch::client {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

using SessionOrder = ClientTest;
using SessionRetries = ClientTest;
using SessionLease = ClientTest;
using GivingUp = ClientTest;

TEST_F(ClientTest, ACommitKeepsTheMarkOfTheRightsThatItReadUnder) {
  const RightsMark mark = mark_of(Rights::of("write ^A"));
  start();
  receive(wire::Limited{"write ^A,^B"});
  session_->execute(Commit{.updates = {Set{key_}}, .rights = {mark}}, record());
  EXPECT_EQ(std::get<Commit>(sent<wire::Request>().at(0).command).rights.value, mark);
}

TEST_F(SessionOrder, ReadsAndWritesAreNeverInFlightTogether) {
  start();
  set();
  get();
  get();
  set();
  EXPECT_THAT(numbers_sent(), ElementsAre(1));
  EXPECT_THAT(sent<wire::Reads>(), IsEmpty());
  reply(1);
  const wire::Reads both = sent<wire::Reads>().at(0);
  EXPECT_THAT(both.reads, SizeIs(2));
  answer(both, {{}});
  const wire::Reads rest = sent<wire::Reads>().at(0);
  EXPECT_THAT(rest.reads, SizeIs(1));
  EXPECT_THAT(numbers_sent(), IsEmpty());
  answer(rest, {{}});
  EXPECT_EQ(sent<wire::Request>().at(0).confirmed, RequestNumber{1});
}

TEST_F(SessionOrder, RepliesReachTheCallerInTheOrderOfTheCalls) {
  start();
  set();
  set();
  run();
  reply(2, {.number = 2});
  EXPECT_THAT(results_, IsEmpty());
  reply(1, {.number = 1});
  reply(1, {.number = 1});
  EXPECT_THAT(results_, ElementsAre(Result{.number = 1}, Result{.number = 2}));
}

TEST_F(SessionOrder, NoMoreThanAWindowIsUnanswered) {
  start();
  for (size_t i = 0; i <= wire::kRequestWindow; ++i) set();
  EXPECT_THAT(numbers_sent(), SizeIs(wire::kRequestWindow));
  reply(1);
  EXPECT_THAT(numbers_sent(), ElementsAre(wire::kRequestWindow + 1));
}

TEST_F(SessionOrder, ABadCallFailsInItsTurnAndUsesNoNumber) {
  start();
  set();
  session_->execute(Set{Key::of("not a name"), ""}, record());
  set();
  run();
  reply(1);
  EXPECT_THAT(statuses_, ElementsAre(Status::ok, Status::invalid));
  EXPECT_THAT(numbers_sent(), ElementsAre(1, 2));
}

TEST_F(SessionOrder, CallsBehindAFailedLockAreNeverSent) {
  start();
  lock();
  set();
  get();
  run();
  reply(1, {Status::lock_timeout});
  EXPECT_THAT(statuses_, ElementsAre(Status::lock_timeout, Status::aborted, Status::aborted));
  EXPECT_THAT(numbers_sent(), ElementsAre(1));
}

TEST_F(SessionOrder, LettingGoClosesAfterTheCallsAlreadyMade) {
  start();
  set();
  session_.reset();
  EXPECT_THAT(numbers_sent(), ElementsAre(1));
  reply(1);
  EXPECT_TRUE(std::holds_alternative<CloseSession>(sent<wire::Request>().at(0).command));
  reply(2);
  EXPECT_FALSE(core_->has_sessions());
  EXPECT_THAT(results_, IsEmpty());
}

TEST_F(SessionRetries, RefusedRequestsAreSentAgainOnceEachAfterAPause) {
  start();
  set();
  set();
  set();
  EXPECT_THAT(numbers_sent(), ElementsAre(1, 2, 3));
  reply(2, {Status::retry});
  reply(3, {Status::retry});
  EXPECT_THAT(numbers_sent(), IsEmpty());
  run(1s);
  EXPECT_THAT(numbers_sent(), ElementsAre(2, 3));
}

TEST_F(SessionRetries, ARefusedPipelineRestartsNarrowAndWidensWithSuccess) {
  start();
  for (size_t i = 0; i < wire::kRequestWindow; ++i) set();
  for (const uint64_t number : numbers_sent()) reply(number, {Status::retry});
  run(1s);
  EXPECT_THAT(numbers_sent(), ElementsAre(1));
  reply(1);
  EXPECT_THAT(numbers_sent(), ElementsAre(2, 3));

  for (uint64_t number = 2; number <= wire::kRequestWindow; ++number) reply(number);
  for (uint64_t lone = 1; lone <= 3; ++lone) {
    set();
    run();
    reply(wire::kRequestWindow + lone);
  }
  transport_.sent.clear();
  for (size_t i = 0; i < wire::kRequestWindow; ++i) set();
  EXPECT_THAT(numbers_sent(), SizeIs(wire::kRequestWindow));
}

TEST_F(SessionRetries, AResendIsEchoedBeforeTheRequestAndItsCancel) {
  start();
  lock();
  run();
  session_->cancel_lock();
  run();
  transport_.sent.clear();
  receive(wire::Resend{});
  const std::vector<wire::Message>& messages = transport_.sent[agent_];
  ASSERT_THAT(messages, SizeIs(4));
  EXPECT_TRUE(std::holds_alternative<wire::Resend>(messages[0]));
  EXPECT_TRUE(std::holds_alternative<wire::Ping>(messages[1]));
  EXPECT_TRUE(std::holds_alternative<wire::Request>(messages[2]));
  EXPECT_TRUE(std::holds_alternative<wire::Cancel>(messages[3]));
}

TEST_F(SessionRetries, AFrozenAgentIsLeftForAnother) {
  start({}, {"a", "b"});
  set();
  run(3100ms);
  EXPECT_TRUE(transport_.closed.contains(agent_));
  connect("b");
  EXPECT_THAT(numbers_sent(), ElementsAre(1));
  EXPECT_THAT(sent<wire::Open>(), IsEmpty());
}

TEST_F(SessionRetries, CallsWaitWhileTheConnectionIsClogged) {
  start();
  transport_.clogged[agent_] = 2 << 20;
  set();
  run(1s);
  EXPECT_THAT(numbers_sent(), IsEmpty());
  EXPECT_THAT(sent<wire::Ping>(), SizeIs(1));
  transport_.clogged.clear();
  EXPECT_THAT(numbers_sent(), ElementsAre(1));
}

TEST_F(SessionLease, CountsFromTheSendingOfTheLastConfirmedPing) {
  std::vector<SessionState> states;
  start({.on_state = [&](SessionState state) { states.push_back(state); }});
  std::vector<wire::Ping> first;
  while ((first = sent<wire::Ping>()).empty()) run(1ms);
  run(4s);
  receive(wire::Pong{.tag = first.at(0).tag});
  run(5s);
  EXPECT_EQ(session_->state(), SessionState::live);
  run(700ms);
  EXPECT_EQ(session_->state(), SessionState::in_doubt);
  receive(wire::Pong{.tag = sent<wire::Ping>().back().tag});
  EXPECT_THAT(states, ElementsAre(SessionState::live, SessionState::in_doubt, SessionState::live));
}

TEST_F(SessionLease, IsRenewedAtInstantsThatAllOfAMachinesClientsShare) {
  now_ += 7ms;
  start();
  for (int pings = 0; pings < 3;) {
    run(1ms);
    if (sent<wire::Ping>().empty()) continue;
    EXPECT_EQ(now_.time_since_epoch() % 50ms, 0ms);
    ++pings;
  }
}

// As when a new leader has more of its log to apply than a lease lasts.
TEST_F(SessionLease, IsRenewedWhileItsOpenIsUnanswered) {
  start();
  const auto second = core_->open({});
  const wire::Open first = sent<wire::Open>().at(0);
  for (int round = 0; round < 4; ++round) {
    run(kSessionLease / 2);
    const wire::Open repeat = sent<wire::Open>().at(0);
    EXPECT_EQ(repeat.nonce, first.nonce);
    EXPECT_EQ(repeat.secret, first.secret);
  }
  receive(wire::Opened{.nonce = first.nonce, .session = {8}});
  run(kSessionLease);
  EXPECT_THAT(sent<wire::Open>(), IsEmpty());
}

TEST_F(SessionLease, CountsFromTheOldestOpenThatMayHaveBeenAnswered) {
  start();
  const auto second = core_->open({});
  const uint64_t nonce = sent<wire::Open>().at(0).nonce;
  run(kSessionLease);
  receive(wire::Opened{.nonce = nonce, .status = Status::retry});  // To the latest repeat.
  run(1s);
  receive(wire::Opened{.nonce = nonce, .session = {8}});
  EXPECT_EQ(second->state(), SessionState::in_doubt);
  run(1s);
  receive(wire::Pong{.tag = sent<wire::Ping>().back().tag});
  EXPECT_EQ(second->state(), SessionState::live);
}

TEST_F(SessionLease, OneThatRanOutBeforeItsOpeningWasHeardIsReplaced) {
  start();
  const auto late = core_->open({});
  const wire::Open first = sent<wire::Open>().at(0);
  receive(wire::Opened{.nonce = first.nonce, .status = Status::expired, .session = {8}});
  const wire::Open second = sent<wire::Open>().at(0);
  EXPECT_NE(second.nonce, first.nonce);
  receive(wire::Opened{.nonce = first.nonce, .session = {8}});
  receive(wire::Opened{.nonce = second.nonce, .session = {9}});
  EXPECT_EQ(late->state(), SessionState::live);
  EXPECT_EQ(late->id(), SessionId{9});
}

TEST_F(SessionLease, ARefusedRenewalExtendsNothing) {
  start();
  run(9s);
  receive(wire::Pong{.tag = sent<wire::Ping>().back().tag, .ending = {kSession}});
  run(1s);
  EXPECT_EQ(session_->state(), SessionState::in_doubt);
}

TEST_F(SessionLease, IsNotRenewedForAProgramThatIsNotAlive) {
  start({.is_alive = [] { return false; }});
  run(3s);
  EXPECT_THAT(sent<wire::Ping>(), IsEmpty());
}

TEST_F(SessionLease, AfterExpiryTheFateOfEachRequestIsLearnt) {
  start();
  set();
  set();
  get();
  run(1s);
  receive(wire::Pong{.tag = sent<wire::Ping>().back().tag, .ended = {kSession}});
  EXPECT_EQ(session_->state(), SessionState::expired);
  receive(wire::Resend{});
  EXPECT_THAT(numbers_sent(), ElementsAre(1, 2, 1, 2));
  reply(1);
  reply(2, {Status::expired});
  EXPECT_THAT(statuses_, ElementsAre(Status::ok, Status::expired, Status::expired));
  EXPECT_THAT(sent<wire::Open>(), IsEmpty());
}

TEST_F(SessionLease, AForgottenSessionLeavesAResentRequestUnknown) {
  start();
  set();
  run();
  receive(wire::Resend{});
  reply(1, {Status::unknown_session});
  EXPECT_THAT(statuses_, ElementsAre(Status::outcome_unknown));
}

TEST_F(GivingUp, OnlyWhatWasNeverSentIsCalledUnapplied) {
  start({.give_up_after = 2s});
  set();
  get();
  set();
  run(2s);
  EXPECT_THAT(statuses_, ElementsAre(Status::outcome_unknown, Status::unavailable, Status::unavailable));
  set();
  EXPECT_THAT(numbers_sent(), ElementsAre(1));
  reply(1);
  EXPECT_THAT(numbers_sent(), ElementsAre(2));
  EXPECT_THAT(statuses_, SizeIs(3));
}

TEST_F(GivingUp, ALockThatIsGrantedTooLateIsGivenBack) {
  start({.give_up_after = 1s});
  session_->execute(Lock{.names = {key_}, .timeout = 2s}, record());
  run(2900ms);
  EXPECT_THAT(statuses_, IsEmpty());
  run(100ms);
  EXPECT_THAT(statuses_, ElementsAre(Status::outcome_unknown));
  EXPECT_THAT(sent<wire::Cancel>(), SizeIs(1));
  reply(1);
  EXPECT_EQ(std::get<Unlock>(sent<wire::Request>().back().command).names, std::vector{key_});
}

TEST_F(GivingUp, AnUntimedLockWaitsWhileTheClusterIsHeard) {
  start({.give_up_after = 1s});
  lock();
  for (int second = 0; second < 30; ++second) {
    run(1s);
    receive(wire::Pong{.tag = sent<wire::Ping>().back().tag});
  }
  EXPECT_THAT(statuses_, IsEmpty());
  run(11s);
  EXPECT_THAT(statuses_, ElementsAre(Status::outcome_unknown));
}

TEST_F(GivingUp, TheLibrarysOwnRequestUsesUpNoneOfALaterCallsTime) {
  start({.give_up_after = 1s});
  session_->follow_up(Command(CloseView{{1}}), Place::last, nullptr);
  run(900ms);
  set();
  run(900ms);
  EXPECT_THAT(statuses_, IsEmpty());
  run(200ms);
  EXPECT_THAT(statuses_, ElementsAre(Status::outcome_unknown));
}

TEST_F(GivingUp, AnUnlockIsStillCarriedOut) {
  start({.give_up_after = 1s});
  get();
  session_->execute(Unlock{{key_}}, record());
  run(1s);
  EXPECT_THAT(statuses_, ElementsAre(Status::unavailable, Status::outcome_unknown));
  EXPECT_THAT(numbers_sent(), ElementsAre(1));
}

TEST_F(GivingUp, RetriesOfAnUnlockOfAllDoNotPileUp) {
  start({.give_up_after = 10ms});
  for (int tries = 0; tries < 100; ++tries) {
    session_->execute(UnlockAll{}, record());
    run(10ms);
  }
  EXPECT_EQ(std::ranges::count(statuses_, Status::outcome_unknown), 100);
  set();
  reply(1);
  reply(2);
  reply(3);
  EXPECT_EQ(statuses_.back(), Status::ok);
}

TEST_F(GivingUp, AnAbandonedSessionCancelsItsWaitAndStopsRenewing) {
  start();
  lock();
  run();
  session_->abandon();
  run(3s);
  EXPECT_THAT(sent<wire::Cancel>(), SizeIs(1));
  EXPECT_THAT(sent<wire::Ping>(), IsEmpty());
  EXPECT_THAT(statuses_, IsEmpty());
}

class ClientCopies : public ClientTest {
 protected:
  void SetUp() override {
    start();
    table_.set_lease_end(now_ + 1h);
    table_.set_generation(3, 9);
    copy_.nodes.add({key_.bytes, true, "cached"});
    receive(copy_);
  }
  bool hits() { return session_->try_read(Get{key_}) == Result{.value = "cached"}; }

  wire::Copy copy_{.slot = 3, .generation = 9, .span = Span::subtree(key_)};
};

TEST_F(ClientCopies, AnswerWithoutAMessage) {
  EXPECT_TRUE(hits());
  session_->read(Data{key_.child("absent")}, record());
  get();
  EXPECT_THAT(sent<wire::Reads>(), IsEmpty());
  EXPECT_THAT(statuses_, testing::AllOf(SizeIs(2), Each(Status::ok)));
}

TEST_F(ClientCopies, EndWhenRevoked) {
  table_.set_generation(3, 10);
  EXPECT_FALSE(hits());
}

TEST_F(ClientCopies, EndWithTheAgentsLease) {
  table_.set_lease_end(now_);
  EXPECT_FALSE(hits());
}

TEST_F(ClientCopies, EndWithTheConnection) {
  core_->on_close(now_, agent_, "gone");
  EXPECT_FALSE(hits());
}

TEST_F(ClientCopies, DoNotPassAnUnansweredWrite) {
  set();
  EXPECT_FALSE(hits());
}

TEST_F(ClientCopies, AreRefusedFromAnAgentWhoseClockIsAhead) {
  copy_.clock = (now_ + 1s).time_since_epoch();
  receive(copy_);
  EXPECT_FALSE(hits());
}

TEST_F(ClientCopies, NoCacheAnswersASessionInDoubt) {
  session_->read(Get{Key::of("B")}, record());
  const wire::Reads first = sent<wire::Reads>().at(0);
  EXPECT_TRUE(first.allow_cached);
  run(10s);
  answer(first, {{}}, true);
  EXPECT_THAT(statuses_, IsEmpty());
  const wire::Reads second = sent<wire::Reads>().at(0);
  EXPECT_FALSE(second.allow_cached);
  answer(second, {{}});
  EXPECT_FALSE(hits());
}

}  // namespace
}  // namespace larch::client
