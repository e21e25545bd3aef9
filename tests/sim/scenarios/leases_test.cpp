#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

class Leases : public Scenario {
 protected:
  const Key patient = Key::of("P", 1);
};
INSTANTIATE_TEST_SUITE_P(Seeds, Leases, some_seeds());
using LeasesAtScale = Leases;
INSTANTIATE_TEST_SUITE_P(Seeds, LeasesAtScale, one_seed());

TEST_P(Leases, ALeaderWhoseDiskStallsFor30SecondsCostsNoSessionItsLock) {
  begin();
  Caller& holder = open(0);
  ASSERT_TRUE(call(holder, lock_now(patient)).ok());
  ServerProcess& stalled = leader();
  stalled.stall_log(30s);
  stalled.stall_store(30s);
  EXPECT_LT(keep_writing(holder, 35s), 2s);
  EXPECT_NE(&leader(), &stalled);
  EXPECT_EQ(call(open(1), lock_now(patient)).status, Status::lock_timeout);
  EXPECT_EQ(tally("sessions expired"), 0);
}

TEST_P(Leases, AClientThatIsFrozenFor8SecondsKeepsItsLock) {
  begin();
  Caller& holder = open(0);
  ASSERT_TRUE(call(holder, lock_now(patient)).ok());
  run(2s + GetParam() * 190ms);
  world().clients().front().pause();
  run(8s);
  world().clients().front().resume();
  run(4s);
  EXPECT_EQ(call(open(1), lock_now(patient)).status, Status::lock_timeout);
  EXPECT_TRUE(call(holder, Set{patient, "still mine"}).ok());
}

TEST_P(Leases, AnElectionEverySixSecondsNeitherSavesADeadHolderNorEndsALiveOne) {
  begin();
  Caller& dead = open(0);
  Caller& alive = open(1);
  ASSERT_TRUE(call(dead, lock_now(patient)).ok());
  ASSERT_TRUE(call(alive, lock_now(Key::of("P", 2))).ok());
  const Pending waiter = start(open(1), Lock{{patient}});
  agent(0).kill();
  for (int election = 0; election < 15; ++election) {
    ServerProcess& victim = leader();
    victim.kill();
    run(1s);
    victim.start();
    run(5s);
  }
  EXPECT_TRUE(await(waiter, 0s).flag) << "the waiter is told that the last holder expired";
  // The second election comes after 6 s, takes about half a second, and leaves it 5 s.
  EXPECT_GE(dead.diary().expired - dead.diary().renewed, 10s);
  EXPECT_LT(dead.diary().expired - dead.diary().renewed, 12500ms);
  EXPECT_EQ(call(open(1), lock_now(Key::of("P", 2))).status, Status::lock_timeout);
}

TEST_P(Leases, NoRunOfHandOversSavesADeadHolderWhoseAgentLives) {
  begin();
  Caller& dead = open(0);
  ASSERT_TRUE(call(dead, lock_now(patient)).ok());
  world().clients().back().kill();
  for (const Time end = now() + 11s; now() < end; run(timeline().random().between(100ms, 500ms)))
    world().admin().give({"transfer", follower().id().value});
  EXPECT_EQ(tally("sessions expired"), 1);
  ASSERT_TRUE(run_until([this] { return world().admin().idle(); }, 5s));
}

TEST_P(Leases, TermsTooShortForADistantAgentToRenewInExpireNobody) {
  begin();
  Caller& distant = open(0);
  ASSERT_TRUE(call(distant, lock_now(patient)).ok());
  for (ServerProcess& server : world().servers()) {
    world().network().shape(server, agent(0), {.delay = 300ms});
    world().network().shape(agent(0), server, {.delay = 300ms});
  }
  run(5s);
  for (int term = 0; term < 40; ++term) {
    ServerProcess& victim = leader();
    run(700ms);
    victim.kill();
    victim.start();
  }
  run(5s);
  EXPECT_EQ(tally("sessions expired"), 0);
  EXPECT_EQ(call(open(1), lock_now(patient)).status, Status::lock_timeout);
}

TEST_P(Leases, QuickHandoversAndRestartsEndNoDistantHolderAndADeadOneFiveSecondsLater) {
  begin();
  const Key other = Key::of("P", 2);
  ASSERT_TRUE(call(open(0), lock_now(other)).ok());
  ASSERT_TRUE(call(open(1), lock_now(patient)).ok());
  for (ServerProcess& server : world().servers()) {
    world().network().shape(server, agent(0), {.delay = 300ms});
    world().network().shape(agent(0), server, {.delay = 300ms});
  }
  run(5s);
  timeline().after(timeline().random().between(0s, 8s), [this] { agent(1).kill(); });
  for (const Time end = now() + 30s; now() < end;) {
    ServerProcess& next = follower();
    next.kill();
    next.start();
    run(600ms);
    world().admin().give({"transfer", next.id().value});
    ASSERT_TRUE(run_until([this] { return world().admin().idle(); }, 5s));
  }
  run(5300ms);
  EXPECT_EQ(tally("sessions expired"), 1);
  EXPECT_EQ(call(open(0), lock_now(other)).status, Status::lock_timeout);
}

TEST_P(Leases, ALeaseThatIsNearlyOverLastsFiveSecondsUnderANewLeader) {
  begin();
  Caller& dead = open(0);
  ASSERT_TRUE(call(dead, lock_now(patient)).ok());
  agent(0).kill();
  run(dead.diary().renewed + 9700ms - now());
  ServerProcess& first = leader();
  first.post([&first] { first.core().transfer_leadership(first.now()); });
  run(5s);
  EXPECT_NE(&leader(), &first);
  EXPECT_EQ(tally("sessions expired"), 0);
  run(300ms);
  EXPECT_EQ(tally("sessions expired"), 1);
}

TEST_P(Leases, AWaiterWhoseLeaseEndedIsNotGranted) {
  begin();
  Caller& first = open(0);
  Caller& cut_off = open(1);
  ASSERT_TRUE(call(first, lock_now(patient)).ok());
  const Pending second = start(cut_off, Lock{{patient.child(2)}});
  run(100ms);
  const Pending third = start(open(0), Lock{{patient.child(2)}});
  isolate(agent(1));
  run(11s);
  const Pending late_write = start(cut_off, Set{patient.child(2), "late"});
  ASSERT_TRUE(call(first, Unlock{{patient}}).ok());
  EXPECT_TRUE(await(third).ok());
  world().heal();
  EXPECT_EQ(await(second).status, Status::expired);
  EXPECT_EQ(await(late_write).status, Status::expired);
  EXPECT_EQ(call(first, Get{patient.child(2)}), Result{});
}

TEST_P(Leases, AHolderThatIsCutOffDoubtsItsLockBeforeAnotherGetsIt) {
  begin();
  Caller& holder = open(0);
  ASSERT_TRUE(call(holder, lock_now(patient)).ok());
  const SessionId id = holder.session().id();
  isolate(agent(0));
  ASSERT_TRUE(await(start(open(1), Lock{{patient}}), 11s).ok());
  EXPECT_EQ(holder.session().state(), SessionState::in_doubt);
  world().heal();
  EXPECT_EQ(call(holder, Set{patient, "late"}).status, Status::expired);
  EXPECT_EQ(holder.session().id(), id);
}

TEST_P(Leases, NoReadIsAnsweredForASessionWhoseExpiryTheLeaderHasYetToApply) {
  sim::Setup setup = quiet();
  setup.agent.cache_bytes = 0;
  begin(setup);
  cut_both_ways(agent(0), leader());
  run(3s);
  Caller& reader = open(0);
  ASSERT_TRUE(call(reader, Get{patient}).ok());
  world().admin().give({"session_end", reader.session().id().value});
  run(2s);
  run(reader.diary().renewed + 9900ms - now());
  leader().stall_store(1s);
  ASSERT_TRUE(run_until([&] { return tally("sessions expired") == 1; }, 700ms));
  EXPECT_EQ(call(reader, Get{patient}).status, Status::expired);
}

TEST_P(Leases, NoReadWaitsForALockWaitThatIsTimingOut) {
  sim::Setup setup = quiet();
  setup.agent.cache_bytes = 0;
  begin(setup);
  cut_both_ways(agent(0), leader());
  run(3s);
  Caller& relayed = open(0);
  Caller& direct = open(1);
  ASSERT_TRUE(call(relayed, Get{patient}).ok());
  ASSERT_TRUE(call(direct, lock_now(patient)).ok());
  const Pending waiter = start(open(1), Lock{{patient}, LockMode::exclusive, 200ms});
  run(100ms);
  leader().stall_store(1s);
  run(300ms);
  for (Caller* reader : {&relayed, &direct}) EXPECT_TRUE(await(start(*reader, Get{patient}), 100ms).ok());
  EXPECT_FALSE(waiter->has_value());
  EXPECT_EQ(await(waiter).status, Status::lock_timeout);
}

TEST_P(Leases, ADeadAgents400LocksComeFreeBetween10And11SecondsAfterTheirRenewal) {
  begin();
  ClientProcess& client = world().add_client(0);
  std::vector<Caller*> holders;
  for (int64_t number = 0; number < 400; ++number) {
    holders.push_back(&client.open_caller());
    ASSERT_TRUE(call(*holders.back(), lock_now(patient.child(number))).ok());
  }
  agent(0).cut_power();
  ASSERT_TRUE(await(start(open(1), Lock{{patient}}), 11s).ok());
  for (const Caller* holder : holders) {
    EXPECT_GE(holder->diary().expired - holder->diary().renewed, 10s);
    EXPECT_LT(holder->diary().expired - holder->diary().renewed, 11s);
  }
}

TEST_P(Leases, AClientFrozenFor8SecondsKeepsItsSessionAndFor12LosesIt) {
  begin();
  ClientProcess& client = world().add_client(0);
  Caller& holder = client.open_caller();
  ASSERT_TRUE(call(holder, lock_now(patient)).ok());
  for (const auto& [span, status] : {std::pair(8s, Status::ok), std::pair(12s, Status::expired)}) {
    run(GetParam() * 200ms);
    client.pause();
    run(span);
    client.resume();
    EXPECT_EQ(call(holder, Set{patient, "a"}).status, status);
  }
}

TEST_P(LeasesAtScale, SixThousandSessionsOver300ConnectionsSurviveAFailover) {
  sim::Setup setup = quiet();
  setup.agents = 300;
  setup.checks_tables = false;
  begin(setup);
  std::vector<Caller*> holders;
  for (size_t number = 0; number < 6000; ++number) {
    if (number % 20 == 0) world().add_client(number / 20);
    holders.push_back(&world().clients().back().open_caller());
    holders.back()->execute(lock_now(Key::of("P", static_cast<int64_t>(number))), [](const Result&) {});
  }
  run(1s);
  ASSERT_EQ(tally("locks granted"), 6000);
  leader().kill();
  size_t resumed = 0;
  for (Caller* holder : holders) {
    holder->execute(Increment{Key::of("N")}, [&](const Result& result) { resumed += result.ok() ? 1 : 0; });
  }
  EXPECT_TRUE(run_until([&] { return resumed == holders.size(); }, 1s));
  run(11s);
  EXPECT_EQ(world().history().reference().locks({}, {}, SIZE_MAX).locks.size(), 6000);
}

TEST_P(Leases, ALockOrUnlockWhoseReplyIsLostInAFailoverCountsOnce) {
  begin();
  Caller& holder = open(0);
  Caller& rival = open(1);
  const auto call_losing_reply = [&](const Command& command) {
    const uint64_t repeats = tally("repeats answered from stored replies");
    ServerProcess& victim = leader();
    world().network().cut(victim, agent(0));
    const Pending pending = start(holder, command);
    run(20ms);
    victim.cut_power();
    Result result = await(pending);
    EXPECT_GT(tally("repeats answered from stored replies"), repeats);
    world().heal();
    run(2s);
    return result;
  };
  // With a second name, the library can't count the repeat by itself.
  const std::vector<Key> both = {patient, Key::of("OTHER")};
  ASSERT_TRUE(call(holder, lock_now(patient)).ok());
  ASSERT_TRUE(call_losing_reply(Lock{both, LockMode::exclusive, 0ms}).ok());
  ASSERT_TRUE(call_losing_reply(Unlock{both}).ok());
  EXPECT_EQ(call(rival, lock_now(patient)).status, Status::lock_timeout);
  ASSERT_TRUE(call(holder, Unlock{{patient}}).ok());
  EXPECT_TRUE(call(rival, lock_now(patient)).ok());
}

TEST_P(Leases, TenThousandLocksKeepTheirCountsOnAReplicaRebuiltFromASnapshot) {
  sim::Setup setup = quiet();
  setup.raft.retained_bytes = 0;
  setup.server.flush_after_entries = setup.server.batches_per_durable_check = 1;
  setup.checks_tables = false;
  begin(setup);
  Caller& holder = open(0);
  for (int64_t group = 0; group < 10; ++group) {
    Lock lock{{Key::of("P", group), Key::of("P", group)}};
    for (int64_t number = 0; number < 999; ++number) lock.names.push_back(Key::of("P", group, number));
    ASSERT_TRUE(call(holder, lock).ok());
  }
  run(1s);
  ServerProcess& rebuilt = follower();
  rebuilt.cut_power();
  rebuilt.swap_folder({});
  rebuilt.start();
  world().admin().give({"transfer", rebuilt.id().value});
  ASSERT_TRUE(run_until([&] { return rebuilt.leads(); }, 5s));
  EXPECT_EQ(rebuilt.snapshots(), 1);

  const std::vector<state::LockInfo> locks = rebuilt.machine().locks({}, {}, SIZE_MAX).locks;
  EXPECT_EQ(locks.size(), 10'000);
  for (const state::LockInfo& lock : locks) {
    ASSERT_EQ(lock.session, holder.session().id());
    ASSERT_EQ(lock.count, lock.name.depth() == 1 ? 2 : 1);
  }
  EXPECT_EQ(call(open(1), lock_now(Key::of("P", 9, 998))).status, Status::lock_timeout);
}

TEST_P(Leases, ASessionThatLeaksLocksMeetsALimitAndCanBeEnded) {
  sim::Setup setup = quiet();
  setup.state.max_session_locks = 100;
  begin(setup);
  Caller& leaker = open(0);
  for (int64_t number = 0; number < 100; ++number)
    ASSERT_TRUE(call(leaker, lock_now(patient.child(number))).ok());
  EXPECT_EQ(call(leaker, lock_now(patient.child(100))).status, Status::limit);
  Caller& other = open(0);
  EXPECT_TRUE(call(other, lock_now(Key::of("P", 2))).ok());
  world().admin().give({"session_end", leaker.session().id().value});
  EXPECT_TRUE(await(start(other, Lock{{patient}}), 11s).ok());
}

}  // namespace
}  // namespace larch::sim
