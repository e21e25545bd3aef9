#include "unit/client/client_fixture.h"

namespace larch::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The disks are nearly full, and the refusal comes after the caller has given up.
class RefusedUnheard : public ClientTest {
 protected:
  RefusedUnheard() { start({.give_up_after = 1s}); }

  void kill() { session_->execute(Kill{key_}, record()); }
  void give_up() {
    run(1100ms);
    sent<wire::Request>();
  }
  void take_lock() {
    lock();
    run();
    reply(1);
  }
  // Returns the number under which it was sent last.
  uint64_t refuse_for(uint64_t number, int tries) {
    for (; tries > 0; --tries) {
      reply(number, {Status::unavailable});
      EXPECT_TRUE(sends_only<Set>(++number));
    }
    return number;
  }
  void expect_end_at_refusal_of(uint64_t number) {
    reply(number, {Status::unavailable});
    run(500ms);
    EXPECT_THAT(numbers_sent(), IsEmpty());
    EXPECT_EQ(session_->state(), SessionState::expired);
    EXPECT_FALSE(session_->queue().wants_renewal());
  }
  template <class Kind>
  bool sends_only(uint64_t number) {
    run(200ms);
    const std::vector<wire::Request> requests = sent<wire::Request>();
    return requests.size() == 1 && requests[0].number.value == number &&
           std::holds_alternative<Kind>(std::get<Update>(requests[0].command));
  }
};

TEST_F(RefusedUnheard, TheWriteGoesAgainUntilThereIsRoomAndLaterCallsWait) {
  set();
  give_up();
  kill();
  for (uint64_t number = 1; number <= 2; ++number) {
    reply(number, {Status::unavailable});
    EXPECT_TRUE(sends_only<Set>(number + 1));
  }
  reply(3);
  EXPECT_TRUE(sends_only<Kill>(4));
  reply(4);
  EXPECT_THAT(statuses_, ElementsAre(Status::outcome_unknown, Status::ok));
}

TEST_F(RefusedUnheard, AnUnlockThatHasTimedOutTooStaysBehindIt) {
  set();
  give_up();
  session_->execute(UnlockAll{}, record());
  run(1100ms);
  reply(1, {Status::unavailable});
  EXPECT_TRUE(sends_only<Set>(2));
  reply(2);
  EXPECT_TRUE(std::holds_alternative<UnlockAll>(sent<wire::Request>().at(0).command));
}

TEST_F(RefusedUnheard, ALaterCallThatTimesOutDoesNotTakeItAlong) {
  set();
  give_up();
  get();
  run(900ms);
  reply(1, {Status::unavailable});
  EXPECT_TRUE(sends_only<Set>(2));
  EXPECT_THAT(statuses_, ElementsAre(Status::outcome_unknown, Status::unavailable));
}

TEST_F(RefusedUnheard, OfAPipelineOnlyThoseWhoseCallersNeverHeardGoAgain) {
  set();
  set();
  session_->execute(Increment{key_}, record());
  run();
  reply(2, {Status::unavailable});
  give_up();
  EXPECT_THAT(statuses_, ElementsAre(Status::outcome_unknown, Status::unavailable, Status::outcome_unknown));
  reply(1, {Status::unavailable});
  reply(3, {Status::unavailable});
  EXPECT_TRUE(sends_only<Set>(4));
  reply(4);
  EXPECT_TRUE(sends_only<Increment>(5));
}

TEST_F(RefusedUnheard, TheSessionEndsIfACallBehindItHasApplied) {
  set();
  kill();
  give_up();
  kill();
  reply(1, {Status::unavailable});
  reply(2);
  run(500ms);
  EXPECT_THAT(numbers_sent(), IsEmpty());
  EXPECT_EQ(statuses_.at(2), Status::expired);
}

TEST_F(RefusedUnheard, ButNotForALockCallThatFailed) {
  set();
  lock();
  give_up();
  reply(1, {Status::unavailable});
  reply(2, {Status::cancelled});
  EXPECT_TRUE(sends_only<Set>(3));
  reply(3);
  kill();
  EXPECT_TRUE(sends_only<Kill>(4));
}

TEST_F(RefusedUnheard, AnUnlockWaitsForRoomUntilItsTimeoutAndThenTheSessionEnds) {
  take_lock();
  set();
  give_up();
  session_->execute(Unlock{{key_}}, record());
  const uint64_t number = refuse_for(2, 4);
  give_up();
  expect_end_at_refusal_of(number);
}

TEST_F(RefusedUnheard, ACloseDoesNotWaitForRoom) {
  take_lock();
  set();
  give_up();
  const uint64_t number = refuse_for(2, 1);
  session_->execute(CloseSession{}, record());
  expect_end_at_refusal_of(number);
  EXPECT_THAT(statuses_, ElementsAre(Status::ok, Status::outcome_unknown, Status::expired));
}

TEST_F(RefusedUnheard, ButTheWriteGetsASecondTrySinceTheRefusalMayBeOld) {
  take_lock();
  set();
  give_up();
  session_->execute(CloseSession{}, record());
  reply(refuse_for(2, 1));
  EXPECT_TRUE(std::holds_alternative<CloseSession>(sent<wire::Request>().at(0).command));
}

TEST_F(RefusedUnheard, AnUnlockOfNothingEndsNothing) {
  set();
  give_up();
  session_->execute(UnlockAll{}, record());
  give_up();
  refuse_for(1, 3);
}

class CommitInParts : public RefusedUnheard {
 protected:
  // The first part is answered in time.
  CommitInParts() {
    for (const uint32_t position : {0U, 1U})
      session_->execute(CommitPart{position, 100, {Kill{key_}}}, nullptr);
    session_->execute(Commit{.parts = 2}, record());
    run();
    reply(1);
  }
  void expect_all_again() {
    for (uint32_t position = 0; position <= 2; ++position) {
      run(600ms);
      const wire::Request request = sent<wire::Request>().at(0);
      const auto* part = std::get_if<CommitPart>(&request.command);
      ASSERT_EQ(part != nullptr ? part->position : std::get<Commit>(request.command).parts, position);
      reply(request.number.value);
    }
    kill();
    EXPECT_TRUE(sends_only<Kill>(7));
  }
};

TEST_F(CommitInParts, GoesAgainFromTheFirstIfTheClusterHasDroppedThem) {
  reply(2);
  give_up();
  reply(3, {Status::unavailable});
  expect_all_again();
}

TEST_F(CommitInParts, AlsoIfALaterOneFoundNoRoom) {
  give_up();
  reply(2, {Status::unavailable});
  reply(3, {Status::unavailable});
  expect_all_again();
}

TEST_F(CommitInParts, ButNotIfOneCanNeverApply) {
  give_up();
  reply(2, {Status::limit});
  reply(3, {Status::unavailable});
  kill();
  EXPECT_TRUE(sends_only<Kill>(4));
}

TEST_F(CommitInParts, FailsAsItsPartDid) {
  reply(2, {Status::denied});
  reply(3, {Status::unavailable});
  EXPECT_THAT(statuses_, ElementsAre(Status::denied));
}

}  // namespace
}  // namespace larch::client
