#include <gmock/gmock.h>

#include "gateway/gnp/protocol.h"
#include "gateway/gnp/translator.h"
#include "gateway/omi/protocol.h"
#include "gateway/omi/translator.h"
#include "unit/gateways/fake_cluster.h"
#include "unit/gateways/gnp_frames.h"
#include "unit/gateways/omi_messages.h"

// A port refuses what it can't be sure of.
namespace larch::gateway {
namespace {

namespace frames = gnp::frames;
using testing::HasSubstr;

constexpr uint8_t kUnlock = 0x04;
constexpr uint8_t kPart = 0x06;
constexpr uint8_t kLock = 0x07;
constexpr uint8_t kPlus = 0x40;

std::vector<frames::Name> names(int first, int end) {
  std::vector<frames::Name> list;
  for (int number = first; number < end; ++number) list.push_back({"^a", std::to_string(number)});
  return list;
}

class GnpDoubts : public testing::Test {
 protected:
  GnpDoubts() { peer.exchange(frames::hello(1)); }

  std::string send_list(uint8_t type, const std::vector<frames::Name>& last_frame) {
    return peer.exchange(frames::lock_list(kPart, kPlus, 1, names(0, 287)) +
                         frames::lock_list(type, kPlus, 1, last_frame));
  }

  FakeCluster cluster;
  FakePeer peer{cluster, gnp::make_translator};
};

TEST_F(GnpDoubts, AProcessThatLeavesAnUpdateUnansweredIsRefused) {
  peer.translator->on_bytes(frames::put(Key::of("a"), "old"));
  EXPECT_TRUE(peer.translator->has_stake());
  peer.translator.reset();
  EXPECT_TRUE(peer.process().expired);
}

TEST_F(GnpDoubts, AProcessWhoseUpdatesWereAnsweredMayComeBack) {
  peer.exchange(frames::put(Key::of("a"), "old"));
  EXPECT_FALSE(peer.translator->has_stake());
  peer.translator.reset();
  EXPECT_FALSE(peer.process().expired);
}

TEST_F(GnpDoubts, AListThatEndsWithTheRemainsOfItsLastFrameChangesNothing) {
  auto garbled = names(287, 287 + 256);
  std::ranges::copy(names(256, 287), std::back_inserter(garbled));
  EXPECT_THAT(send_list(kLock, garbled), HasSubstr("%LARCH-E-INVALID"));
  EXPECT_EQ(cluster.locks_held(), 0);
  EXPECT_EQ(send_list(kLock, names(287, 574)), gnp::lock_reply(gnp::LockReply::granted));
  EXPECT_THAT(send_list(kUnlock, garbled), HasSubstr("%LARCH-E-INVALID"));
  EXPECT_EQ(cluster.locks_held(), 574);
}

TEST_F(GnpDoubts, NoReplyToAQueryOverrunsGtmsBuffer) {
  const Key key = Key::of("a", std::string(1000, 'k'));
  const std::string query = frames::frame(frames::key_block(0x16, Key::of("a").bytes + '\1' + '\0'));
  const size_t fits = gnp::kMaxFrame - 13 - key.bytes.size();
  cluster.tree[key.bytes] = std::string(fits, 'v');
  EXPECT_EQ(peer.exchange(query).size(), gnp::kLengthBytes + gnp::kMaxFrame);
  cluster.tree[key.bytes] += 'v';
  EXPECT_THAT(peer.exchange(query), HasSubstr("%LARCH-E-LIMIT"));
}

TEST_F(GnpDoubts, AProcessWithNoGuardsIsTurnedAwayWhateverItAsks) {
  peer.port.admit_unguarded = false;
  for (const std::string& request : {frames::put(Key::of("a"), "x"), frames::get(Key::of("a")),
                                     frames::lock_list(kLock, kPlus, 1, names(0, 1))}) {
    EXPECT_THAT(peer.exchange(request), HasSubstr("larch gtm-env"));
  }
  EXPECT_EQ(cluster.calls_answered, 0);
}

TEST(OmiDoubts, NothingSucceedsAfterAnExpiryThatTheAgentHasYetToHearOf) {
  namespace messages = omi::messages;
  for (const std::string& request : {messages::request(2), messages::unlock({"^a"}, "1"),
                                     messages::unlock_client("1"), messages::request(33)}) {
    FakeCluster cluster;
    FakePeer peer(cluster, omi::make_translator);
    peer.exchange(messages::connect());
    EXPECT_EQ(peer.exchange(request), omi::success({5, 6}, ""));
    peer.sessions[0]->state = SessionState::in_doubt;
    peer.translator->on_bytes(request);
    cluster.expire(*peer.sessions[0]);
    EXPECT_EQ(peer.replies(),
              omi::failure({5, 6}, omi::Failure::unrecoverable, static_cast<uint16_t>(Status::expired)));
  }
}

}  // namespace
}  // namespace larch::gateway
