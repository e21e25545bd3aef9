#include <gtest/gtest.h>

#include "gateway/omi/protocol.h"
#include "gateway/omi/translator.h"
#include "unit/gateways/fake_cluster.h"
#include "unit/gateways/omi_messages.h"

// How clients share a session. tests/process/test_omi.py checks the protocol itself.
namespace larch::omi {
namespace {

using messages::lock;
using messages::unlock;

class OmiSessions : public testing::Test {
 protected:
  OmiSessions() { peer.exchange(messages::connect()); }

  FakeCluster::SessionRecord& holder_of(const Key& name) {
    return *std::find_if(cluster.sessions.begin(), cluster.sessions.end(),
                         [&](const auto& session) { return session.locks.contains(name); });
  }

  const Tag tag{5, 6};
  const std::string expired = failure(tag, Failure::unrecoverable, static_cast<uint16_t>(Status::expired));
  const std::string done = success(tag, "");
  const std::string granted = success(tag, "\x01");
  const std::string denied = success(tag, std::string(1, '\0'));
  FakeCluster cluster;
  FakePeer peer{cluster};
};

TEST_F(OmiSessions, ClientsOfOneConnectionExcludeEachOtherAboveAndBelow) {
  EXPECT_EQ(peer.exchange(lock({"^a", "1", "2"}, "1")), granted);
  EXPECT_EQ(peer.exchange(lock({"^a"}, "2")), denied);
  EXPECT_EQ(peer.exchange(lock({"^a", "1", "2"}, "2")), denied);
  EXPECT_EQ(peer.exchange(lock({"^a", "1", "2", "3"}, "2")), denied);
  EXPECT_EQ(peer.exchange(lock({"^a", "1", "23"}, "2")), granted);
  EXPECT_EQ(peer.exchange(lock({"^a", "1"}, "1")), denied);
  EXPECT_EQ(peer.exchange(unlock({"^a", "1", "23"}, "2")), done);
  EXPECT_EQ(peer.exchange(lock({"^a", "1"}, "1")), granted);
  EXPECT_EQ(cluster.sessions.size(), 1);
}

TEST_F(OmiSessions, UnlockClientFreesEveryCountOfThatClientAndNoOthers) {
  peer.exchange(lock({"^a", "5"}, "1"));
  for (size_t i = 0; i < 2 * kMaxLockNames + 1; ++i) {
    ASSERT_EQ(peer.exchange(lock({"^a", std::to_string(i % 5 * 2)}, "2")), granted);
  }
  EXPECT_EQ(peer.exchange(messages::unlock_client("2")), done);
  EXPECT_EQ(peer.sessions[0]->locks, (std::map<Key, size_t>{{Key::of("a", 5), 1}}));
  EXPECT_EQ(peer.exchange(messages::unlock_client("1")), done);
  EXPECT_EQ(cluster.locks_held(), 0);
}

TEST_F(OmiSessions, ALockIsNotDeniedForTheSakeOfOneThatHasExpired) {
  peer.exchange(lock({"^a"}, "1"));
  peer.sessions[0]->state = SessionState::in_doubt;
  EXPECT_EQ(peer.exchange(lock({"^a"}, "2")), denied);
  peer.translator->on_bytes(lock({"^a"}, "2"));
  cluster.expire(*peer.sessions[0]);
  EXPECT_EQ(peer.replies(), expired);
}

TEST_F(OmiSessions, OneClientsExpiryStopsTheWholeConnectionsWrites) {
  peer.exchange(lock({"^a"}, "1"));
  peer.exchange(lock({"^b"}, "2"));
  cluster.expire(holder_of(Key::of("b")));
  EXPECT_EQ(peer.exchange(messages::set({"^b"}, "late")), expired);
  EXPECT_TRUE(cluster.tree.empty());
  EXPECT_EQ(peer.exchange(messages::request(3)), done);
  EXPECT_EQ(cluster.locks_held(), 0);
}

TEST_F(OmiSessions, ABareCloseLeavesHeldAndUndecidedLocksToTheLease) {
  FakePeer undecided(cluster);
  FakePeer unlocked(cluster);
  peer.exchange(lock({"^a"}, "1"));
  unlocked.exchange(messages::connect() + lock({"^b"}, "2") + unlock({"^b"}, "2"));
  undecided.translator->on_bytes(messages::connect() + lock({"^c"}, "3"));
  for (FakePeer* closed : {&peer, &undecided, &unlocked}) closed->translator.reset();
  EXPECT_TRUE(peer.sessions[0]->abandoned);
  EXPECT_TRUE(undecided.sessions[0]->abandoned);
  EXPECT_EQ(unlocked.sessions[0]->state, SessionState::closed);
}

TEST_F(OmiSessions, AZeroByteInANameCannotSmuggleASubscript) {
  EXPECT_EQ(peer.exchange(messages::set({std::string("^a\0\xffx", 5)}, "v")),
            failure(tag, Failure::reference_content));
  EXPECT_TRUE(cluster.tree.empty());
}

TEST_F(OmiSessions, AWriteInFlightWhenAnyClientsLocksExpireIsRefused) {
  peer.exchange(lock({"^a"}, "1"));
  peer.exchange(lock({"^b"}, "2"));
  peer.translator->on_bytes(messages::set({"^b"}, "late"));
  cluster.expire(holder_of(Key::of("b")));
  EXPECT_EQ(peer.replies(), expired);
  EXPECT_TRUE(cluster.tree.empty());
}

TEST(OmiDoubts, NothingSucceedsAfterAnExpiryThatTheAgentHasYetToHearOf) {
  for (const std::string& request : {messages::request(2), messages::unlock({"^a"}, "1"),
                                     messages::unlock_client("1"), messages::request(33)}) {
    FakeCluster cluster;
    FakePeer peer(cluster);
    peer.exchange(messages::connect());
    EXPECT_EQ(peer.exchange(request), success({5, 6}, ""));
    peer.sessions[0]->state = SessionState::in_doubt;
    peer.translator->on_bytes(request);
    cluster.expire(*peer.sessions[0]);
    EXPECT_EQ(peer.replies(),
              failure({5, 6}, Failure::unrecoverable, static_cast<uint16_t>(Status::expired)));
  }
}

TEST_F(OmiSessions, RequestsQueuedOnAConnectionThatIsClosingAreDropped) {
  peer.translator->on_bytes(messages::set({"^a"}, "first") + messages::set({"^b"}, "second"));
  peer.close();
  cluster.run();
  EXPECT_EQ(cluster.tree.size(), 1);
}

}  // namespace
}  // namespace larch::omi
