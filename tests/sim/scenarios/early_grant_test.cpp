#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

// One session holds a lock, and its heir, on the other agent, will wait for it.
class EarlyGrant : public Scenario {
 protected:
  void begin_with(const sim::Setup& setup = quiet()) {
    begin(setup);
    holder = &open(0);
    heir = &open(1);
    third = &open(0);
    ASSERT_TRUE(call(*holder, Lock{{name}}).ok());
  }
  Pending queue(Caller& caller, std::optional<std::chrono::milliseconds> timeout = {}) {
    Pending grant = start(caller, Lock{{name}, LockMode::exclusive, timeout});
    run(50ms);
    return grant;
  }
  bool is_granted_early(const Pending& grant, const Command& unlock) {
    stop_commits();
    const uint64_t before = leader().core().counters().early_grants;
    start(*holder, unlock);
    // The heir's agent may be holding the grant back for its range.
    return await(grant, 20ms).ok() || leader().core().counters().early_grants > before;
  }
  void replace_leader() {
    ServerProcess& old = leader();
    old.kill();
    run(1500ms);
    world().network().mend_all();
    old.start();
    run(500ms);
  }
  // The heir is told, the leader dies, and the holder sleeps before it can repeat its unlock.
  void lose_the_unlock(const Pending& grant) {
    for (size_t i = 0; i < 2; ++i)
      world().network().cut(agent(0), follower(i));  // Or a keeper would have it.
    ASSERT_TRUE(is_granted_early(grant, Unlock{{name}}));
    ASSERT_TRUE(grant->has_value());
    holder_process().pause();
    replace_leader();
  }
  Process& holder_process() { return world().clients().front(); }
  uint32_t format() { return leader().core().health(leader().now()).format; }

  const Key name = Key::of("N", 1);
  const Key other = Key::of("N", 2);
  Caller* holder = nullptr;
  Caller* heir = nullptr;
  Caller* third = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, EarlyGrant, some_seeds());

TEST_P(EarlyGrant, TheHoldersFirstWritesWakeItsHeirAndNoLaterOnes) {
  begin_with();
  const Pending grant = queue(*heir);
  const uint64_t& wakings = agent(1).counters().wakings_ahead;
  const auto wakings_by_writes = [&](int count) {
    const uint64_t before = wakings;
    for (int write = 0; write < count; ++write) EXPECT_TRUE(call(*holder, Update(Set{name, "1"})).ok());
    run(50ms);
    return wakings - before;
  };
  EXPECT_EQ(wakings_by_writes(1), 1);
  EXPECT_EQ(wakings_by_writes(10), 3);
  ASSERT_TRUE(call(*holder, Unlock{{name}}).ok());
  EXPECT_TRUE(await(grant).ok());
}

TEST_P(EarlyGrant, NobodyPassesItWhileOtherWaitsArePutOff) {
  sim::Setup setup = quiet();
  setup.state.least_work_on_waits = setup.state.lock_work_per_millisecond = 0;
  begin_with(setup);
  const Pending grant = queue(*heir);
  ASSERT_TRUE(call(*holder, Unlock{{name}}).ok());
  ASSERT_TRUE(await(grant).ok());
  EXPECT_EQ(call(*third, lock_now(name.child(1))).status, Status::lock_timeout);
}

TEST_P(EarlyGrant, ItOutlastsItsTimeoutAndTwoLeaders) {
  begin_with();
  const Pending grant = queue(*heir, 600ms);
  const Pending next = queue(*third);
  lose_the_unlock(grant);
  replace_leader();
  const Pending written = start(*heir, Update(Set{name, "heir"}));
  run(1s);
  EXPECT_FALSE(written->has_value());

  holder_process().resume();
  EXPECT_TRUE(await(written).ok());
  EXPECT_FALSE(next->has_value());
  EXPECT_TRUE(call(*heir, Unlock{{name}}).ok());
  EXPECT_GT(await(next).number, await(grant).number);
  EXPECT_FALSE(await(next).flag);
}

TEST_P(EarlyGrant, ItStandsIfTheOldHolderNeverWakes) {
  begin_with();
  lose_the_unlock(queue(*heir, 600ms));
  EXPECT_TRUE(await(start(*heir, Update(Set{name, "heir"})), 12s).ok());
  EXPECT_EQ(call(*third, lock_now(name)).status, Status::lock_timeout);
}

TEST_P(EarlyGrant, AnHeirThatWasToldNothingStillTimesOut) {
  begin_with();
  const Pending grant = queue(*heir, 600ms);
  replace_leader();
  EXPECT_EQ(await(grant, 1s).status, Status::lock_timeout);
}

TEST_P(EarlyGrant, TheNextHolderHearsOfAnHeirThatExpiredBeforeTheLogHadItsGrant) {
  begin_with();
  const Pending grant = queue(*heir);
  const Pending next = queue(*third);
  world().admin().give({"session_end", heir->session().id().value});
  run(6s);
  lose_the_unlock(grant);
  ASSERT_TRUE(run_until([&] { return tally("sessions expired") == 1; }, 6s));
  holder_process().resume();
  EXPECT_TRUE(await(next).flag);
  EXPECT_EQ(tally("sessions expired"), 1);
  // Random seeds get here about once in 1,500.
  EXPECT_EQ(tally("sessions that expired with a grant that the log lacked"), 1);
}

TEST_P(EarlyGrant, ACancelThatArrivedFirstWins) {
  begin_with();
  const Pending grant = queue(*heir);
  stop_commits();
  heir->session().cancel_lock();
  run(10ms);
  EXPECT_FALSE(is_granted_early(grant, Unlock{{name}}));
  world().heal();
  EXPECT_EQ(await(grant).status, Status::cancelled);
}

TEST_P(EarlyGrant, NoneOvertakesTheHoldersWrite) {
  begin_with();
  const Pending grant = queue(*heir);
  stop_commits();
  start(*holder, Update(Set{name, "holder"}));
  EXPECT_FALSE(is_granted_early(grant, Unlock{{name}}));
}

TEST_P(EarlyGrant, NoneGoesToAWaitThatIsAboutToEnd) {
  begin_with();
  EXPECT_FALSE(is_granted_early(queue(*heir, 200ms), Unlock{{name}}));
}

TEST_P(EarlyGrant, NoneComesOfALeaderWhoseLeaseHasLapsed) {
  sim::Setup setup = quiet();
  setup.raft.lease = 150ms;
  begin_with(setup);
  const Pending grant = queue(*heir);
  ServerProcess& first = leader();
  stop_commits();
  run(170ms);
  EXPECT_FALSE(is_granted_early(grant, Unlock{{name}}));
  EXPECT_TRUE(first.leads());
}

TEST_P(EarlyGrant, NoneComesOfAnUnlockThatFreesAnotherNameToo) {
  begin_with();
  ASSERT_TRUE(call(*holder, Lock{{other}}).ok());
  EXPECT_FALSE(
      is_granted_early(queue(*heir), GetParam() % 2 == 0 ? Command(UnlockAll{}) : Unlock{{name, other}}));
}

TEST_P(EarlyGrant, NoneComesOfAnUnlockOfAnotherNameOrMode) {
  begin_with();
  const Unlock unlock = GetParam() % 2 == 0 ? Unlock{{other}} : Unlock{{name}, LockMode::shared};
  EXPECT_FALSE(is_granted_early(queue(*heir), unlock));
  end_in_mid_call();
}

TEST_P(EarlyGrant, NoneComesOfARepeatOfAnEarlierUnlock) {
  begin_with();
  world().network().cut(leader(), agent(0));
  start(*holder, Unlock{{name}});
  const Pending again = queue(*holder);
  const Pending grant = queue(*heir);
  EXPECT_TRUE(await(again).ok());
  run(100ms);
  EXPECT_FALSE(grant->has_value());
  end_in_mid_call();
}

TEST_P(EarlyGrant, NoneHidesAHolderThatExpired) {
  begin_with();
  queue(*heir);
  const Pending next = queue(*third);
  world().admin().give({"session_end", heir->session().id().value});
  run(6s);
  world().clients()[1].pause();
  replace_leader();
  ASSERT_TRUE(run_until([&] { return tally("sessions expired") == 1; }, 6s));
  run(100ms);
  start(*holder, Unlock{{name}});
  EXPECT_TRUE(await(next).flag);
}

}  // namespace
}  // namespace larch::sim
