#include <gtest/gtest.h>

#include <random>

#include "gtm/gnp/positions.h"
#include "tree/map_reader.h"

namespace larch::gnp {
namespace {

TEST(GnpPositions, YottaDbsReverseQueryFindsTheLastKeyBeforeItsPosition) {
  MapReader::Map tree;
  for (const Key& key : {Key::of("A", 9), Key::of("a", 1), Key::of("a", 1, -5), Key::of("a", 2)})
    tree[key.bytes] = "";
  MapReader reader(tree);
  const auto before = [&](const Key& key) { return evaluate(reader, reverse_query_at(key.bytes)).key; };
  EXPECT_EQ(before(Key::of("a", 2)), Key::of("a", 1, -5));
  EXPECT_EQ(before(Key::of("a", 1, -5)), Key::of("a", 1));
  EXPECT_EQ(before(Key::of("a", 1, "")), Key::of("a", 1));
  for (const Key& first : {Key::of("a", 1), Key::of("a", ""), Key::of("a")})
    EXPECT_TRUE(before(first).empty());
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
