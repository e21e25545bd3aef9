#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

class Replication : public Scenario {
 protected:
  const Key key = Key::of("P", 1);

  // It will read them when it wakes, and take them for fresh support.
  void pause_with_replies_in_flight(ServerProcess& leader, Caller& writer) {
    start(writer, Set{Key::of("Q"), ""});
    run_until([&] { return leader.raft().last_index() > leader.raft().commit_index(); }, 1s);
    run(100us);
    leader.pause();
    run(5ms);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Replication, some_seeds());
using ReplicationForMinutes = Replication;
INSTANTIATE_TEST_SUITE_P(Seeds, ReplicationForMinutes, one_seed());

TEST_P(Replication, WritesWaitForTheOldCacheLeasesAndNotAlsoForTheElection) {
  begin();
  Caller& writer = open(0);
  keep_writing(writer, 100ms);
  agent(1).pause();  // So it doesn't give its lease up.
  leader().kill();
  const Duration stall = keep_writing(writer, 1s);
  const Duration leases = world().setup().raft.lease + world().setup().server.cache_grace;
  EXPECT_GT(stall, leases - 20ms);
  EXPECT_LT(stall, leases + 40ms);
  agent(1).resume();
}

TEST_P(Replication, ALeaderThatWakesDeposedServesNoStaleRead) {
  sim::Setup setup = quiet();
  setup.server.cache_grace = 0ms;  // So that the new leader writes before the old one's agent gives up on it.
  begin(setup);
  Caller& reader = open(0);
  Caller& writer = open(1);
  ASSERT_TRUE(call(reader, Set{key, "old"}).ok());
  ServerProcess& deposed = leader();
  ServerProcess& second = follower(0);
  ServerProcess& third = follower(1);
  pause_with_replies_in_flight(deposed, writer);
  for (ServerProcess* other : {&second, &third}) {
    cut_both_ways(deposed, *other);
    cut_both_ways(agent(0), *other);
  }
  ASSERT_TRUE(call(writer, Set{key, "new"}).ok());
  const Pending get = start(reader, Get{key});
  const Pending order = start(reader, Order{Key::of("P", "")});
  run(5ms);
  deposed.resume();
  run(1s);
  world().heal();
  EXPECT_EQ(await(get).value, "new");
  EXPECT_EQ(await(order).key, key);
}

TEST_P(Replication, ADeposedLeaderDoesNotCallASessionExpiredThatItNeverKnew) {
  sim::Setup setup = quiet();
  setup.server.cache_grace = 0ms;
  begin(setup);
  ServerProcess& deposed = leader();
  const std::vector<ServerProcess*> rest = {&follower(0), &follower(1)};
  Caller& writer = open(0);
  ASSERT_TRUE(call(writer, Set{key, "old"}).ok());
  pause_with_replies_in_flight(deposed, writer);
  for (ServerProcess* server : rest) cut_both_ways(deposed, *server);
  Caller& newcomer = open(1);
  ASSERT_TRUE(call(newcomer, Set{key, "new"}).ok());
  for (ServerProcess* server : rest) server->kill();
  const Pending read = start(newcomer, Get{key});
  deposed.resume();
  run(1s);
  world().heal();
  EXPECT_EQ(await(read).value, "new");
}

TEST_P(Replication, CrashesDuringAStreamOfIncrementsLoseAndDoubleNone) {
  sim::Setup setup = quiet();
  setup.server.flush_after_entries = 37;
  begin(setup);
  Caller& counter = open(0);
  Pending last;
  for (size_t sent = 0; sent < 1000; ++sent) {
    last = start(counter, Increment{key});
    run(10ms);
    if (sent % 50 != 0) continue;
    ServerProcess& victim = world().servers().at(world().timeline().random().below(3));
    victim.kill();
    victim.start();
  }
  EXPECT_EQ(await(last).value, "1000");
}

TEST_P(ReplicationForMinutes, CuttingOneLinkOfTheLeaderStopsNothing) {
  begin();
  Caller& writer = open(0);
  ServerProcess& first = leader();
  ServerProcess& second = follower();
  for (const int directions : {0b11, 0b01, 0b10}) {
    if ((directions & 0b01) != 0) world().network().cut(first, second);
    if ((directions & 0b10) != 0) world().network().cut(second, first);
    EXPECT_LT(keep_writing(writer, 60s), 100ms);
    world().heal();
    EXPECT_LT(keep_writing(writer, 12s), 100ms);
  }
  EXPECT_EQ(world().log().terms_led(), 1);
}

TEST_P(Replication, AWipedFollowerNeedsOneSnapshotThoughItOutlastsTheRetainedLog) {
  sim::Setup setup = quiet();
  setup.raft.retained_bytes = 10'000;
  setup.server.flush_after_entries = 20;
  setup.server.batches_per_durable_check = 1;
  setup.copy_time = 60s;
  begin(setup);
  Caller& writer = open(0);
  keep_writing(writer, 5s);
  ServerProcess& wiped = follower();
  wiped.cut_power();
  wiped.swap_folder({});
  wiped.start();
  EXPECT_LT(keep_writing(writer, 65s), 100ms);
  EXPECT_EQ(wiped.snapshots(), 1);
  EXPECT_TRUE(wiped.raft().verified());
  EXPECT_LT(leader().folder().log.entries.size(), 200);
}

TEST_P(Replication, AnIsolatedLeaderAcknowledgesNeitherARemovalNorAWrite) {
  begin();
  Caller& stranded = open(0);
  Caller& other = open(1);
  ASSERT_TRUE(call(stranded, Set{key, "before"}).ok());
  ServerProcess& isolated = leader();
  const std::vector<ServerProcess*> rest = {&follower(0), &follower(1)};
  for (ServerProcess* server : rest) {
    cut_both_ways(isolated, *server);
    cut_both_ways(agent(0), *server);
  }
  const Pending write = start(stranded, Increment{Key::of("N")});
  for (int attempt = 0; attempt < 100; ++attempt) {
    for (const ServerProcess* server : rest) {
      ASSERT_NE(isolated.raft().remove_member(server->id()), consensus::Change::ok);
    }
    run(10ms);
  }
  ASSERT_TRUE(call(other, Increment{Key::of("N")}).ok());
  EXPECT_FALSE(write->has_value());
  world().heal();
  EXPECT_EQ(await(write).value, "2");
  EXPECT_EQ(world().log().membership().voters(), 3);
}

TEST_P(Replication, AServerThatStoppedOnAFailedSyncComesBackAndAnotherMayBeLost) {
  begin();
  Caller& writer = open(0);
  ServerProcess& failed = follower();
  failed.stall_log(1s);
  keep_writing(writer, 500ms);
  failed.kill();  // What it had not synced is lost.
  EXPECT_LT(keep_writing(writer, 1s), 100ms);
  failed.start();
  const Result before = call(writer, Get{Key::of("N")});
  leader().cut_power();
  EXPECT_EQ(call(open(1), Get{Key::of("N")}), before);
}

TEST_P(Replication, AnOldDiskAndALaggingFollowerWaitForTheServerThatHasTheWrite) {
  begin();
  Caller& writer = open(0);
  ServerProcess& first = leader();
  ServerProcess& restored = follower(0);
  ServerProcess& lagging = follower(1);
  const Folder backup = restored.folder();
  lagging.kill();
  ASSERT_TRUE(call(writer, Set{key, "acknowledged"}).ok());
  first.kill();
  restored.cut_power();
  restored.swap_folder(backup);
  restored.start();
  lagging.start();
  const Pending read = start(open(1), Get{key});
  run(5s);
  EXPECT_EQ(world().leader(), nullptr);
  first.start();
  EXPECT_EQ(await(read).value, "acknowledged");
}

TEST_P(Replication, APowerCutEverywhereLosesNoWriteSessionOrLock) {
  begin();
  Caller& holder = open(0);
  ASSERT_TRUE(call(holder, lock_now(key)).ok());
  ASSERT_TRUE(call(holder, Set{key, "kept"}).ok());
  for (ServerProcess& server : world().servers()) server.cut_power();
  run(60s);
  world().heal();
  EXPECT_EQ(call(holder, Get{key}).value, "kept");
  EXPECT_EQ(call(open(1), lock_now(key)).status, Status::lock_timeout);
}

TEST_P(Replication, AfterAPowerCutEverywhereNoWriteWaitsForOldCacheLeases) {
  begin();
  Caller& writer = open(0);
  for (ServerProcess& server : world().servers()) server.cut_power();
  const Pending write = start(writer, Set{key, "new"});
  run(4s);
  world().heal();
  leader();
  EXPECT_TRUE(await(write, 250ms).ok());
}

// In simulated time, so these bound the timeouts and the rounds of messages, not any machine's speed.
TEST_P(Replication, StallsStayWithinTheirBounds) {
  begin();
  Caller& writer = open(0);
  const auto stall_after = [&](const Task& fault) {
    EXPECT_TRUE(call(open(1), Get{key}).ok());
    fault();
    const Duration stall = keep_writing(writer, 3s);
    world().heal();
    run(12s);
    return stall;
  };
  EXPECT_LT(stall_after([&] { leader().kill(); }), 1s);
  EXPECT_LT(stall_after([&] { leader().cut_power(); }), 2s);
  EXPECT_LT(stall_after([&] { leader().pause(); }), 2s);
  EXPECT_LT(stall_after([&] { follower().cut_power(); }), 100ms);
  EXPECT_LT(stall_after([&] { world().admin().give({"transfer"}); }), 100ms);
}

}  // namespace
}  // namespace larch::sim
