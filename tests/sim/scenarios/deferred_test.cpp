#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

// Two sessions on two agents, far from the servers.
class Deferred : public Scenario {
 protected:
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.weather.latency = 2ms;
    begin(setup);
    for (AgentProcess& each : world().agents()) {
      while (!each.lease_table()) {  // Some start without one, and so give no copies.
        each.kill();
        each.start();
      }
    }
    first = &open(0);
    second = &open(1);
    ASSERT_TRUE(call(*first, Set{queue.child(0), ""}).ok());
    ASSERT_TRUE(call(*second, Set{running, ""}).ok());
  }
  static bool is_accepted(Caller& caller, const Command& command) {
    const auto answered = std::make_shared<bool>();
    caller.defer(command, [answered](const Result& result) { *answered = result.ok(); });
    return *answered;
  }
  static Callback into(const Pending& pending) {
    return [pending](Result result) { *pending = std::move(result); };
  }
  static Pending start_barrier(Caller& caller) {
    Pending pending = std::make_shared<std::optional<Result>>();
    caller.barrier(into(pending));
    return pending;
  }
  void make_cached(Caller& caller, const Read& read) {
    for (int i = 0; i < 8; ++i) {
      is_accepted(caller, Update(Set{chart, ""}));
      await(start(caller, read));
    }
  }
  uint64_t requests() { return leader().core().counters().requests; }

  const Key chart = Key::of("PAT", 7);
  const Key queue = Key::of("Q", 1);
  const Key running = Key::of("RUN", 1);
  Caller* first = nullptr;
  Caller* second = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Deferred, some_seeds());

TEST_P(Deferred, AWholeSaveAndItsUnlockAreOneRequestWhichOutlivesItsLeader) {
  ASSERT_TRUE(call(*first, Lock{{chart}}).ok());
  const Pending grant = start(*second, Lock{{chart}});
  run(50ms);
  const uint64_t before = requests();
  for (int i = 1; i <= 25; ++i) ASSERT_TRUE(is_accepted(*first, Update(Set{chart.child(i), "saved"})));
  ASSERT_TRUE(is_accepted(*first, Unlock{{chart}}));
  ASSERT_TRUE(await(start_barrier(*first)).ok());
  EXPECT_EQ(requests(), before + 1);
  ServerProcess& old = leader();
  old.cut_power();
  old.swap_folder({});
  ASSERT_TRUE(await(grant).ok());
  EXPECT_EQ(call(*second, Get{chart.child(25)}).value, "saved");
}

TEST_P(Deferred, NeitherTheBarrierNorTheNextHolderHearsOfWritesThatOnlyTheLeaderHas) {
  ASSERT_TRUE(call(*first, Lock{{chart}}).ok());
  const Pending grant = start(*second, Lock{{chart}});
  run(50ms);
  stop_commits();
  for (size_t i = 0; i < 2; ++i) world().network().cut(agent(0), follower(i));
  ASSERT_TRUE(is_accepted(*first, Update(Set{chart, "unsafe"})));
  ASSERT_TRUE(is_accepted(*first, Unlock{{chart}}));
  const Pending barrier = start_barrier(*first);
  run(100ms);
  EXPECT_FALSE(barrier->has_value());
  EXPECT_FALSE(grant->has_value());
}

TEST_P(Deferred, AFailedWriteStopsAllThatFollowsAndTheNextHolderIsWarned) {
  ASSERT_TRUE(call(*first, Lock{{chart}}).ok());
  ASSERT_TRUE(is_accepted(*first, Update(SetExtract{chart, "x", 1 << 21, 1 << 21})));
  run(1500us);
  ASSERT_TRUE(is_accepted(*first, Update(Set{chart, "later"})));
  ASSERT_TRUE(is_accepted(*first, Unlock{{chart}}));
  EXPECT_EQ(await(start_barrier(*first)).status, Status::expired);
  EXPECT_EQ(call(*second, lock_now(chart)).status, Status::lock_timeout);
  EXPECT_EQ(call(*first, CloseSession{}).status, Status::expired);
  EXPECT_TRUE(call(*second, lock_now(chart)).flag);
  EXPECT_EQ(call(*second, Get{chart}).value, std::nullopt);
}

TEST_P(Deferred, AHolderThatNeverHearsOfItsFailedWriteDoubtsItsLockBeforeAnotherGetsIt) {
  ASSERT_TRUE(call(*first, Lock{{chart}}).ok());
  const Pending grant = start(*second, Lock{{chart}});
  ASSERT_TRUE(is_accepted(*first, Update(SetExtract{chart, "x", 1 << 21, 1 << 21})));
  for (ServerProcess& server : world().servers()) world().network().cut(server, agent(0));
  ASSERT_TRUE(run_until([&] { return tally("batches that failed") == 1; }, 100ms));
  EXPECT_TRUE(await(grant, 12s).flag);
  EXPECT_EQ(first->diary().session->state(), SessionState::in_doubt);
}

// One queues work and looks for a worker, while the worker resigns and looks for work.
TEST_P(Deferred, TwoSessionsNeverEachMissTheOthersWrite) {
  const Read worker = Data{running};
  const Read work = Data{queue.child(1)};
  run(1s);
  make_cached(*first, worker);
  make_cached(*second, work);
  ASSERT_TRUE(is_accepted(*first, Update(Set{queue.child(1), "job"})));
  ASSERT_TRUE(is_accepted(*second, Update(Kill{running})));
  const Pending sees_worker = start(*first, worker);
  const Pending sees_work = start(*second, work);
  EXPECT_TRUE(await(sees_worker).number == 0 || await(sees_work).number == 1);
}

}  // namespace
}  // namespace larch::sim
