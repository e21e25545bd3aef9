#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

constexpr Duration kOneWay = 2ms;

// Early grants with an escrow open. One session holds a lock, and its heir, on the other agent, waits for it.
class DistantLock : public Scenario {
 protected:
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.weather.latency = kOneWay;
    begin(setup);
    holder = &open(0);
    heir = &open(1);
    ASSERT_TRUE(call(*holder, Lock{{name}}).ok());
    ASSERT_TRUE(call(*holder, Lock{{other}}).ok());
    grant = start(*heir, Lock{{name}});
    run(1s);
    ASSERT_TRUE(leader().raft().escrow().id);
  }
  uint64_t early_grants() { return leader().core().counters().early_grants; }
  Command set(const std::string& value) const { return Update(Set{datum, value}); }

  const Key name = Key::of("N", 1);
  const Key other = Key::of("N", 2);
  const Key datum = Key::of("D", 1);
  Caller* holder = nullptr;
  Caller* heir = nullptr;
  Pending grant;
};
INSTANTIATE_TEST_SUITE_P(Seeds, DistantLock, some_seeds());

TEST_P(DistantLock, ItPassesOnBehindAToldSetWhichTheHeirSeesThoughTheLeaderIsLost) {
  stop_commits();
  ASSERT_TRUE(is_told(*holder, set("told")));
  ASSERT_TRUE(is_told(*holder, Unlock{{name}}));
  ASSERT_TRUE(await(grant, 20ms).ok());
  const Pending read = start(*heir, Get{datum});
  run(40ms);
  EXPECT_FALSE(read->has_value());
  world().clients().front().pause();
  ServerProcess& old = leader();
  old.cut_power();
  old.swap_folder({});
  EXPECT_EQ(await(read).value, "told");
  EXPECT_TRUE(call(*heir, set("heir")).ok());
}

TEST_P(DistantLock, ItStaysBehindASetThatOnlyTheLeaderHas) {
  stop_commits();
  for (size_t i = 0; i < 2; ++i) world().network().cut(agent(0), follower(i));
  const uint64_t receipts = leader().core().counters().receipts;
  ASSERT_FALSE(is_told(*holder, set("untold")));
  ASSERT_EQ(leader().core().counters().receipts, receipts + 1);
  ASSERT_FALSE(is_told(*holder, Unlock{{name}}));
  EXPECT_EQ(early_grants(), 0);
}

// Its heirs are known only as of the last unlock that has applied.
TEST_P(DistantLock, ItStaysBehindAToldUnlock) {
  stop_commits();
  ASSERT_TRUE(is_told(*holder, Unlock{{other}}));
  ASSERT_TRUE(is_told(*holder, set("told")));
  ASSERT_TRUE(is_told(*holder, Unlock{{name}}));
  EXPECT_EQ(early_grants(), 0);
}

TEST_P(DistantLock, ItPassesOnBehindAToldLockOnAnotherName) {
  const Key inner = Key::of("N", 3);
  stop_commits();
  ASSERT_TRUE(is_told(*holder, Lock{{inner}}));
  ASSERT_TRUE(is_told(*holder, Unlock{{name}}));
  ASSERT_TRUE(await(grant, 20ms).ok());
  world().clients().front().pause();
  leader().cut_power();
  EXPECT_EQ(call(*heir, lock_now(inner)).status, Status::lock_timeout);
}

TEST_P(DistantLock, TheHeirsSetIsToldOnlyOnceItsGrantHasCommitted) {
  stop_commits();
  ASSERT_TRUE(is_told(*holder, Unlock{{name}}));
  ASSERT_TRUE(await(grant, 20ms).ok());
  EXPECT_FALSE(is_told(*heir, set("heir")));
}

TEST_P(DistantLock, EachSetAndUnlockOfItsHoldersInTurnGetsAReceipt) {
  constexpr uint64_t kTurns = 20;
  for (uint64_t turn = 0; turn < kTurns; ++turn) {
    ASSERT_TRUE(call(*holder, set(std::to_string(turn))).ok());
    const Pending unlocked = start(*holder, Unlock{{name}});
    const Pending again = start(*holder, Lock{{name}});
    ASSERT_TRUE(await(grant).ok());
    grant = again;
    std::swap(holder, heir);
  }
  run(100ms);
  EXPECT_GE(leader().core().counters().receipts, 2 * kTurns - 4);
  end_in_mid_call();
}

}  // namespace
}  // namespace larch::sim
