#include <gtest/gtest.h>

#include <random>

#include "fill/packing.h"
#include "fill/pointers.h"
#include "server/reads/read_job.h"
#include "support/memory_store.h"

namespace larch::server {
namespace {

class Fills : public testing::Test {
 protected:
  Fills() {
    state::Changes changes;
    for (int i = 0; i < 100; ++i) changes.nodes[key(i)] = std::string(i % 17, 'v');
    changes.nodes[std::string("\0secret", 7)] = "of a session";
    store.write(changes);
  }

  static std::string key(int number) { return Key::of("a", number).bytes; }

  Nodes everything_in(const Span& span) {
    Nodes nodes;
    const auto cursor = store.cursor(span);
    for (bool found = cursor->seek(span.begin); found; found = cursor->next()) {
      nodes.add({cursor->key(), true, cursor->value()});
    }
    return nodes;
  }

  state::MemoryStore store;
};

TEST_F(Fills, HoldEveryNodeOfTheirSpanWhateverTheBudget) {
  for (const bool reverse : {false, true}) {
    for (int position = 10; position <= 90; position += 5) {
      for (uint32_t budget = 30; budget < 2000; budget += 97) {
        const wire::Fill fill = read_fill(store, {{key(10), key(90)}, key(position), reverse, budget});
        ASSERT_FALSE(fill.span.empty());
        EXPECT_EQ(fill::unpack(fill.packed), everything_in(fill.span));
        EXPECT_LE(key(10), fill.span.begin);
        EXPECT_LE(fill.span.begin, key(position));
        EXPECT_LE(key(position), fill.span.end);
        EXPECT_LE(fill.span.end, key(90));
      }
    }
  }
}

TEST_F(Fills, LeaveOutNodesOnlyIfTheChecksumMatches) {
  const Span bounds{key(10), key(20)};
  const uint64_t checksum = wire::checksum_of(everything_in(bounds));
  EXPECT_TRUE(read_fill(store, {bounds, key(10), false, 9999, checksum}).unchanged);

  state::Changes changes;
  changes.nodes[key(15)] = "new";
  store.write(changes);
  const wire::Fill fill = read_fill(store, {bounds, key(10), false, 9999, checksum});
  EXPECT_FALSE(fill.unchanged);
  EXPECT_EQ(fill::unpack(fill.packed), everything_in(bounds));
}

TEST_F(Fills, NeverReachTheStateMachinesOwnRecords) {
  const wire::Fill fill = read_fill(store, {{"", "b"}, "", false, 9999});
  EXPECT_TRUE(fill.span.empty());
  EXPECT_TRUE(fill.packed.empty());
}

// Each record of ^link names the next, and the last names the first.
class Pursuits : public Fills {
 protected:
  static constexpr int kLinks = 1000;

  Pursuits() {
    state::Changes changes;
    for (int i = 0; i < kLinks; ++i) changes.nodes[link(i).bytes] = "x^" + std::to_string((i + 1) % kLinks);
    store.write(changes);
  }

  static Key link(int number) { return Key::of("link", number); }
  wire::Fill fill_for(const std::string& encoded) {
    const Span bounds = Span::subtree(pursuit.root);
    const wire::Reads reads{
        .fill =
            wire::FillRequest{.bounds = bounds, .position = bounds.begin, .budget = 99, .pursuit = encoded}};
    wire::Answers answers;
    add_fill(store, reads, answers);
    return answers.fill.value();
  }
  std::vector<Key> brought() { return fill_for(codec::encode(pursuit)).records; }

  fill::Pursuit pursuit{.root = link(kLinks - 2),
                        .rules = {{1, {"link", ""}, true, {'^', 1, true}, Key::of("link"), 1}},
                        .most_records = 3,
                        .budget = UINT32_MAX};
};

TEST_F(Pursuits, BringEachRecordOnceAndWhole) {
  pursuit.leads = {{link(0)}, {link(0).child(1)}, {pursuit.root}};
  const wire::Fill fill = fill_for(codec::encode(pursuit));
  EXPECT_EQ(fill.records, (std::vector{link(0), link(kLinks - 1), link(1)}));
  EXPECT_EQ(fill::unpack(codec::decode<fill::Findings>(fill.findings).packed).value().packed,
            everything_in({link(0).bytes, link(2).bytes}).packed +
                everything_in(Span::subtree(link(kLinks - 1))).packed);
}

TEST_F(Pursuits, EndAtTheServersLimitAndAtTheBudget) {
  pursuit.most_records = UINT32_MAX;
  EXPECT_EQ(brought().size(), fill::kMaxRecords);
  pursuit.budget = 30;
  EXPECT_EQ(brought().size(), 2);
}

TEST_F(Pursuits, ThatAreMalformedBringNothingButSpoilNoFill) {
  const std::string encoded = codec::encode(pursuit);
  const wire::Fill fill = fill_for(encoded.substr(0, encoded.size() / 2));
  EXPECT_EQ(fill.span, Span::subtree(pursuit.root));
  EXPECT_TRUE(fill.records.empty());

  pursuit.rules.front().file = {std::string("\0", 1)};
  pursuit.leads = {{}, {Key::of("link")}, {{std::string("\0secret", 7)}}, {{"link"}}};
  EXPECT_TRUE(brought().empty());
}

}  // namespace
}  // namespace larch::server
