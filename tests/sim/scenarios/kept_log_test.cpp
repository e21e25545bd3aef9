#include "base/codec.h"
#include "sim/scenarios/scenario.h"

// A server comes back after Raft's logs have moved on.
namespace larch::sim {
namespace {

class KeptLog : public Scenario {
 protected:
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.raft.retained_bytes = 2000;
    setup.raft.hold_grace = 100ms;
    setup.server.batches_per_durable_check = 1;
    begin(setup);
    clerk = &open(0);
    keep_writing(*clerk, 200ms);
    away = &follower();
    away->folder().store.start_flush();
    away->kill();
    left_at = away->folder().store.bookmark().index;
    keep_writing(*clerk, 3s);
    for (ServerProcess* other : others()) other->folder().store.start_flush();
    keep_writing(*clerk, 100ms);
    ASSERT_GT(leader().folder().log.start.index, left_at + 100);
  }
  std::vector<ServerProcess*> others() {
    std::vector<ServerProcess*> found;
    for (ServerProcess& server : world().servers()) {
      if (server.running() && &server != away) found.push_back(&server);
    }
    return found;
  }
  void come_back() {
    const Index committed = leader().raft().commit_index();
    away->start();
    EXPECT_TRUE(run_until([&] { return away->raft().commit_index() > committed; }, 20s));
  }

  Caller* clerk = nullptr;
  ServerProcess* away = nullptr;
  Index left_at;
};
INSTANTIATE_TEST_SUITE_P(Seeds, KeptLog, some_seeds());

TEST_P(KeptLog, ServesWhoeverLeadsThoughEachServerHasAGap) {
  ServerProcess& first = leader();
  first.kill();
  first.start();
  others().at(0)->folder().log.kept.erase(left_at + 20);
  others().at(1)->folder().log.kept.erase(left_at + 40);
  others().at(0)->folder().log.kept.erase(left_at + 60);
  come_back();
  EXPECT_EQ(away->snapshots(), 0);
}

TEST_P(KeptLog, AGapOnEveryServerCostsACopyAndRaftHearsOfWhatCameBefore) {
  for (ServerProcess* other : others()) other->folder().log.kept.erase(left_at + 50);
  come_back();
  EXPECT_EQ(away->snapshots(), 1);
  EXPECT_EQ(tally("catch-ups from kept log"), 1) << "the store moved behind Raft's back";
}

TEST_P(KeptLog, ACrashJustAfterCatchingUpLosesNoStore) {
  come_back();
  run(50ms);
  away->kill();
  ASSERT_GE(away->folder().store.bookmark().index, away->folder().log.start.index)
      << "the store ends before the log begins";
}

TEST_P(KeptLog, IsNotAppliedToAStoreOfAnotherHistory) {
  state::MemoryStore& store = away->folder().store;
  auto position = codec::decode<consensus::SnapshotPosition>(store.bookmark().consensus);
  position.term = position.term - 1;
  store.write({.bookmark = {position.index, codec::encode(position)}});
  store.start_flush();
  come_back();
  EXPECT_EQ(away->snapshots(), 1) << "two histories were joined";
}

}  // namespace
}  // namespace larch::sim
