#include "agent/door.h"

#include <gtest/gtest.h>

namespace larch::agent {
namespace {

class Doors : public testing::Test {
 protected:
  static wire::Message read() { return wire::Reads{.reads = {Get{Key::of("A")}}}; }
  static wire::Message claim() { return wire::Reads{.reads = {Claim{.hold = 100ms}}}; }
  static wire::Message request(Command command) { return wire::Request{.command = std::move(command)}; }
  static wire::Message lock() { return request(Lock{{Key::of("A")}}); }

  bool passes(uint64_t client, wire::Message call = read()) {
    const bool does = door_.lets_pass(now_, {client}, call);
    does ? door_.on_sent(now_, {client}, call) : door_.hold({client}, std::move(call));
    return does;
  }
  void answer(uint64_t client, Status status = Status::ok) { door_.on_answer(now_, {client}, status); }
  // Who leaves the line now.
  std::vector<uint64_t> let_in() {
    std::vector<uint64_t> clients;
    while (std::optional<Door::Call> call = door_.take_due(now_)) {
      EXPECT_TRUE(passes(clients.emplace_back(call->first.value), std::move(call->second)));
    }
    EXPECT_GT(door_.next_due(), now_);
    return clients;
  }
  // With newcomers, until one is held. Gives how many passed.
  size_t fill(const wire::Message& call = read()) {
    size_t passed = 0;
    while (passes(++newest_, call)) ++passed;
    return passed;
  }

  static constexpr uint64_t kFirstNewcomer = 101;
  uint64_t newest_ = kFirstNewcomer - 1;
  Instant now_{1h};
  Door door_;
};

TEST_F(Doors, OpenWiderAfterAQuickAnswer) {
  EXPECT_EQ(fill(), Door::kFirstWindow);
  now_ += 2ms;
  answer(newest_ - 1);
  EXPECT_EQ(let_in(), std::vector{newest_});
  EXPECT_GT(fill(), 10 * Door::kFirstWindow);
}

TEST_F(Doors, NarrowToWhatSlowServersAnswerInTime) {
  fill();
  now_ += 640ms;
  answer(newest_ - 1);
  let_in();
  EXPECT_LT(fill(), Door::kFirstWindow / 4);
}

TEST_F(Doors, TakeOneSlowCallForNoQueue) {
  EXPECT_TRUE(passes(1));
  now_ += 1s;
  answer(1);
  EXPECT_EQ(fill(), Door::kFirstWindow);
}

TEST_F(Doors, LetAnActionThatHasBegunGoBeforeNewOnes) {
  EXPECT_TRUE(passes(1) && passes(2));
  answer(1, Status::retry);
  now_ += Door::kPause;
  answer(2, Status::retry);
  fill();
  EXPECT_FALSE(passes(1) || passes(2));
  answer(newest_ - 1);
  EXPECT_EQ(let_in(), (std::vector<uint64_t>{2, newest_, 1}));
}

TEST_F(Doors, SendABatchJobToTheBackNowAndThen) {
  for (int call = 0; call < Door::kLongestAction; ++call) {
    EXPECT_TRUE(passes(1));
    answer(1, Status::retry);
  }
  fill();
  EXPECT_FALSE(passes(1));
  answer(newest_ - 1);
  EXPECT_EQ(let_in(), (std::vector<uint64_t>{newest_, 1}));
}

TEST_F(Doors, NeverHoldWhoeverHasATurn) {
  EXPECT_TRUE(passes(1, claim()));
  fill();
  answer(1);
  EXPECT_TRUE(passes(1) && passes(1, request(Commit{})));
  EXPECT_FALSE(passes(1));
}

TEST_F(Doors, NorANewLock) {
  EXPECT_TRUE(passes(1, lock()) && passes(2, lock()));
  answer(1);
  answer(2, Status::lock_timeout);
  now_ += Door::kNewLock / 2;
  fill();
  EXPECT_FALSE(passes(2));
  EXPECT_TRUE(passes(1) && passes(1, request(Commit{.locks = {Unlock{{Key::of("A")}}}})));
  EXPECT_FALSE(passes(1));
  EXPECT_TRUE(passes(3, request(UnlockAll{})));
}

TEST_F(Doors, ForgetCallsThatWaitForOthers) {
  fill(lock());
  EXPECT_TRUE(let_in().empty());
  EXPECT_EQ(door_.next_due(), now_ + Door::kLongQueue);
  now_ += Door::kLongQueue;
  EXPECT_EQ(let_in(), std::vector{newest_});
}

TEST_F(Doors, KeepTheOrderOfActionsAcrossAFailover) {
  fill();
  door_.on_detached(now_);
  EXPECT_EQ(door_.held(), 0U);
  now_ += 1s;
  fill();
  EXPECT_FALSE(passes(kFirstNewcomer + 1) || passes(kFirstNewcomer));
  answer(newest_ - 1);
  EXPECT_EQ(let_in(), (std::vector{kFirstNewcomer, kFirstNewcomer + 1, newest_}));
}

TEST_F(Doors, GiveUpACallForItsClientsNextMessageOrItsEnd) {
  fill();
  EXPECT_FALSE(passes(1) || door_.take_call_of({2}));
  EXPECT_EQ(door_.take_call_of({1}).value().first, wire::Route{1});
  EXPECT_TRUE(passes(1));
  door_.on_gone({newest_});
  EXPECT_EQ(door_.held(), 0U);
}

}  // namespace
}  // namespace larch::agent
