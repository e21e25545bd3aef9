#include "client/transaction/block.h"
#include "client/walk.h"
#include "unit/client/client_fixture.h"

namespace larch::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class Queue : public ClientTest {
 protected:
  void hold(const Key& name) {
    session_->execute(Lock{{name}}, nullptr);
    reply(sent<wire::Request>().at(0).number.value);
  }
  template <class Kind>
  Kind next_sent() {
    return std::get<Kind>(sent<wire::Request>().at(0).command);
  }
  // Its result counts as seen only at hear().
  Receipt start_call(Command command, const DeferredScope& scope = {}) {
    session_->queue().add(std::move(command), record(), {scope, ticket_});
    return {session_->queue().last_serial(), true, scope};
  }
  Receipt fail_lock() {
    Receipt receipt = start_call(Lock{{key_}});
    reply(sent<wire::Request>().at(0).number.value, {Status::lock_timeout});
    return receipt;
  }
  bool aborts_a_write() {
    set();
    const std::vector<uint64_t> numbers = numbers_sent();
    for (const uint64_t number : numbers) reply(number);
    return numbers.empty() && statuses_.back() == Status::aborted;
  }
  Status barrier(const DeferredScope& scope) {
    session_->queue().barrier(scope, record());
    run(1s);
    return statuses_.back();
  }

  const Key other_ = Key::of("B");
  std::shared_ptr<int> ticket_ = std::make_shared<int>();
};

TEST_F(Queue, AnEarlierUnlockFreesNoLaterLock) {
  start();
  hold(key_);
  const Key child = key_.child(1);
  for (Command command : {Command(Unlock{{child}}), Command(Lock{{child}}), Command(Unlock{{key_}})})
    ASSERT_TRUE(session_->try_execute(command, Deferral::yes));
  const std::vector<wire::Request> requests = sent<wire::Request>();
  ASSERT_THAT(requests, SizeIs(2));
  EXPECT_THAT(std::get<Unlock>(requests[0].command).names, ElementsAre(child));
  EXPECT_THAT(std::get<Batch>(requests[1].command).locks.at(0).names, ElementsAre(child));
}

TEST_F(Queue, CallsAreAbortedUntilTheProgramHasTakenTheLocksFailure) {
  start();
  const Receipt lock = fail_lock();
  EXPECT_TRUE(aborts_a_write());
  session_->queue().hear({session_->queue().last_serial()}, Status::aborted);
  EXPECT_TRUE(aborts_a_write());
  session_->queue().hear(lock, Status::lock_timeout);
  EXPECT_FALSE(aborts_a_write());
}

TEST_F(Queue, ACallThatWasAbortedTellsOfTheLockOnlyIfNobodyElseCan) {
  start();
  fail_lock();
  ticket_.reset();
  EXPECT_TRUE(aborts_a_write());
  session_->queue().hear({session_->queue().last_serial()}, Status::aborted);
  EXPECT_FALSE(aborts_a_write());
}

TEST_F(Queue, ALockThatWasAbortedStopsWritesUntilItsOwnResultIsTakenButNoLockCall) {
  start();
  const Receipt first = fail_lock();
  const Receipt second = start_call(Lock{{other_}});
  session_->queue().hear(first, Status::lock_timeout);
  EXPECT_TRUE(aborts_a_write());
  hold(key_);
  EXPECT_TRUE(aborts_a_write());
  session_->queue().hear(second, Status::aborted);
  EXPECT_FALSE(aborts_a_write());
}

TEST_F(Queue, OrUntilItIsFreedByAProgramThatKnowsOfTheFirstFailure) {
  start();
  const Receipt first = fail_lock();
  start_call(Lock{{other_}});
  session_->queue().hear(first, Status::lock_timeout);
  ticket_.reset();
  EXPECT_FALSE(aborts_a_write());
}

TEST_F(Queue, AnUnlockBelongsToTheLockCallThatPassedAnAbortedOne) {
  start();
  const Receipt first = fail_lock();
  start_call(Lock{{other_}});
  session_->queue().hear(first, Status::lock_timeout);
  session_->execute(Lock{{other_}}, nullptr);
  session_->execute(Unlock{{other_}}, nullptr);
  reply(numbers_sent().at(0));
  EXPECT_THAT(next_sent<Unlock>().names, ElementsAre(other_));
}

TEST_F(Queue, TheStepsOfOneTurnKeepItsPlaceAndItsScope) {
  start();
  const auto scope = std::make_shared<MissedWrites>();
  const auto take_steps = [this](const Result& /*turn*/) {
    session_->follow_up(Command(CommitPart{.bytes_in_all = 100, .updates = {Kill{key_}}}), Place::kept,
                        nullptr);
    session_->follow_up(Command(Merge{key_, other_}), Place::kept, nullptr);
  };
  session_->queue().add(Turn{}, take_steps, {.scope = scope});
  set();
  session_->queue().barrier(scope, record());
  const std::vector<wire::Request> requests = sent<wire::Request>();
  ASSERT_THAT(requests, SizeIs(3));
  EXPECT_TRUE(std::holds_alternative<CommitPart>(requests[0].command));
  EXPECT_TRUE(std::holds_alternative<Merge>(requests[1].command));
  reply(1);
  EXPECT_THAT(statuses_, IsEmpty());
  reply(2, {Status::unavailable});
  EXPECT_THAT(statuses_, ElementsAre(Status::unavailable));

  session_->queue().add(Turn{}, nullptr, {.scope = scope, .refusal = Result{Status::limit}});
  reply(3);
  EXPECT_EQ(barrier(scope), Status::limit);
}

TEST_F(Queue, ABarrierReportsAStepThatFailedInItsTurn) {
  start();
  const auto scope = std::make_shared<MissedWrites>();
  const auto fail = [this](const Result& /*turn*/) { session_->fail_in_place({Status::invalid}, record()); };
  session_->queue().add(Turn{}, fail, {.scope = scope});
  barrier(scope);
  EXPECT_THAT(statuses_, ElementsAre(Status::invalid, Status::invalid));
}

TEST_F(Queue, ACommitsUnlockEndsItsCoverOnlyIfItApplies) {
  start();
  hold(key_);
  const auto is_covered = [this](const Key& name) {
    Command lock = Lock{{name}};
    Command unlock = Unlock{{name}};
    return session_->try_execute(lock, Deferral::no) && session_->try_execute(unlock, Deferral::no);
  };
  Command child = Lock{{key_.child(1)}};
  ASSERT_TRUE(session_->try_execute(child, Deferral::no));
  for (const uint64_t number : {2U, 3U}) {
    session_->execute(Commit{.locks = {Unlock{{key_}}, Lock{{other_}}}}, nullptr);
    const std::vector<LockStep> steps = next_sent<Commit>().locks;
    ASSERT_THAT(steps, SizeIs(3));
    EXPECT_THAT(std::get<Lock>(steps[0]).names, ElementsAre(key_.child(1)));
    reply(number, {number == 2 ? Status::conflict : Status::ok});
    EXPECT_EQ(is_covered(key_.child(2)), number == 2);
    EXPECT_EQ(is_covered(other_), number == 3);
    EXPECT_TRUE(is_covered(key_.child(1)));
  }
}

TEST_F(Queue, ACommitThatLeavesSomethingLockedIsALockCall) {
  start({.give_up_after = 1s});
  const Commit commit{.locks = {Lock{{key_, other_}}, Unlock{{key_}}}};
  session_->execute(commit, nullptr);
  set();
  EXPECT_THAT(numbers_sent(), ElementsAre(1));
  reply(1, {Status::conflict});
  session_->execute(commit, record());
  run(1s);
  EXPECT_THAT(statuses_, ElementsAre(Status::aborted, Status::outcome_unknown));
  reply(numbers_sent().at(0));
  EXPECT_THAT(next_sent<Unlock>().names, ElementsAre(other_));
}

TEST_F(Queue, AFailedLockTakesAlongItsOwnUnlockAndNoOther) {
  start();
  hold(key_);
  session_->execute(Lock{{key_, other_}}, nullptr);
  session_->execute(Unlock{{key_, other_}}, record());
  session_->execute(Unlock{{key_}}, record());
  EXPECT_THAT(numbers_sent(), ElementsAre(2));
  reply(2, {Status::lock_timeout});
  EXPECT_THAT(next_sent<Unlock>().names, ElementsAre(key_));
  reply(3);
  EXPECT_THAT(statuses_, ElementsAre(Status::aborted, Status::ok));
}

TEST_F(Queue, AnUnlockThatSucceedsLeavesNoneOfItsNamesHeld) {
  start();
  hold(other_);
  hold(key_);
  session_->execute(Lock{{key_, Key::of("BUSY")}}, nullptr);
  session_->execute(Unlock{{key_, other_}}, record());
  reply(numbers_sent().at(0), {Status::lock_timeout});
  EXPECT_THAT(numbers_sent(), IsEmpty());
  EXPECT_THAT(statuses_, ElementsAre(Status::aborted));

  const Key unheld = Key::of("C");
  session_->execute(Lock{{unheld}}, nullptr);
  session_->execute(Unlock{{unheld, other_}}, record());
  reply(numbers_sent().at(0), {Status::lock_timeout});
  EXPECT_THAT(next_sent<Unlock>().names, ElementsAre(other_));
}

TEST_F(Queue, ALockThatWasCancelledOrUndoneStopsNothingOnceItIsFreed) {
  start();
  const std::vector<std::function<void()>> ways = {[&] {
                                                     start_call(Lock{{key_}});
                                                     const uint64_t number = numbers_sent().at(0);
                                                     session_->cancel_lock();
                                                     reply(number, {Status::cancelled});
                                                   },
                                                   [&] {
                                                     fail_lock();
                                                     session_->cancel_lock();
                                                   },
                                                   [&] { session_->queue().cancel_lock(fail_lock().serial); },
                                                   [&] {
                                                     fail_lock();
                                                     session_->execute(Unlock{{key_}}, nullptr);
                                                   },
                                                   [&] {
                                                     fail_lock();
                                                     session_->execute(UnlockAll{}, nullptr);
                                                   }};
  for (const auto& withdraw : ways) {
    ticket_ = std::make_shared<int>();
    withdraw();
    EXPECT_TRUE(aborts_a_write());
    ticket_.reset();
    ASSERT_FALSE(aborts_a_write());
  }
}

TEST_F(Queue, AFreedLockThatTheProgramStillCountsOnStopsItsWrites) {
  start();
  fail_lock();
  session_->execute(Unlock{{key_}}, nullptr);
  start_call(Lock{{key_, other_}});
  session_->execute(Unlock{{key_}}, nullptr);
  ticket_.reset();
  session_->cancel_lock();
  EXPECT_TRUE(aborts_a_write());
}

TEST_F(Queue, ACancelAfterACloseEndsEveryLockCallAheadOfIt) {
  start();
  lock();
  session_->execute(Lock{{other_}}, record());
  session_->execute(CloseSession{}, nullptr);
  EXPECT_THAT(numbers_sent(), ElementsAre(1));
  session_->cancel_lock();
  reply(1);
  EXPECT_THAT(statuses_, ElementsAre(Status::ok, Status::cancelled));
  EXPECT_TRUE(std::holds_alternative<CloseSession>(sent<wire::Request>().at(0).command));
}

TEST_F(Queue, UnlockAllBehindAFailedLockIsAbortedOnlyIfNothingIsHeld) {
  start();
  for (const uint64_t number : {1U, 3U}) {
    if (number > 1) hold(other_);
    session_->execute(Lock{{key_}}, nullptr);
    session_->execute(UnlockAll{}, record());
    EXPECT_THAT(numbers_sent(), ElementsAre(number));
    reply(number, {Status::lock_timeout});
  }
  next_sent<UnlockAll>();
  EXPECT_THAT(statuses_, ElementsAre(Status::aborted));
}

TEST_F(Queue, GivingUpKeepsTheUnlockOfAHeldLockBehindAnotherLock) {
  start({.give_up_after = 1s});
  hold(key_);
  session_->execute(Lock{{other_}, LockMode::exclusive, 0ms}, nullptr);
  session_->execute(Unlock{{other_}}, record());
  session_->execute(Unlock{{key_}}, record());
  run(1s);
  EXPECT_THAT(statuses_, ElementsAre(Status::unavailable, Status::outcome_unknown));
  EXPECT_THAT(numbers_sent(), ElementsAre(2));
  reply(2, {Status::cancelled});
  EXPECT_THAT(next_sent<Unlock>().names, ElementsAre(key_));
}

TEST_F(Queue, ALockBehindAWaitIsCancelledAtOnceAndAbortsOnlyWhatIsBehindIt) {
  start();
  lock();
  set();
  const Receipt second = start_call(Lock{{other_}});
  set();
  run();
  session_->queue().cancel_lock(second.serial);
  EXPECT_THAT(statuses_, ElementsAre(Status::cancelled));
  EXPECT_THAT(sent<wire::Cancel>(), IsEmpty());
  reply(1);
  reply(2);
  EXPECT_THAT(statuses_, ElementsAre(Status::cancelled, Status::ok, Status::ok, Status::aborted));
}

TEST_F(Queue, ABlocksReadThatWasAbortedFailsItsCommit) {
  start();
  const auto block = std::make_shared<Block>(*session_);
  session_->execute(Lock{{key_}}, nullptr);
  block->read(Get{key_}, record());
  block->execute(Set{key_, ""}, nullptr);
  run();
  reply(1, {Status::lock_timeout});
  block->take(BlockStep::commit, record());
  run();
  EXPECT_THAT(statuses_, ElementsAre(Status::aborted, Status::aborted));
}

TEST_F(Queue, ACommitWithNothingToSendIsAbortedToo) {
  start();
  session_->execute(Lock{{key_}}, nullptr);
  std::make_shared<Block>(*session_)->take(BlockStep::commit, record());
  run();
  reply(1, {Status::lock_timeout});
  EXPECT_THAT(statuses_, ElementsAre(Status::aborted));
}

TEST_F(Queue, AWriteThatFailedIsReportedByItsOwnScopeUnlessTheProgramHasSeenThat) {
  start();
  const auto own = std::make_shared<MissedWrites>();
  for (const uint64_t number : {1U, 2U}) {
    const Receipt write = start_call(Increment{key_}, own);
    run();
    reply(number, {Status::unavailable});
    if (number == 2) session_->queue().hear(write, Status::unavailable);
    EXPECT_EQ(barrier(std::make_shared<MissedWrites>()), Status::ok);
    EXPECT_EQ(barrier(own), number == 2 ? Status::ok : Status::unavailable);
    EXPECT_EQ(barrier({}), Status::ok);
  }
}

TEST_F(Queue, AfterABarrierGaveUpTheNextTellsOfAFailureOnlyIfNoNewWorkCameBetween) {
  start({.give_up_after = 100ms});
  const auto scope = std::make_shared<MissedWrites>();
  for (const bool goes_on : {false, true}) {
    start_call(Set{key_, "sent"}, scope);
    run(1s);
    const Receipt unsent = start_call(Set{key_, "never sent"}, scope);
    run(1s);
    session_->queue().hear(unsent, Status::unavailable);
    EXPECT_EQ(barrier(scope), Status::outcome_unknown);
    if (goes_on) start_call(Set{key_, "the next save"}, scope);
    reply(numbers_sent().at(0));
    for (const uint64_t number : numbers_sent()) reply(number);
    EXPECT_EQ(barrier({}), goes_on ? Status::ok : Status::unavailable);
  }
}

TEST_F(Queue, AfterABarrierGaveUpNewWorkHidesNoUntakenFailureAndAnUnlockHidesNone) {
  start({.give_up_after = 100ms});
  const auto scope = std::make_shared<MissedWrites>();
  for (const bool taken : {false, true}) {
    start_call(Set{key_, "sent"}, scope);
    run(1s);
    const Receipt unsent = start_call(Set{key_, "never sent"}, scope);
    run(1s);
    if (taken) session_->queue().hear(unsent, Status::unavailable);
    EXPECT_EQ(barrier(scope), Status::outcome_unknown);
    start_call(taken ? Command(Unlock{{key_}}) : Command(Set{key_, "the next save"}), scope);
    reply(numbers_sent().at(0));
    reply(numbers_sent().at(0));
    EXPECT_EQ(barrier(scope), Status::unavailable);
  }
}

TEST_F(Queue, ACallAfterABarrierThatWaitedOutAnOutageHasItsWholeTimeout) {
  start({.give_up_after = 1s});
  start_call(Set{key_, ""}, std::make_shared<MissedWrites>());
  run(1s);
  session_->barrier(record());
  run();
  reply(1);
  run(2s);
  set();
  run(900ms);
  EXPECT_THAT(statuses_, ElementsAre(Status::outcome_unknown, Status::ok));
}

TEST_F(Queue, WhenItIsFullAWalkGoesOnAndAnUnlockStillFindsRoom) {
  start();
  std::optional<AsyncWalk> walk(std::in_place, *session_, Page{.root = key_});
  answer(sent<wire::Reads>().at(0), {{.flag = true}});
  reply(1, {.number = 40});
  for (uint64_t page = 0; page < 4; ++page)
    answer(sent<wire::Reads>().at(0), {{.number = page, .flag = true}});
  for (size_t i = 0; i < kMaxQueuedCalls; ++i) session_->await_turn(nullptr);
  EXPECT_THROW(get(), Error);

  walk->next(record());
  EXPECT_THAT(results_, ElementsAre(Result{.number = 0, .flag = true}));
  session_->execute(Unlock{{key_}}, nullptr);
  walk.reset();
  answer(sent<wire::Reads>().at(0), {{}});
  EXPECT_EQ(std::get<CloseView>(sent<wire::Request>().back().command).view, ViewId{40});
}

}  // namespace
}  // namespace larch::client
