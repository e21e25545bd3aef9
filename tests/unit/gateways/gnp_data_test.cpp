#include <gmock/gmock.h>

#include <random>

#include "gateway/gnp/mentions.h"
#include "gateway/gnp/positions.h"
#include "gateway/gnp/translator.h"
#include "unit/gateways/fake_cluster.h"
#include "unit/gateways/gnp_frames.h"

namespace larch::gnp {
namespace {

using frames::frame;
using frames::frame_of;
using testing::EndsWith;
using testing::HasSubstr;

class GnpData : public testing::Test {
 protected:
  GnpData() { EXPECT_EQ(peer.exchange(frames::hello(42)).size(), 2 + 36); }

  const std::string stored = frame_of({0x1d});
  gateway::FakeCluster cluster;
  gateway::FakePeer peer{cluster, make_translator};
};

TEST_F(GnpData, TheSessionNamesItsProcess) {
  EXPECT_EQ(peer.sessions[0]->owner.machine, "ward");
  EXPECT_EQ(peer.sessions[0]->owner.user, "nurse");
  EXPECT_EQ(peer.sessions[0]->owner.process, 42);
}

TEST_F(GnpData, ARequestUsesAnIdIfItsDigitsAreInTheReferenceOrTheValue) {
  const auto uses_id = [](const std::string& request) { return mentions(parse(*first_frame(request)), 42); };
  for (const Key& key : {Key::of("a", 42), Key::of("a", "job42", 1), Key::of("a", 421), Key::of("a42")}) {
    EXPECT_TRUE(uses_id(frames::get(key)));
    EXPECT_TRUE(uses_id(frames::put(key, "")));
  }
  EXPECT_TRUE(uses_id(frame(frames::key_block(0x16, Key::of("a", 42, "").bytes))));
  EXPECT_TRUE(uses_id(frames::put(Key::of("a"), "by^42")));
  EXPECT_FALSE(uses_id(frames::put(Key::of("a", 4, 2), "24")));
}

TEST_F(GnpData, AFrameMayArriveAByteAtATime) {
  const std::string value(32767, '\xfe');
  std::string reply;
  for (const char byte : frames::put(Key::of("a"), value)) reply += peer.exchange({&byte, 1});
  EXPECT_EQ(reply, stored);
  EXPECT_EQ(peer.exchange(frames::get(Key::of("a"))), frame("\x19\xff\x7f" + value));
}

TEST_F(GnpData, AValueTooLongForGtmIsAnErrorEitherWay) {
  EXPECT_THAT(peer.exchange(frames::put(Key::of("a"), std::string(32768, 'x'))), HasSubstr("%LARCH-E-LIMIT"));
  EXPECT_TRUE(cluster.tree.empty());
  cluster.tree[Key::of("a", 1).bytes] = std::string(32768, 'x');
  EXPECT_THAT(peer.exchange(frames::get(Key::of("a", 1))), HasSubstr("%LARCH-E-LIMIT"));
  EXPECT_THAT(peer.exchange(frame(frames::key_block(0x16, Key::of("a", "").bytes))),
              HasSubstr("%LARCH-E-LIMIT"));
  EXPECT_EQ(peer.exchange(frames::put(Key::of("a"), "")), stored);
}

TEST_F(GnpData, YottaDbsReverseQueryFindsTheLastKeyBeforeItsPosition) {
  gateway::FakePeer fresh{cluster, make_translator};
  EXPECT_THAT(fresh.exchange(frames::hello(43)), HasSubstr("GCM220"));
  for (const Key& key : {Key::of("A", 9), Key::of("a", 1), Key::of("a", 1, -5), Key::of("a", 2)})
    cluster.tree[key.bytes] = std::string(40000, 'x');  // No value is sent, so none is too long.
  const auto before = [&](const Key& key) {
    return peer.exchange(frame(frames::key_block(0x37, key.bytes)));
  };
  const auto found = [](const Key& key) { return frame(frames::key_block(0x38, key.bytes)); };
  EXPECT_EQ(before(Key::of("a", 2)), found(Key::of("a", 1, -5)));
  EXPECT_EQ(before(Key::of("a", 1, -5)), found(Key::of("a", 1)));
  EXPECT_EQ(before(Key::of("a", 1, "")), found(Key::of("a", 1)));
  for (const Key& first : {Key::of("a", 1), Key::of("a", ""), Key::of("a")})
    EXPECT_EQ(before(first), frame_of({0x38, 1, 0, 0}));
}

TEST_F(GnpData, YottaDbGetsEachErrorInAFormThatItCannotTakeForSuccess) {
  gateway::FakePeer yottadb{cluster, make_translator};
  std::string hello = frames::hello(43);
  yottadb.exchange(hello.replace(hello.find("GCM210"), 6, "GCM220"));
  const std::string too_long = frames::put(Key::of("a"), std::string(32768, 'x'));
  const auto type_and_part = [](const std::string& reply) { return std::pair(reply.at(2), reply.at(4)); };
  EXPECT_EQ(type_and_part(peer.exchange(too_long)), std::pair('\1', '\1'));
  EXPECT_EQ(type_and_part(yottadb.exchange(too_long)), std::pair('\1', '\0'));
  EXPECT_EQ(yottadb.exchange(frames::put(Key::of("a"), "")), stored);
}

TEST_F(GnpData, ACachedReadIsAnsweredWithoutWaiting) {
  cluster.tree[Key::of("a").bytes] = "kept";
  cluster.cached = true;
  peer.translator->on_bytes(frames::get(Key::of("a")));
  EXPECT_THAT(peer.sent, EndsWith("kept"));
}

TEST_F(GnpData, ABadFrameGetsAnErrorAndTheConnectionCarriesOn) {
  const std::string cut = frames::put(Key::of("a"), "value");
  for (const std::string& bad : {frame(""), frame_of({0x31}), frame_of({0x11, 9, 0, 0}), frames::hello(1),
                                 frame(cut.substr(2, cut.size() - 3)), frames::get(Key::of("1a")),
                                 frames::put(Key::of("a", ""), "x")}) {
    EXPECT_THAT(peer.exchange(bad), HasSubstr("%LARCH-E-INVALID"));
  }
  EXPECT_TRUE(cluster.tree.empty());
  EXPECT_EQ(peer.exchange(cut), stored);
}

TEST_F(GnpData, APeerThatFloodsItsConnectionLosesIt) {
  const std::string request = frames::put(Key::of("a"), std::string(30000, 'x'));
  for (int i = 0; i < 40; ++i) peer.translator->on_bytes(request);
  EXPECT_TRUE(peer.closed);
}

TEST(GnpPositions, ARealSubscriptOfFfBytesIsNotTheEnd) {
  const Key real = Key::of("a", "\xff\xff");
  EXPECT_EQ(order_at(real.bytes, 2, true).key, real);
  EXPECT_EQ(order_at(Key::of("a", std::string(1040, '\xff')).bytes, 2, true).key, Key::of("a", ""));
}

TEST(GnpPositions, AMadeUpNameFindsWhatByteOrderWould) {
  const std::string longest(kMaxNameLength, 'z');
  MapReader::Map tree;
  for (const char* name : {"%", "%Y", "%Yz", "%Z", "A", "A0", "Az", "a", "zz", longest.c_str()}) {
    tree[Key::of(name).bytes] = "";
  }
  MapReader reader(tree);
  const std::string letters = "\x01$%0AYZ[az{\xff";
  std::seed_seq seed{1};
  std::mt19937 random(seed);
  for (int i = 0; i < 20000; ++i) {
    std::string position = i % 10 == 0 ? longest.substr(random() % 3) : "";
    for (auto length = random() % 4; length > 0; --length) position += letters[random() % letters.size()];
    position += '\0';
    const auto above = tree.lower_bound(position);
    for (const bool reverse : {false, true}) {
      const Read order = order_at(position, 0, reverse);
      check(order);
      const bool none = above == (reverse ? tree.begin() : tree.end());
      ASSERT_EQ(evaluate(reader, order).key.bytes, none ? "" : std::prev(above, reverse ? 1 : 0)->first)
          << testing::PrintToString(position);
    }
  }
}

}  // namespace
}  // namespace larch::gnp
