#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

// A subscriber that checks all that it is told stays with one follower.
class News : public Scenario {
 protected:
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.has_subscriber = true;
    setup.raft.retained_bytes = setup.raft.memory_bytes = setup.raft.held_bytes = 0;
    setup.server.flush_after_entries = setup.server.batches_per_durable_check = 1;
    begin(setup);
    clerk = &open(0);
    write("old");
    home = &follower();
    world().subscriber().stay_with(home->id());
    run(3s);
    ASSERT_GT(home->core().publisher().ranges(), 0);
  }
  void write(const std::string& value) { ASSERT_TRUE(call(*clerk, Set{Key::of("B", 1), value}).ok()); }
  void take_away_its_rights() {
    const std::string rights = "read ^D";
    const auto on_done = [this, rights] {
      world().history().rights().on_yes(world().subscriber().name(), rights);
    };
    world().admin().give(
        {.verb = "rights_set", .subject = world().agents().size(), .on_done = on_done, .rights = rights});
    ASSERT_TRUE(run_until([&] { return world().admin().idle(); }, 5s));
  }

  Caller* clerk = nullptr;
  ServerProcess* home = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, News, some_seeds());

TEST_P(News, AServerThatIsRebuiltEndsItsSubscriptions) {
  cut_from_servers(*home);
  write("new");
  keep_writing(*clerk, 3s);
  const uint64_t before = home->core().counters().subscriptions;
  world().network().mend_all();
  EXPECT_TRUE(run_until([&] { return home->core().counters().subscriptions > before; }, 20s));
}

TEST_P(News, RangesOfAnotherHistoryAreNotResumed) {
  const uint64_t before = tally("subscriptions that began empty");
  world().subscriber().come_from_another_history();
  run(1s);
  EXPECT_EQ(tally("subscriptions that began empty"), before + 1);
}

TEST_P(News, NorAreThoseThatItMayNoLongerRead) {
  world().subscriber().pause();
  take_away_its_rights();
  const uint64_t before = tally("ranges dropped by news");
  world().subscriber().resume();
  run(1s);
  EXPECT_GT(tally("ranges dropped by news"), before);
}

TEST_P(News, AFollowerThatIsCutOffServesNoOldRights) {
  world().subscriber().set_wants_fresh(false);
  run(500ms);
  cut_from_servers(*home);
  take_away_its_rights();
  const uint64_t before = tally("unleased reads");
  run(2s);
  EXPECT_EQ(tally("unleased reads"), before);
  world().subscriber().set_wants_fresh(true);
}

}  // namespace
}  // namespace larch::sim
