#include "sim/scenarios/scenario.h"

// Tables go bad, and the logs beside them stay sound.
namespace larch::sim {
namespace {

using consensus::StoreHealth;

class DamagedStores : public Scenario {
 protected:
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.raft.retained_bytes = 2000;
    setup.server.flush_after_entries = 10;
    setup.server.batches_per_durable_check = 1;
    setup.copy_time = 8s;
    begin(setup);
    clerk = &open(0);
    keep_writing(*clerk, 1s);
    ASSERT_EQ(call(*clerk, dose()).value, "1");
    run(200ms);
  }
  static Update dose() { return Increment{Key::of("PAT", 7, "DOSE"), "1"}; }
  static void lose_store(ServerProcess& server) {
    server.kill();
    server.folder().store = {};
    ASSERT_TRUE(server.folder().has_lost_store());
    server.start();
  }
  static StoreHealth health_of(ServerProcess& server) { return server.raft().store_health(); }

  Caller* clerk = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, DamagedStores, some_seeds());

TEST_P(DamagedStores, TwoThatAreLostStillElectAndCommitWhileTheyAreCopied) {
  ServerProcess& first = leader();
  ServerProcess& second = follower();
  lose_store(first);
  lose_store(second);
  EXPECT_EQ(call(*clerk, dose()).value, "2");
  EXPECT_EQ(health_of(first), StoreHealth::absent);
  EXPECT_EQ(health_of(second), StoreHealth::absent);
}

TEST_P(DamagedStores, OneThatIsLostLeadsForAMomentIfItsLogIsTheLongest) {
  ServerProcess& first = leader();
  ServerProcess& second = follower(0);
  ServerProcess& sound = follower(1);
  sound.kill();
  ASSERT_EQ(call(*clerk, dose()).value, "2");
  run(20ms);
  lose_store(first);
  lose_store(second);
  sound.start();
  EXPECT_EQ(call(*clerk, dose()).value, "3");
  EXPECT_TRUE(sound.leads());
  EXPECT_GT(first.core().counters().terms_led + second.core().counters().terms_led, 0);
}

TEST_P(DamagedStores, ALeaderLosesItsOwnBesideAReplacedDisk) {
  ServerProcess& first = leader();
  ServerProcess& replaced = follower();
  replaced.kill();
  replaced.swap_folder({});
  replaced.start();
  run(500ms);
  lose_store(first);
  EXPECT_EQ(call(*clerk, dose()).value, "2");
}

TEST_P(DamagedStores, TwoThatAreFlawedKeepApplyingSoThatEitherCanTakeOver) {
  ServerProcess& first = leader();
  ServerProcess& second = follower(0);
  ServerProcess& sound = follower(1);
  first.find_flaw();
  second.find_flaw();
  EXPECT_LT(keep_writing(*clerk, 1s), 500ms);
  ASSERT_TRUE(sound.leads());
  EXPECT_EQ(health_of(first), StoreHealth::flawed);
  isolate(sound);
  sound.pause();
  EXPECT_EQ(call(*clerk, dose()).value, "2");
  sound.resume();
}

TEST_P(DamagedStores, AClusterServesOnThoughEveryOneIsFlawed) {
  ServerProcess& first = leader();
  for (ServerProcess& server : world().servers()) {
    if (server.running()) server.find_flaw();
  }
  EXPECT_LT(keep_writing(*clerk, 5s), 1s);
  EXPECT_EQ(tally("snapshots installed"), 0);
  first.folder().store_is_flawed = false;  // For the audit.
  first.raft().set_store_flawed(false);
}

}  // namespace
}  // namespace larch::sim
