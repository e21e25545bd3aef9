#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

class Upgrade : public Scenario {
 protected:
  void begin_with(std::string_view layout) {
    sim::Setup setup = quiet();
    setup.format = kBaseFormat;
    setup.lay_out(layout);
    begin(setup);
    leader();
  }
  ServerProcess& server(uint64_t id) { return world().server({id}); }
  uint32_t format() { return world().log().membership().format; }

  static void restart(ServerProcess& process, uint32_t newest_format) {
    process.kill();
    process.install_release(newest_format);
    process.start();
  }
  void roll(uint64_t id, uint32_t newest_format) {
    restart(server(id), newest_format);
    run(2s);
  }
  void roll_all(uint32_t newest_format) {
    for (uint64_t id = 1; id <= world().setup().servers; ++id) roll(id, newest_format);
  }
  bool confirms() {
    const uint64_t before = tally(std::string("orders done: ") + "format_raise");
    world().admin().give({"format_raise", kNextFormat});
    EXPECT_TRUE(run_until([this] { return world().admin().idle(); }, 10s));
    return tally(std::string("orders done: ") + "format_raise") > before;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Upgrade, some_seeds());

TEST_P(Upgrade, TheFormatWaitsForTheOperatorAndForEveryKindOfMember) {
  begin_with("vvr|vv|a");
  Caller& writer = open(0);
  EXPECT_TRUE(call(writer, lock_now(Key::of("Held"))).ok());
  roll_all(kNextFormat);
  for (uint64_t id = 1; id <= 6; ++id) {
    roll(id, kNewestFormat);
    EXPECT_FALSE(confirms()) << id;
    roll(id, kNextFormat);
    server(id).kill();
    run(2s);
    EXPECT_FALSE(confirms()) << id;
    roll(id, kNextFormat);
  }
  EXPECT_EQ(format(), kBaseFormat);

  EXPECT_TRUE(confirms());
  keep_writing(writer, 1s);
  for (uint64_t id = 1; id <= 6; ++id) EXPECT_EQ(server(id).folder().format, kNextFormat) << id;
  for (uint64_t id = 1; id <= 5; ++id) EXPECT_EQ(server(id).machine().format(), kNextFormat) << id;
  EXPECT_EQ(call(open(1), lock_now(Key::of("Held"))).status, Status::lock_timeout);
}

TEST_P(Upgrade, AClusterWhoseLastUpgradeIsUnconfirmedGoesOnlyAllAtOnce) {
  begin_with("vvv");
  for (const uint64_t id : {1, 2, 3}) restart(server(id), kNewestFormat - 1);
  Caller& writer = open(0);
  roll(3, kNewestFormat);
  keep_writing(writer, 1s);
  EXPECT_FALSE(server(3).raft().leader());
  EXPECT_NE(server(3).core().health(server(3).now()).raft.advice.find("Go back"), std::string::npos);

  for (const uint64_t id : {1, 2}) restart(server(id), kNewestFormat);
  keep_writing(writer, 2s);
  EXPECT_TRUE(server(3).raft().leader());
}

TEST_P(Upgrade, AnOldServerOnAnEmptyDiskTakesNothingFromAConfirmedCluster) {
  begin_with("vvv");
  Caller& writer = open(0);
  roll_all(kNextFormat);
  ASSERT_TRUE(confirms());
  ServerProcess& late = follower();
  late.kill();
  late.swap_folder({});
  roll(late.id().value, kNewestFormat);
  keep_writing(writer, 1s);
  EXPECT_FALSE(late.raft().last_index());
  EXPECT_NE(late.core().health(late.now()).raft.advice.find("Install the newer"), std::string::npos);

  roll(late.id().value, kNextFormat);
  EXPECT_TRUE(run_until([&] { return late.raft().verified(); }, 10s));
}

TEST_P(Upgrade, AServerThatGoesBackAtTheLastMomentIsNotLeftBehind) {
  begin_with("vvv");
  Caller& writer = open(0);
  roll_all(kNextFormat);
  ServerProcess& late = follower(0);
  ServerProcess& other = follower(1);
  late.kill();
  EXPECT_FALSE(confirms());
  roll(late.id().value, kNewestFormat);
  other.kill();
  EXPECT_TRUE(call(writer, Update(Set{Key::of("After"), "1"})).ok());

  for (const ServerProcess* each : {&other, &late}) roll(each->id().value, kNextFormat);
  EXPECT_TRUE(confirms());
}

TEST_P(Upgrade, AConfirmationThatCrashesCutShortLeavesAClusterThatServes) {
  begin_with(GetParam() % 2 == 0 ? "vvv" : "vvr|vv|a");
  Caller& writer = open(0);
  roll_all(kNextFormat);
  ServerProcess& first = leader();
  world().admin().give({"format_raise", kNextFormat});
  ASSERT_TRUE(run_until([&] { return first.folder().format == kNextFormat; }, 5s));
  run(timeline().random().between(0ms, 150ms));
  for (uint64_t id = 1; id <= world().setup().servers; ++id) {
    if (&server(id) != &first && timeline().random().next() % 2 == 0) continue;
    server(id).cut_power();
    server(id).install_release(kNewestFormat);  // If its folder is closed, the newer one is put back.
    server(id).start();
  }
  ASSERT_TRUE(run_until([this] { return world().admin().idle(); }, 20s));
  EXPECT_TRUE(await(start(writer, Update(Set{Key::of("After"), "1"})), 10s).ok());
  const Index written = leader().raft().commit_index();
  run(5s);
  for (uint64_t id = 1; id <= world().setup().servers; ++id)
    EXPECT_GE(server(id).raft().commit_index(), written) << id;

  roll_all(kNextFormat);
  EXPECT_TRUE(confirms());
}

TEST_P(Upgrade, ARaiseThatNeverCommittedHoldsUpNoServerThatWentBack) {
  begin_with("vvv");
  Caller& writer = open(0);
  roll_all(kNextFormat);
  ServerProcess& stranded = leader();
  const std::array others{&follower(0), &follower(1)};
  // As if the others' folders had been closed, and then put back to older copies.
  for (uint64_t id = 1; id <= 3; ++id) world().log().on_folder_closed({id});
  cut_from_servers(stranded);
  stranded.post([&] {
    consensus::Membership raised = stranded.raft().membership();
    raised.format = kNextFormat;
    stranded.raft().rearrange(raised);
  });
  run(100ms);
  ASSERT_EQ(stranded.folder().format, kNextFormat);
  for (ServerProcess* other : others) restart(*other, kNewestFormat);
  run(2s);
  world().network().mend_all();
  run(5s);

  others.front()->kill();
  EXPECT_TRUE(call(writer, Update(Set{Key::of("After"), "1"})).ok());
  EXPECT_EQ(format(), kBaseFormat);
}

}  // namespace
}  // namespace larch::sim
