#include <gtest/gtest.h>

#include <map>
#include <set>

#include "server/coherence/subtree_index.h"

namespace larch::server {
namespace {

Key random_key(std::mt19937& random) {
  // The index compares the first 16 bytes apart from the rest.
  Key key = Key::of(std::array{"a", "ab", "thirteenbytes", "morethansixteenbytes"}.at(random() % 4));
  for (size_t depth = random() % 4; depth > 0; --depth) key.append(static_cast<int>(random() % 6));
  return key;
}

Span random_span(std::mt19937& random) {
  const Key key = random_key(random);
  if (random() % 3 == 0) return Span::node(key);
  const std::string other = random_key(random).bytes;
  if (random() % 2 == 0 || other == key.bytes) return Span::subtree(key);
  return {std::min(key.bytes, other), std::max(key.bytes, other)};
}

template <class Index>
class SpanIndexes : public testing::Test {};
using Indexes = testing::Types<SpanIndex<int>, SubtreeIndex<int>>;
TYPED_TEST_SUITE(SpanIndexes, Indexes);

TYPED_TEST(SpanIndexes, FindExactlyWhatAScanFinds) {
  for (unsigned seed = 1; seed <= 20; ++seed) {
    std::mt19937 random(seed);
    TypeParam index;
    std::map<int, Span> model;
    for (int step = 0; step < 2000; ++step) {
      const int id = static_cast<int>(random() % 300);
      if (model.contains(id)) {
        index.erase(model.extract(id).mapped(), id);
      } else {
        index.insert(model[id] = random_span(random), id);
      }
      const Span probe = random_span(random);
      std::multiset<int> found;
      std::multiset<int> expected;
      index.for_overlapping(probe, [&](const Span& /*span*/, int value) { found.insert(value); });
      for (const auto& [value, span] : model) {
        if (span.overlaps(probe)) expected.insert(value);
      }
      ASSERT_EQ(found, expected) << "seed " << seed << ", step " << step;
    }
  }
}

// Else a seed of the simulator would not replay.
TEST(SubtreeIndex, StopsAtTheSameSpansWhereverItIsInMemory) {
  std::vector<SubtreeIndex<int>> twins(8);
  std::set<std::vector<int>> answers;
  for (SubtreeIndex<int>& index : twins) {
    for (int record = 0; record < 1000; ++record) index.insert(Span::subtree(Key::of("a", record)), record);
    std::vector<int> found;
    index.for_overlapping(
        Span::subtree(Key::of("a")), [&](const Span& /*span*/, int value) { found.push_back(value); },
        [&] { return found.size() >= 10; });
    answers.insert(found);
  }
  EXPECT_EQ(answers.size(), 1);
}

}  // namespace
}  // namespace larch::server
