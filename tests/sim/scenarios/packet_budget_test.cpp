#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

// The budget is so wide that no agent is ever sent to a follower.
class PacketBudget : public Scenario {
 protected:
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.server.packet_budget = 20'000;
    begin(setup);
    reader = &open(0);
    writer = &open(1);
    ASSERT_TRUE(call(*writer, Set{name, "old"}).ok());
    for (int read = 0; read < 3; ++read) call(*reader, Get{name});
    ASSERT_GT(agent(0).counters().reads_cached, 0);
  }

  const Key patient = Key::of("P", 1);
  const Key name = patient.child(1);
  Caller* reader = nullptr;
  Caller* writer = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, PacketBudget, some_seeds());

TEST_P(PacketBudget, AWriteDoesNotWaitForAnIdleAgentWhichStillSeesIt) {
  run(600ms);
  isolate(agent(0));
  EXPECT_TRUE(await(start(*writer, Set{name, "new"}), 50ms).ok());
  world().heal();
  for (int read = 0; read < 3; ++read) EXPECT_EQ(call(*reader, Get{name}).value, "new");
}

TEST_P(PacketBudget, AnAgentThatIsRecalledOftenEndsItsLeaseAndStillSeesEveryWrite) {
  constexpr int kCharts = 12;
  const auto key = [](int chart) { return Key::of("C", chart, 1); };
  for (int chart = 0; chart < kCharts; ++chart) {
    call(*writer, Set{key(chart), "old"});
    run(30ms);
    call(*reader, Get{key(chart)});
  }
  run(10ms);
  const uint64_t lapsed = leader().core().counters().recalls_lapsed;
  for (int chart = 0; chart < kCharts; ++chart) ASSERT_TRUE(call(*writer, Set{key(chart), "new"}).ok());
  EXPECT_GE(leader().core().counters().recalls_lapsed, lapsed + kCharts / 2);
  for (int chart = kCharts; chart-- > 0;) EXPECT_EQ(call(*reader, Get{key(chart)}).value, "new");
}

// The reader's agent holds a dictionary in pieces, and its lease has lapsed.
class IdleDictionary : public PacketBudget {
 protected:
  static constexpr int kEntries = 100;

  void SetUp() override {
    PacketBudget::SetUp();
    for (int number = 0; number < kEntries; ++number)
      call(*writer, Set{entry(number), std::string(100, 'o')});
    run(50ms);
    for (int number = 0; number < 2 * kEntries; ++number) call(*reader, Get{entry(number % kEntries)});
    run(600ms);
    // Else the reply to an idle heartbeat might tell of the holes first.
    world().network().cut(leader(), agent(0));
  }
  void begin_action() {
    const Pending read = start(*reader, Get{name});
    run(1ms);
    world().network().mend(leader(), agent(0));
    ASSERT_TRUE(await(read).ok());
  }
  static Key entry(int number) { return Key::of("D", number); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, IdleDictionary, some_seeds());

TEST_P(IdleDictionary, TheAnswerThatTellsOfHolesFillsThem) {
  for (const int number : {10, 50, 90}) ASSERT_TRUE(call(*writer, Set{entry(number), "new"}).ok());
  run(30ms);
  begin_action();
  const uint64_t forwarded = agent(0).counters().reads_forwarded;
  for (const int number : {10, 50, 90}) EXPECT_EQ(call(*reader, Get{entry(number)}).value, "new");
  EXPECT_EQ(agent(0).counters().reads_forwarded, forwarded);
  // They are leased like any other.
  ASSERT_TRUE(call(*writer, Set{entry(50), "newer"}).ok());
  EXPECT_EQ(call(*reader, Get{entry(50)}).value, "newer");
}

TEST_P(IdleDictionary, AHoleIsNotFilledOverAWriteThatHasYetToApply) {
  stop_commits();
  ASSERT_TRUE(is_told(*writer, Set{entry(50), "new"}));
  begin_action();
  EXPECT_EQ(agent(0).counters().mends, 0);
  const Pending read = start(*reader, Get{entry(50)});
  run(5ms);
  world().heal();
  EXPECT_EQ(await(read).value, "new");
}

TEST_P(PacketBudget, AnIdleAgentKeepsItsRanges) {
  const uint64_t fills = agent(0).counters().fills;
  run(5s);
  call(*reader, Get{name});
  const uint64_t forwarded = agent(0).counters().reads_forwarded;
  EXPECT_EQ(call(*reader, Get{name}).value, "old");
  EXPECT_EQ(agent(0).counters().reads_forwarded, forwarded);
  EXPECT_EQ(agent(0).counters().fills, fills);
}

TEST_P(PacketBudget, ACountersValueComesWithItsLockHoweverLongTheQueueAndThenTheLeaseLapses) {
  const Key counter = Key::of("N", 0);
  // From these turns the leader learns what holders read.
  for (Caller* holder : {writer, reader, writer, reader, writer, reader}) {
    call(*holder, Lock{{counter}});
    call(*holder, Get{counter});
    call(*holder, Set{counter, "0"});
    call(*holder, Unlock{{counter}});
  }
  ASSERT_TRUE(call(*writer, Lock{{counter}}).ok());
  const Pending grant = start(*reader, Lock{{counter}});
  run(2s + GetParam() * 190ms);
  ASSERT_TRUE(call(*writer, Set{counter, "1"}).ok());
  ASSERT_TRUE(call(*writer, Unlock{{counter}}).ok());
  ASSERT_TRUE(await(grant).ok());
  const uint64_t forwarded = agent(0).counters().reads_forwarded;
  EXPECT_EQ(call(*reader, Get{counter}).value, "1");
  EXPECT_EQ(agent(0).counters().reads_forwarded, forwarded);

  run(1s);
  const uint64_t lapsed = leader().core().counters().recalls_lapsed;
  ASSERT_TRUE(call(*writer, Set{name, "new"}).ok());
  EXPECT_EQ(leader().core().counters().recalls_lapsed, lapsed + 1);
}

TEST_P(PacketBudget, ACutOfSevenSecondsCostsNoLock) {
  ASSERT_TRUE(call(*reader, lock_now(patient)).ok());
  run(2s + GetParam() * 190ms);
  isolate(agent(0));
  run(7s);
  world().heal();
  run(5s);
  EXPECT_EQ(call(*writer, lock_now(patient)).status, Status::lock_timeout);
}

TEST_P(PacketBudget, ALeadersCrashStallsWritesForUnderASecond) {
  leader().kill();
  EXPECT_LT(keep_writing(*writer, 2s), 1s);
  EXPECT_EQ(agent(1).counters().attachments, 2);
}

TEST_P(PacketBudget, AGrantReachesAWaiterThatHasSilentlyLostTheLeaderWithinTwoSeconds) {
  ASSERT_TRUE(call(*writer, lock_now(patient)).ok());
  const Pending waiter = start(*reader, Lock{{patient}});
  run(2s + GetParam() * 190ms);
  cut_both_ways(agent(0), leader());
  start(*writer, Unlock{{patient}});
  EXPECT_TRUE(await(waiter, 2s).ok());
}

}  // namespace
}  // namespace larch::sim
