#include "sim/scenarios/scenario.h"

// A majority that is up goes on with no operator, wherever one bad disk in three can't make that unsafe.
namespace larch::sim {
namespace {

using consensus::Role;

class Mending : public Scenario {
 protected:
  Caller& begin_with(std::string_view layout) {
    sim::Setup setup = quiet();
    setup.lay_out(layout);
    begin(setup);
    Caller& writer = open(0);
    EXPECT_TRUE(call(writer, lock_now(Key::of("Held"))).ok());
    keep_writing(writer, 1s);
    return writer;
  }
  ServerProcess& server(uint64_t id) { return world().server({id}); }
  const consensus::Membership& members() { return world().log().membership(); }
  Role role_of(const ServerProcess& server) { return members().find(server.id())->role; }
  void await_suspension() {
    ASSERT_TRUE(run_until([this] { return members().has_suspended_voter() && members().is_steady; }, 35s));
    run(1s);
  }
  void stop_on_purpose(ServerProcess& server) {
    server.post([&server] { server.core().announce_stop(); });
    run(10ms);
    server.kill();
  }
  void expect_no_election() {
    const size_t terms = world().log().terms_led();
    run(5s);
    EXPECT_EQ(world().log().terms_led(), terms) << "two elected without the writes";
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Mending, some_seeds());

TEST_P(Mending, AReplicaTakesTheVoteOfADeadServerWhichReturnsAsTheSpare) {
  Caller& writer = begin_with(GetParam() % 2 == 0 ? "vvvr" : "vvvvvr");
  const size_t votes = members().voters();
  ServerProcess& spare = server(votes + 1);
  ServerProcess& first = leader();
  first.cut_power();
  run(55s);
  EXPECT_EQ(role_of(spare), Role::replica);
  EXPECT_LT(keep_writing(writer, 7s), 100ms);
  EXPECT_TRUE(members().is_voter(spare.id()));
  EXPECT_EQ(members().voters(), votes);

  ServerProcess& second = leader();
  second.cut_power();
  EXPECT_LT(keep_writing(writer, 2s), 2s);
  first.start();
  run(62s);
  EXPECT_TRUE(members().is_voter(first.id()));
  EXPECT_EQ(role_of(second), Role::replica);
}

TEST_P(Mending, NoSpareTakesAVoteThatANewcomerHasTakenAlready) {
  begin_with("vvvrr");
  world().admin().give({.verb = "member_set", .subject = 5, .role = Role::voter});
  ASSERT_TRUE(run_until([this] { return members().is_voter({5}); }, 5s));
  server(3).cut_power();
  run(70s);
  EXPECT_EQ(role_of(server(4)), Role::replica);
}

TEST_P(Mending, APowerCutInAReplacementNeedsOnlyTheVoters) {
  sim::Setup setup = quiet();
  setup.spare_servers = 1;
  begin(setup);
  Caller& writer = open(0);
  server(3).cut_power();
  await_suspension();
  const bool has_joined = GetParam() % 2 == 0;
  server(4).set_in_service(true);
  if (has_joined) server(4).start();
  world().admin().give({.verb = "member_add", .subject = 4, .give_up_at = now() + 3s});
  run(8s);
  ASSERT_EQ(members().is_voter({4}), has_joined);
  for (const uint64_t id : {1, 2, 4}) server(id).cut_power();
  for (const uint64_t id : {1, 2, 4}) server(id).start();
  EXPECT_LT(keep_writing(writer, 6s), 5s);
}

TEST_P(Mending, AServerThatWasStoppedKeepsItsVoteThoughTheOthersRestart) {
  begin_with("vvv");
  stop_on_purpose(server(3));
  for (const uint64_t id : {1, 2}) {
    server(id).kill();
    server(id).start();
    run(2s);
  }
  run(40s);
  EXPECT_TRUE(members().is_voter({3}));
}

TEST_P(Mending, OneThatIsSilentOrAtAnotherSiteTakesNoVote) {
  begin_with("vvvr|r");
  server(3).cut_power();
  server(4).cut_power();
  run(70s);
  EXPECT_EQ(role_of(server(3)), Role::voter);
  server(4).start();
  EXPECT_TRUE(run_until([this] { return members().is_voter({4}); }, 5s));
  EXPECT_EQ(role_of(server(5)), Role::replica);
}

TEST_P(Mending, AVoterThatOnlyTheLeaderCannotHearKeepsItsVote) {
  begin_with("vvvr");
  ServerProcess& far = server(leader().id().value % 3 + 1);
  cut_both_ways(leader(), far);
  run(70s);
  EXPECT_EQ(role_of(far), Role::voter);
}

TEST_P(Mending, TwoOfThreeOutlastAPowerCutOnceTheThirdHasNoVoteEvenOnOneOldDisk) {
  Caller& writer = begin_with("vvv");
  const Folder before = server(1).folder();
  server(3).cut_power();
  await_suspension();
  const Folder since = server(2).folder();
  for (const auto& [id, disk] :
       {std::pair<uint64_t, std::optional<Folder>>{1, {}}, {1, before}, {2, since}}) {
    keep_writing(writer, 1s);
    server(1).cut_power();
    server(2).cut_power();
    if (disk) server(id).swap_folder(*disk);
    server(1).start();
    server(2).start();
    EXPECT_LT(keep_writing(writer, 6s), 5s);
  }
}

// The third has had its vote back, and the ignorant one has heard only that the votes were about to change.
TEST_P(Mending, TwoDoNotElectPastAThirdThatMayHaveItsVoteBack) {
  Caller& writer = begin_with("vvv");
  ServerProcess& first = leader();
  ServerProcess& ignorant = follower(0);
  ServerProcess& third = follower(1);
  third.kill();
  await_suspension();
  const Folder old = first.folder();
  third.start();
  ASSERT_TRUE(run_until([&] { return first.raft().membership().is_voter(third.id()); }, 5s));
  isolate(ignorant);
  keep_writing(writer, 1s);
  for (ServerProcess* each : {&first, &ignorant, &third}) each->cut_power();
  first.swap_folder(old);
  world().network().mend_all();
  first.start();
  ignorant.start();
  expect_no_election();
}

// Server 2's own disk is no loss to the cluster, so server 1's is the only bad one.
TEST_P(Mending, NorDoesAnOldDiskBesideAServerThatWasRemovedAndEmptied) {
  Caller& writer = begin_with("vvvr");
  server(3).cut_power();
  await_suspension();
  const Folder old = server(1).folder();
  server(3).start();
  world().admin().give({.verb = "member_set", .subject = 4, .role = Role::voter});
  world().admin().give({"member_remove", 2});
  ASSERT_TRUE(run_until([this] { return world().admin().idle(); }, 20s));
  keep_writing(writer, 1s);
  for (const uint64_t id : {1, 2, 3, 4}) server(id).cut_power();
  server(1).swap_folder(old);
  server(2).swap_folder({});
  server(1).start();
  server(2).start();
  expect_no_election();
  server(2).set_in_service(false);
  server(2).kill();
}

TEST_P(Mending, AServerThatWasStoppedOnPurposeStandsInForOneThatDies) {
  Caller& writer = begin_with("vvv");
  ServerProcess& resting = follower(0);
  ServerProcess& dying = GetParam() % 2 == 0 ? leader() : follower(1);
  stop_on_purpose(resting);
  keep_writing(writer, 1s);
  run(70s);
  dying.cut_power();
  resting.start();
  EXPECT_LT(keep_writing(writer, 4s), 3s);
}

TEST_P(Mending, ItLosesItsVoteOnceItsMachineIsOffToo) {
  Caller& writer = begin_with("vvv");
  stop_on_purpose(server(3));
  run(40s);
  server(3).cut_power();
  await_suspension();
  server(1).cut_power();
  server(1).start();
  EXPECT_LT(keep_writing(writer, 5s), 4s);
}

}  // namespace
}  // namespace larch::sim
