#include "server/escrow/unapplied_accesses.h"

#include <gtest/gtest.h>

namespace larch::server {
namespace {

class UnappliedAccessesTest : public testing::Test {
 protected:
  bool is_contested(uint64_t session, const char* counter) {
    ++last;
    const wire::Request request{
        .session = {{session}}, .number = {last.value}, .command = Increment{Key::of(counter), "1"}};
    const auto [spans, marks] = WriteSet::of(request.command);
    writes.on_logged({kTerm, last}, {request.session.id, request.number}, spans, marks, false);
    return accesses.add(last, request, true).is_contested;
  }
  // In a new session. Returns the input that it awaits.
  InputNumber locks(const Lock& lock) {
    ++last;
    return accesses.add(last, {.session = {{last.value}}, .number = {1}, .command = lock}, true).awaited;
  }

  static constexpr Term kTerm{1};
  LatestWrites writes{64, {kTerm}};
  UnappliedAccesses accesses{writes, kTerm};
  InputNumber last;
};

TEST_F(UnappliedAccessesTest, OnlyAnotherSessionsCallOnTheSameKeyContests) {
  EXPECT_FALSE(is_contested(1, "A"));
  EXPECT_FALSE(is_contested(1, "A"));
  EXPECT_FALSE(is_contested(2, "B"));
  EXPECT_TRUE(is_contested(2, "A"));
}

TEST_F(UnappliedAccessesTest, ACallContestsForOneCommitAfterItHasApplied) {
  is_contested(1, "A");
  is_contested(1, "B");
  accesses.on_applied(last);
  EXPECT_TRUE(is_contested(2, "A"));
  accesses.on_applied(last);
  EXPECT_FALSE(is_contested(2, "B"));
}

TEST_F(UnappliedAccessesTest, ACallAwaitsAnEarlierCopyOfItselfThatWasRefused) {
  const auto awaited_by = [&](uint64_t number, const Command& command) {
    return accesses.add(++last, {.session = {{1}}, .number = {number}, .command = command}, true).awaited;
  };
  const Commit order{.updates = {Set{Key::of("A"), "aspirin"}}};
  awaited_by(1, Commit{.refusal = Refusal{}});
  EXPECT_EQ(awaited_by(1, order), InputNumber{1});
  EXPECT_EQ(awaited_by(2, order), InputNumber{});
}

TEST_F(UnappliedAccessesTest, EachOfABurstOfLocksLooksAtFewOthers) {
  constexpr uint64_t kBurst = 2000;
  for (const Lock& lock :
       {Lock{{Key::of("A")}, LockMode::shared}, Lock{{Key::of("B")}, LockMode::shared, 0ms},
        Lock{{Key::of("C")}, LockMode::exclusive}}) {
    const uint64_t before = accesses.looks();
    for (uint64_t each = 0; each < kBurst; ++each) locks(lock);
    EXPECT_LT(accesses.looks() - before, 100 * kBurst);
  }
}

TEST_F(UnappliedAccessesTest, ASharedLockAwaitsOneThatMayWaitBehindAnyNumberThatMayNot) {
  const Lock attempt{{Key::of("A")}, LockMode::shared, 0ms};
  EXPECT_EQ(locks(attempt), InputNumber{});
  EXPECT_EQ(locks({attempt.names, LockMode::shared}), InputNumber{});
  const InputNumber may_wait = last;
  for (int each = 0; each < 200; ++each) EXPECT_GE(locks(attempt), may_wait);
}

}  // namespace
}  // namespace larch::server
