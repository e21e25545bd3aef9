#include "unit/client/client_fixture.h"

namespace larch::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class Deferring : public ClientTest {
 protected:
  std::optional<Result> attempt(Command command, Deferral deferral = Deferral::yes) {
    return session_->try_execute(command, deferral);
  }
  bool defer_set(const std::string& value = "value") { return attempt(Update(Set{key_, value})).has_value(); }
  void hold(const Lock& lock, uint64_t fence, bool after_expiry = false) {
    session_->execute(lock, nullptr);
    reply(sent<wire::Request>().at(0).number.value, {.number = fence, .flag = after_expiry});
  }
  Batch batch_sent() { return std::get<Batch>(sent<wire::Request>().at(0).command); }
};
using CoveredLocks = Deferring;

TEST_F(Deferring, WritesThatAreMadeTogetherLeaveTogetherWithinAMillisecond) {
  start();
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(defer_set());
  EXPECT_THAT(numbers_sent(), IsEmpty());
  run(1ms);
  EXPECT_THAT(batch_sent().updates, SizeIs(3));
  EXPECT_EQ(session_->deferred_state(), DeferredState::unfinished);
  reply(1);
  EXPECT_FALSE(session_->has_deferred());
}

TEST_F(Deferring, AnUnlockTakesItsWritesAlongAtOnce) {
  start();
  hold({{key_}}, 1);
  defer_set();
  attempt(Unlock{{key_}});
  const Batch batch = batch_sent();
  EXPECT_THAT(batch.updates, SizeIs(1));
  EXPECT_THAT(batch.unlocks, SizeIs(1));
}

TEST_F(Deferring, ABarrierWaitsForItsWritesAndForNoLaterLock) {
  start();
  defer_set();
  lock();
  session_->barrier(record());
  EXPECT_THAT(numbers_sent(), ElementsAre(1, 2));
  EXPECT_THAT(statuses_, IsEmpty());
  reply(1);
  EXPECT_THAT(statuses_, ElementsAre(Status::ok));
}

TEST_F(Deferring, ABadWriteFailsAtOnceAndACallWithAResultIsAwaited) {
  start();
  EXPECT_EQ(attempt(Update(Set{Key::of("not a name"), ""})).value().status, Status::invalid);
  EXPECT_FALSE(attempt(Update(Increment{key_})));
  EXPECT_FALSE(attempt(Atomic{.conditions = {{key_}}}));
  EXPECT_FALSE(attempt(Update(Set{key_, ""}), Deferral::no));
  EXPECT_FALSE(session_->has_deferred());
}

TEST_F(Deferring, WhatIsUnacknowledgedIsBounded) {
  start();
  size_t accepted = 0;
  while (accepted < 100 && defer_set(std::string(kMaxValueBytes, 'x'))) ++accepted;
  EXPECT_EQ(accepted, 4);
  run();
  reply(1);
  EXPECT_TRUE(defer_set());
}

TEST_F(Deferring, AFailureEndsTheSessionAndEveryBarrierSaysSo) {
  start();
  defer_set();
  run(1ms);
  defer_set();
  session_->barrier(record());
  reply(1, Result::failure(Status::limit, "too long"));
  session_->barrier(record());
  run();
  EXPECT_THAT(statuses_, ElementsAre(Status::expired, Status::expired));
  EXPECT_THAT(results_.at(0).value.value(), testing::HasSubstr("too long"));
  EXPECT_EQ(session_->state(), SessionState::expired);
  EXPECT_THAT(numbers_sent(), ElementsAre(1));
}

TEST_F(Deferring, GivingUpDropsNoAcceptedWriteAndALaterBarrierTellsHowTheyEnded) {
  start({.give_up_after = 100ms});
  core_->on_close(now_, agent_, "gone");
  defer_set();
  for (int i = 0; i < 2; ++i) {
    session_->barrier(record());
    run(150ms);
  }
  connect("a");
  session_->barrier(record());
  EXPECT_THAT(batch_sent().updates, SizeIs(1));
  reply(1);
  EXPECT_THAT(statuses_, ElementsAre(Status::outcome_unknown, Status::outcome_unknown, Status::ok));
}

TEST_F(Deferring, ABarrierReportsAWriteOfItsScopeThatWasNotAcceptedAndThenFailed) {
  start();
  lock();
  ASSERT_FALSE(defer_set());
  session_->queue().add(Command(Set{key_, ""}), nullptr, {.scope = std::make_shared<MissedWrites>()});
  session_->barrier(record());
  run();
  reply(1, {Status::lock_timeout});
  EXPECT_THAT(statuses_, ElementsAre(Status::lock_timeout, Status::aborted));
}

TEST_F(CoveredLocks, ARepeatOrADescendantCostsNoRequestAndHasItsCoversNumber) {
  start();
  hold({{key_}}, 7, true);
  for (const Lock& inner : {Lock{{key_}}, Lock{{key_.child(1)}, LockMode::shared}}) {
    session_->execute(inner, record());
    session_->execute(Unlock{inner.names, inner.mode}, record());
  }
  EXPECT_THAT(numbers_sent(), IsEmpty());
  const Result warned{.number = 7, .flag = true};
  EXPECT_THAT(results_, ElementsAre(warned, Result{}, warned, Result{}));
}

TEST_F(CoveredLocks, NothingElseIsCovered) {
  start();
  hold({{key_}, LockMode::shared}, 7);
  EXPECT_TRUE(attempt(Lock{{key_}, LockMode::shared}));
  EXPECT_FALSE(attempt(Lock{{key_}}));
  EXPECT_FALSE(attempt(Lock{{key_.parent()}, LockMode::shared}));
  EXPECT_FALSE(attempt(Lock{{key_, Key::of("B")}, LockMode::shared}));
  run(kSessionLease);
  EXPECT_FALSE(attempt(Lock{{key_}, LockMode::shared}));
  EXPECT_FALSE(attempt(Unlock{{key_}, LockMode::shared}));
}

TEST_F(CoveredLocks, TheUnlockOfTheCoverAcquiresThoseThatOutliveIt) {
  start();
  const Key child = key_.child(1);
  hold({{key_}}, 7);
  ASSERT_TRUE(attempt(Lock{{child, child, child.child(2)}}));
  session_->execute(Unlock{{key_}}, record());
  EXPECT_THAT(batch_sent().locks.at(0).names, ElementsAre(child));
  reply(2);
  EXPECT_TRUE(attempt(Unlock{{child, child.child(2)}}, Deferral::no));
  EXPECT_FALSE(attempt(Unlock{{child}}, Deferral::no));
}

}  // namespace
}  // namespace larch::client
