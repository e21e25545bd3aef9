#include "sim/scenarios/scenario.h"

// A lock that passes on behind a told set, where it meets further failures, expiry, caches and merges.
namespace larch::sim {
namespace {

class ToldHandover : public Scenario {
 protected:
  // The holder is the first client, on the first agent, and its heir waits.
  void begin_with(size_t servers, size_t heirs_agent = 1, sim::Setup setup = quiet()) {
    setup.servers = servers;
    setup.weather.latency = 2ms;
    begin(setup);
    holder = &open(0);
    heir = &open(heirs_agent);
    ASSERT_TRUE(call(*holder, Lock{{name}}).ok());
    for (int read = 0; read < 8; ++read) ASSERT_TRUE(call(*heir, Get{datum}).ok());
    grant = start(*heir, Lock{{name}, LockMode::exclusive, 2s});
    run(1s);
    old = &leader();
    ASSERT_TRUE(old->raft().escrow().id);
    keeper = &world().server(old->raft().escrow().keepers.front());
  }
  void tell_set() {
    cut_from_servers(*old);
    ASSERT_TRUE(is_told(*holder, set("holder's")));
  }
  void pass_on() {
    start(*holder, Unlock{{name}});
    ASSERT_TRUE(run_until([&] { return old->core().counters().early_grants == 1; }, 20ms));
  }
  static void lose_disk(ServerProcess& server) {
    server.cut_power();
    server.swap_folder({});
  }
  ClientProcess& holders_process() { return world().clients().front(); }
  Command set(const std::string& value) const { return Update(Set{datum, value}); }
  void expect_value(const std::string& value) {
    EXPECT_EQ(await(start(*heir, Get{datum}), 15s).value, value);
  }

  const Key name = Key::of("N", 1);
  const Key datum = Key::of("D", 1);
  Caller* holder = nullptr;
  Caller* heir = nullptr;
  Pending grant;
  ServerProcess* old = nullptr;  // The first leader.
  ServerProcess* keeper = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, ToldHandover, some_seeds());

TEST_P(ToldHandover, AnHeirOnTheHoldersAgentSeesTheSetAndNotItsOwnCopy) {
  begin_with(3, 0);
  tell_set();
  pass_on();
  ASSERT_TRUE(await(grant, 20ms).ok());
  const Pending read = start(*heir, Get{datum});
  run(20ms);
  lose_disk(*old);
  EXPECT_EQ(await(read).value, "holder's");
}

TEST_P(ToldHandover, TheHeirsSetComesLastThoughTheLeaderAndAKeeperAreLost) {
  begin_with(5);
  tell_set();
  pass_on();
  ASSERT_TRUE(await(grant, 20ms).ok());
  const Pending write = start(*heir, set("heir's"));
  run(40ms);
  EXPECT_FALSE(write->has_value());
  holders_process().kill();
  lose_disk(*old);
  lose_disk(*keeper);
  EXPECT_TRUE(await(write).ok());
  expect_value("heir's");
}

// So the log gives the heir the lock only at the holder's expiry, long after the heir's own timeout.
TEST_P(ToldHandover, TheSetOutlivesAnUnlockThatIsLostWithItsLeaderAndItsHolder) {
  begin_with(3);
  tell_set();
  world().network().cut(agent(0), *keeper);
  pass_on();
  ASSERT_TRUE(await(grant, 20ms).ok());
  agent(0).cut_power();
  holders_process().kill();
  lose_disk(*old);
  expect_value("holder's");
  EXPECT_TRUE(await(start(*heir, set("heir's")), 15s).ok());
  EXPECT_EQ(tally("sessions expired"), 1);
  expect_value("heir's");
}

TEST_P(ToldHandover, ItAllOutlivesAPowerCutEverywhereAndTheLeadersDisk) {
  begin_with(5);
  tell_set();
  ASSERT_TRUE(is_told(*holder, Unlock{{name}}));
  ASSERT_TRUE(await(grant, 20ms).ok());
  holders_process().kill();
  lose_disk(*old);
  for (ServerProcess& server : world().servers()) server.cut_power();
  world().heal();
  EXPECT_EQ(call(*heir, Update(Increment{Key::of("C")})).status, Status::ok);
  expect_value("holder's");
  EXPECT_EQ(tally("sessions expired"), 0);
}

TEST_P(ToldHandover, AMergeByTheHeirCopiesTheSet) {
  begin_with(3);
  tell_set();
  pass_on();
  ASSERT_TRUE(await(grant, 20ms).ok());
  const Pending merge = start(*heir, Merge{Key::of("COPY"), datum});
  run(20ms);
  lose_disk(*old);
  ASSERT_TRUE(await(merge).ok());
  EXPECT_EQ(call(*heir, Get{Key::of("COPY")}).value, "holder's");
}

TEST_P(ToldHandover, NoGrantPassesACancelThatIsOnItsWayIntoTheLog) {
  begin_with(3);
  tell_set();
  heir->session().cancel_lock();
  world().clients().back().request_poll();
  run(10ms);
  ASSERT_TRUE(is_told(*holder, Unlock{{name}}));
  EXPECT_EQ(old->core().counters().early_grants, 0);
  world().heal();
  EXPECT_EQ(await(grant).status, Status::cancelled);
}

// The increment has no receipt, and so may be lost though the set before it is safe.
TEST_P(ToldHandover, NoGrantPassesAnIncrementBehindTheToldSet) {
  begin_with(3);
  tell_set();
  start(*holder, Update(Increment{Key::of("C")}));
  start(*holder, Unlock{{name}});
  run(40ms);
  EXPECT_EQ(old->core().counters().early_grants, 0);
}

// The leader's store lags, so the grant applies while the heir's set is in one log alone.
TEST_P(ToldHandover, TheHeirsToldSetHoldsUpReadsAndOutlivesTheLeader) {
  begin_with(3);
  Caller& reader = open(0);
  ASSERT_TRUE(call(reader, Get{Key::of("Z")}).ok());
  old->stall_store(60ms);
  pass_on();
  ASSERT_TRUE(await(grant, 20ms).ok());
  run(20ms);
  cut_from_servers(*old);
  const Pending write = start(*heir, set("heir's"));
  run(15ms);
  EXPECT_FALSE(write->has_value());
  ASSERT_TRUE(await(write, 60ms).ok());
  const Pending read = start(reader, Get{datum});
  run(20ms);
  world().clients().at(1).kill();
  lose_disk(*old);
  EXPECT_EQ(await(read).value, "heir's");
}

// The heir's set is told after a later one of another session, and then commits without it.
TEST_P(ToldHandover, ALateReceiptLetsNoReadPassALaterToldSet) {
  begin_with(3);
  Caller& reader = open(1);
  ASSERT_TRUE(call(reader, Get{Key::of("Z")}).ok());
  old->stall_store(90ms);
  pass_on();
  ASSERT_TRUE(await(grant, 20ms).ok());
  run(20ms);
  for (size_t i = 0; i < 2; ++i) world().network().cut(follower(i), *old);
  const Pending write = start(*heir, set("heir's"));
  run(15ms);
  for (size_t i = 0; i < 2; ++i) world().network().cut(*old, follower(i));
  ASSERT_TRUE(is_told(*holder, Update(Set{Key::of("E", 1), "later"})));
  ASSERT_TRUE(await(write, 90ms).ok());
  const Index committed = old->raft().commit_index();
  for (size_t i = 0; i < 2; ++i) world().network().mend(follower(i), *old);
  // TCP tries again within half of the outage. The entry must then apply too.
  ASSERT_TRUE(run_until([&] { return old->raft().commit_index() > committed; }, 50ms));
  run(20ms);
  const Pending read = start(reader, Get{Key::of("E", 1)});
  run(20ms);
  EXPECT_FALSE(read->has_value());
  lose_disk(*old);
  EXPECT_EQ(await(read).value, "later");
}

}  // namespace
}  // namespace larch::sim
