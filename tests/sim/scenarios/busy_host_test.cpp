#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

class BusyHost : public Scenario {
 protected:
  void SetUp() override {
    begin();
    writer = &open(0);
    first = &leader();
    run_with(6s, {});
  }

  // Each of these machines loses so many cores to its host.
  void run_with(Duration span, const std::map<ServerProcess*, double>& cores) {
    for (const Time end = now() + span; now() < end;) {
      for (ServerProcess& server : world().servers()) {
        if (!server.running()) continue;
        const Instant before = std::exchange(sampled_[&server], server.now());
        if (cores.contains(&server))
          stolen_[&server] += duration_of(seconds_in(server.now() - before) * cores.at(&server));
        server.core().on_stolen(server.now(), stolen_[&server]);
      }
      EXPECT_LT(keep_writing(*writer, server::StealWatch::kSamplePeriod), 500ms);
    }
  }

  Caller* writer = nullptr;
  ServerProcess* first = nullptr;

 private:
  std::map<ServerProcess*, Instant> sampled_;
  std::map<ServerProcess*, Duration> stolen_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, BusyHost, some_seeds());

TEST_P(BusyHost, ALeaderOnOneHandsOverToACalmFollower) {
  ServerProcess& calm = follower(GetParam() % 2);
  run_with(4s, {{first, 2}, {&follower(1 - GetParam() % 2), 1}});
  EXPECT_EQ(&leader(), &calm);
  EXPECT_EQ(world().log().terms_led(), 2);
}

TEST_P(BusyHost, ALeaderStaysIfItLosesLittleOrItsFollowersLoseMuchToo) {
  run_with(10s, {{first, 0.4}});
  follower(0).kill();
  run_with(10s, {{first, 2}, {&follower(1), 1.5}});
  EXPECT_EQ(world().log().terms_led(), 1);
}

TEST_P(BusyHost, OnePauseMovesNothing) {
  run_with(1ms, {{first, 8}});
  run_with(5s, {});
  EXPECT_EQ(world().log().terms_led(), 1);
}

TEST_P(BusyHost, ServersOnOneMachineKeepTheirLeaderThoughItSeesEachBurstFirst) {
  const std::map<ServerProcess*, double> followers{{&follower(0), 8}, {&follower(1), 8}};
  auto all = followers;
  all[first] = 8;
  for (const Duration burst : {250ms, 1000ms, 4000ms}) {
    run_with(1ms, {{first, 8}});
    run_with(1ms, {{first, 8}});
    run_with(burst, all);
    run_with(1ms, followers);
    run_with(4s, {});
  }
  EXPECT_EQ(world().log().terms_led(), 1);
}

TEST_P(BusyHost, AFollowerThatHasJustStartedIsNotTakenForCalm) {
  const std::map<ServerProcess*, double> all{{first, 2}, {&follower(0), 2}, {&follower(1), 2}};
  run_with(4s, all);
  follower(0).kill();
  follower(0).start();
  run_with(6s, all);
  EXPECT_EQ(world().log().terms_led(), 1);
}

TEST_P(BusyHost, TroubleThatComesWithTheLeadMovesItOnceAMinuteFromEachServer) {
  for (int second = 0; second < 55; ++second) run_with(1s, {{&leader(), 2}});
  EXPECT_LE(world().log().terms_led(), 4);
}

}  // namespace
}  // namespace larch::sim
