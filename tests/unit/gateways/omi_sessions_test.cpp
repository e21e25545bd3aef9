#include <gtest/gtest.h>

#include "agent/omi/protocol.h"
#include "agent/omi/translator.h"
#include "unit/gateways/fake_cluster.h"
#include "unit/gateways/omi_messages.h"

// How clients map onto sessions. tests/process/test_omi.py checks the protocol itself.
namespace larch::omi {
namespace {

using messages::lock;
using messages::unlock;

class OmiSessions : public testing::Test {
 protected:
  OmiSessions() { peer.exchange(messages::connect()); }

  const Tag tag{5, 6};
  const std::string done = success(tag, "");
  const std::string granted = success(tag, "\x01");
  gateway::FakeCluster cluster;
  gateway::FakePeer peer{cluster, make_translator};
};

TEST_F(OmiSessions, ALoneClientLocksInTheSessionThatCarriesItsWrites) {
  for (const char* client : {"1", "2", "3"}) {
    EXPECT_EQ(peer.exchange(lock({"^a"}, client)), granted);
    EXPECT_EQ(peer.exchange(unlock({"^a"}, client)), done);
  }
  EXPECT_EQ(cluster.sessions.size(), 1);
}

TEST_F(OmiSessions, ClientsThatHaveComeAndGoneKeepFewSessionsOpen) {
  peer.exchange(lock({"^first"}, "1"));
  for (int client = 2; client < 500; ++client) {
    ASSERT_EQ(peer.exchange(lock({"^a"}, std::to_string(client))), granted);
    peer.exchange(unlock({"^a"}, std::to_string(client)));
  }
  EXPECT_EQ(std::count_if(cluster.sessions.begin(), cluster.sessions.end(),
                          [](const auto& session) { return session.state == SessionState::live; }),
            65);
  EXPECT_EQ(cluster.locks_held(), 1);
}

TEST_F(OmiSessions, OneClientsExpiryStopsTheWholeConnectionsWrites) {
  peer.exchange(lock({"^a"}, "1"));
  peer.exchange(lock({"^b"}, "2"));
  cluster.expire(*peer.sessions[1]);
  EXPECT_EQ(peer.exchange(messages::set({"^b"}, "late")),
            failure(tag, Failure::unrecoverable, static_cast<uint16_t>(Status::expired)));
  EXPECT_TRUE(cluster.tree.empty());
  EXPECT_EQ(peer.exchange(messages::request(3)), done);
  EXPECT_EQ(cluster.locks_held(), 0);
}

TEST_F(OmiSessions, ABareCloseLeavesHeldAndUndecidedLocksToTheLease) {
  peer.exchange(lock({"^a"}, "1"));
  peer.exchange(lock({"^b"}, "2"));
  peer.exchange(unlock({"^b"}, "2"));
  peer.translator->on_bytes(lock({"^c"}, "3"));
  peer.translator.reset();
  EXPECT_TRUE(peer.sessions[0]->abandoned);
  EXPECT_EQ(peer.sessions[1]->state, SessionState::closed);
  EXPECT_TRUE(peer.sessions[2]->abandoned);
}

TEST_F(OmiSessions, AZeroByteInANameCannotSmuggleASubscript) {
  EXPECT_EQ(peer.exchange(messages::set({std::string("^a\0\xffx", 5)}, "v")),
            failure(tag, Failure::reference_content));
  EXPECT_TRUE(cluster.tree.empty());
}

TEST_F(OmiSessions, AWriteInFlightWhenAnyClientsLocksExpireIsRefused) {
  peer.exchange(lock({"^a"}, "1"));
  peer.exchange(lock({"^b"}, "2"));
  peer.sessions[1]->state = SessionState::in_doubt;
  peer.translator->on_bytes(messages::set({"^b"}, "late"));
  cluster.expire(*peer.sessions[1]);
  EXPECT_EQ(peer.replies(), failure(tag, Failure::unrecoverable, static_cast<uint16_t>(Status::expired)));
  EXPECT_TRUE(cluster.tree.empty());
}

TEST_F(OmiSessions, RequestsQueuedOnAConnectionThatIsClosingAreDropped) {
  peer.translator->on_bytes(messages::set({"^a"}, "first") + messages::set({"^b"}, "second"));
  peer.close();
  cluster.run();
  EXPECT_EQ(cluster.tree.size(), 1);
}

}  // namespace
}  // namespace larch::omi
