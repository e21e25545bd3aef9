#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

// The leader has stopped its log for a transfer, whose target can't hear it. So the transfer will time out.
class FailedTransfer : public Scenario {
 protected:
  void SetUp() override {
    begin();
    writer = &open(0);
    victim = &open(1);
    ASSERT_TRUE(call(*victim, Lock{{key}}).ok());
    ASSERT_TRUE(call(*writer, Update(Increment{key})).ok());
    ServerProcess& first = leader();
    cut_both_ways(first, follower());
    first.post([&first, target = follower().id()] { first.core().transfer_leadership(first.now(), target); });
    ASSERT_TRUE(run_until([&] { return !first.raft().can_propose(); }, 250ms));
  }
  // The operator's yes is checked against the log. Other inputs follow, which could take the order's number.
  void expect_yes(const std::string& verb, uint64_t subject) {
    bool done = false;
    world().admin().give({verb, subject, Time::max(), [&done] { done = true; }});
    run(world().setup().raft.transfer_timeout + 20ms);
    keep_writing(*writer, 3s);
    ASSERT_TRUE(run_until([&done] { return done; }, 5s));
  }

  const Key key = Key::of("N");
  Caller* writer = nullptr;
  Caller* victim = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, FailedTransfer, some_seeds());

TEST_P(FailedTransfer, ASessionThatAnOperatorEndsMeanwhileLosesItsLock) {
  expect_yes("session_end", world().history().reference().locks(key).locks.at(0).session.value);
  EXPECT_TRUE(await(start(*writer, Lock{{key}}), 12s).ok());
}

TEST_P(FailedTransfer, AMarkThatAnOperatorAsksForMeanwhileIsMade) {
  expect_yes("verify_mark", 7);
  EXPECT_TRUE(world().history().reference().take_digest_job({7}));
}

TEST_P(FailedTransfer, WritesWaitNoLongerThanTheTransfer) {
  const std::string large(20'000, 'x');  // Each fills an entry.
  std::vector<Pending> writes;
  writes.reserve(4);
  for (int i = 0; i < 3; ++i) writes.push_back(start(*writer, Update(Set{key.child(i), large})));
  writes.push_back(start(*victim, Update(Increment{key})));
  run(world().setup().raft.transfer_timeout + 50ms);
  for (const Pending& write : writes) EXPECT_TRUE(await(write, 0ms).ok());
  EXPECT_EQ(world().log().terms_led(), 1);
}

// No follower can sync the end of the log in time, so every try fails.
class HopelessTransfer : public Scenario {
 protected:
  void fail_to_transfer() {
    ServerProcess& first = leader();
    for (size_t which = 0; which < 2; ++which) follower(which).stall_log(6s);
    first.post([&first] { first.core().transfer_leadership(first.now()); });
    run(5900ms);
  }
  bool reads_from_cache(Caller& reader) {
    const uint64_t before = agent(1).counters().reads_cached;
    for (int read = 0; read < 20; ++read, run(20ms)) EXPECT_TRUE(call(reader, Get{dose}).ok());
    return agent(1).counters().reads_cached > before;
  }

  const Key dose = Key::of("P", 1);
};
INSTANTIATE_TEST_SUITE_P(Seeds, HopelessTransfer, some_seeds());

TEST_P(HopelessTransfer, ItIsGivenUpAndCachesWorkAgain) {
  begin();
  Caller& reader = open(1);
  ASSERT_TRUE(reads_from_cache(reader));
  fail_to_transfer();
  EXPECT_FALSE(run_until([&] { return !leader().raft().can_propose(); }, 2s));
  EXPECT_TRUE(reads_from_cache(reader));
  EXPECT_EQ(world().log().terms_led(), 1);
}

TEST_P(HopelessTransfer, TheNextLeaderWaitsForTheLeasesThatWereGrantedAfterIt) {
  begin();
  Caller& writer = open(0);
  Caller& reader = open(1);
  ASSERT_TRUE(call(writer, Set{dose, "5 mg"}).ok());
  fail_to_transfer();
  run(1s);
  ASSERT_TRUE(reads_from_cache(reader));
  isolate(agent(1));
  leader().kill();
  ASSERT_TRUE(call(writer, Set{dose, "10 mg"}).ok());
  EXPECT_NE(await(start(reader, Get{dose}), 10ms).value, "5 mg");
}

TEST_P(HopelessTransfer, OneThatTheOperatorWasPromisedGoesOn) {
  begin();
  ServerProcess& first = leader();
  for (size_t which = 0; which < 2; ++which) follower(which).stall_log(8s);
  run(200ms);
  world().admin().give({"transfer"});
  run(7s);
  ASSERT_TRUE(first.leads());
  EXPECT_TRUE(run_until([&] { return !first.leads(); }, 3s));
}

TEST_P(HopelessTransfer, AnotherCanSucceed) {
  begin();
  fail_to_transfer();
  ServerProcess& first = leader();
  run(GetParam() * 40ms);
  first.post([&first] { first.core().transfer_leadership(first.now()); });
  EXPECT_TRUE(run_until([&] { return !first.leads(); }, 3s));
}

}  // namespace
}  // namespace larch::sim
