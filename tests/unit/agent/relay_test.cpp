#include "unit/agent/agent_fixture.h"

namespace larch::agent {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class Relay : public AgentTest {
 protected:
  void SetUp() override { start(); }
  const Key key_ = Key::of("A");
};

TEST_F(Relay, FollowsANewLeaderWithoutDelay) {
  tell(2, 2, 2);
  EXPECT_THAT(sent<wire::Detached>(server(1)), SizeIs(1));
  accept_attach(2);
  EXPECT_THAT(sent<wire::Resend>(client_), SizeIs(1));
}

TEST_F(Relay, DropsWhatAClientSentBeforeItSawTheResend) {
  tell(2, 2, 2);
  accept_attach(2);
  request(client_, Set{key_, ""});
  EXPECT_THAT(sent<wire::Request>(uplink_), IsEmpty());
  receive(client_, wire::Resend{});
  request(client_, Set{key_, ""});
  EXPECT_THAT(sent<wire::Request>(uplink_), SizeIs(1));
}

TEST_F(Relay, DropsWhatLayInASocketWhileItStalledInMidTurn) {
  core_->on_message(now_, client_, wire::Ping{.tag = {1}});
  now_ += 30s;
  core_->on_message(now_, uplink_, wire::HeartbeatReply{});
  request(client_, Set{key_, ""});
  EXPECT_THAT(sent<wire::Request>(uplink_), IsEmpty());
}

TEST_F(Relay, SendsOnlyARecentPingBehindAnAttach) {
  const wire::ConnectionId hung = add_client();
  for (const uint64_t id : {2, 3, 1}) tell(id, 2, 0);
  receive(server(1), wire::Detached{epoch_});
  receive(hung, wire::Ping{.tag = {1}});
  run(1500ms);
  receive(client_, wire::Ping{.tag = {2}});
  run(500ms);
  tell(2, 3, 2);
  receive(client_, wire::Ping{.tag = {3}});
  const auto tag = [](uint64_t value) { return testing::Field(&wire::Ping::tag, wire::PingId{value}); };
  EXPECT_THAT(sent<wire::Ping>(server(2)), testing::ElementsAre(tag(2), tag(3)));
}

TEST_F(Relay, GoesRoundASilentLeaderAndComesBack) {
  const wire::ConnectionId silent = server(1);
  run(1s);
  EXPECT_TRUE(transport_.closed.contains(silent));
  const uint64_t follower = transport_.sent[server(2)].empty() ? 3 : 2;
  accept_attach(follower);
  transport_.sent.clear();
  EXPECT_EQ(core_->counters().relayed, 1);
  tell(1, 1, 1);
  EXPECT_THAT(sent<wire::Detached>(server(follower)), SizeIs(1));
  accept_attach(1);
  EXPECT_EQ(core_->counters().relayed, 0);
}

TEST_F(Relay, GivesUpItsLastAttachmentInEachTryAtTheSameLeader) {
  core_->on_close(now_, server(1), "reset");
  run();
  const uint64_t first = transport_.sent[server(2)].empty() ? 3 : 2;
  EXPECT_EQ(sent<wire::Attach>(server(first)).at(0).gives_up, epoch_);
  core_->on_close(now_, server(first), "reset");
  run();
  EXPECT_EQ(sent<wire::Attach>(server(5 - first)).at(0).gives_up, epoch_);
}

TEST_F(Relay, IsCalledBackOnTheLeadersOwnConnectionEvenBeforeAFollowerHasAnswered) {
  receive(uplink_, wire::Reroute{{2}});
  ASSERT_THAT(sent<wire::Attach>(server(2)), SizeIs(1));
  receive(server(1), wire::Reroute{{3}});  // The tail of the attachment that has ended.
  EXPECT_THAT(sent<wire::Attach>(server(3)), IsEmpty());
  receive(server(1), wire::Reroute{{1}});
  EXPECT_THAT(sent<wire::Attach>(server(1)), SizeIs(1));
}

TEST_F(Relay, AsksAgainAfterARefusalButNotAtOnce) {
  receive(uplink_, wire::Detached{epoch_});
  EXPECT_THAT(sent<wire::Attach>(uplink_), IsEmpty());
  run(10ms);
  EXPECT_THAT(sent<wire::Attach>(uplink_), SizeIs(1));
}

TEST_F(Relay, TriesTheOtherFollowerAfterARefusal) {
  core_->on_close(now_, server(1), "reset");
  run();
  const uint64_t first = transport_.sent[server(2)].empty() ? 3 : 2;
  receive(server(first), wire::Detached{sent<wire::Attach>(server(first)).at(0).epoch});
  run(100ms);
  EXPECT_THAT(sent<wire::Attach>(server(5 - first)), SizeIs(1));
}

TEST_F(Relay, IgnoresTheTailOfAnEndedAttachment) {
  receive(uplink_, wire::Detached{epoch_});
  run(10ms);
  receive(uplink_, wire::Attached{epoch_});
  receive(uplink_, wire::Reply{.route = {client_.value}});
  EXPECT_THAT(transport_.sent[client_], IsEmpty());
}

TEST_F(Relay, DialsOftenWhileEveryServerIsDown) {
  for (int round = 0; round < 20; ++round) {
    const auto before = transport_.dialled;
    for (const auto& [address, connection] : before) core_->on_close(now_, connection, "refused");
    run(250ms);
    for (const auto& [address, connection] : before) ASSERT_NE(transport_.dialled.at(address), connection);
  }
}

TEST_F(Relay, DialsANewMember) {
  members_.push_back({{4}, "four:1"});
  tell(1, 1, 1);
  EXPECT_TRUE(transport_.dialled.contains("four:1"));
}

TEST_F(Relay, UnderOverloadEachClientKeepsItsShareAndCanUnlock) {
  transport_.clogged[uplink_] = 0;
  for (int i = 0; i < 100; ++i) request(client_, Set{key_, std::string(50'000, 'x')});
  EXPECT_LT(sent<wire::Request>(uplink_).size(), 30);
  EXPECT_EQ(sent<wire::Reply>(client_).at(0).result.status, Status::retry);

  request(add_client(), Set{key_, "modest"});
  request(client_, Unlock{{key_}});
  receive(client_, wire::Ping{.sessions = {kSession}});
  EXPECT_THAT(sent<wire::Request>(uplink_), SizeIs(2));
  EXPECT_THAT(sent<wire::Ping>(uplink_), SizeIs(1));
}

TEST_F(Relay, SoCanASessionWhoseUnlockComesWithItsOneSmallWrite) {
  transport_.clogged[uplink_] = 0;
  for (int i = 0; i < 100; ++i) request(client_, Set{key_, std::string(50'000, 'x')});
  sent<wire::Request>(uplink_);
  uint64_t session = 100;
  const auto passes = [&](const Command& command, uint64_t number = 1) {
    receive(client_,
            wire::Request{.session = {SessionId{++session}}, .number = {number}, .command = command});
    return !sent<wire::Request>(uplink_).empty();
  };
  const Set modest{key_, "modest"};
  EXPECT_TRUE(passes(Batch{.updates = {modest}, .unlocks = {{{key_}}}}));
  EXPECT_TRUE(passes(Commit{.updates = {modest}, .locks = {UnlockAll{}}}));
  EXPECT_FALSE(passes(Commit{.updates = {modest}}));
  EXPECT_FALSE(passes(Batch{.updates = {modest}, .unlock_all = true}, 2));
  EXPECT_FALSE(passes(Batch{.updates = {Set{key_, std::string(100'000, 'x')}}, .unlock_all = true}));
}

TEST_F(Relay, AClientThatStopsReadingGetsNoMoreReads) {
  transport_.clogged[client_] = 5 << 20;
  receive(client_, wire::Reads{.session = kSession, .reads = {Get{key_}}});
  EXPECT_THAT(sent<wire::Reads>(uplink_), IsEmpty());
  EXPECT_EQ(sent<wire::Answers>(client_).at(0).status, Status::retry);
}

TEST_F(Relay, ASessionHasOneReadsAtTheLeader) {
  const wire::Reads reads{.session = kSession, .reads = {Get{key_}}};
  receive(client_, reads);
  receive(client_, reads);
  EXPECT_THAT(sent<wire::Reads>(uplink_), SizeIs(1));
  EXPECT_EQ(sent<wire::Answers>(client_).at(0).status, Status::retry);
  receive(uplink_, wire::Answers{.route = {client_.value}, .session = kSession.id});
  receive(client_, reads);
  EXPECT_THAT(sent<wire::Reads>(uplink_), SizeIs(1));
}

TEST_F(Relay, AClientOfManySessionsLeavesRoomForOthersReads) {
  const std::vector<Read> batch(wire::kMaxReadsInMessage, Get{Key::of("A", std::string(1000, 'k'))});
  for (uint64_t id = 1; id <= 100; ++id) receive(client_, wire::Reads{.session = {{id}}, .reads = batch});
  EXPECT_LT(sent<wire::Reads>(uplink_).size(), 33);
  receive(add_client(), wire::Reads{.session = kSession, .reads = batch});
  EXPECT_THAT(sent<wire::Reads>(uplink_), SizeIs(1));
}

TEST_F(Relay, AClientThatSendsAnAgentsMessageHarmsOnlyItself) {
  const wire::ConnectionId confused = add_client();
  receive(confused, wire::Detached{epoch_});
  EXPECT_THAT(sent<wire::Goodbye>(confused), SizeIs(1));
  EXPECT_EQ(transport_.closed, std::set{confused});
  EXPECT_THAT(sent<wire::Detached>(uplink_), IsEmpty());
}

}  // namespace
}  // namespace larch::agent
