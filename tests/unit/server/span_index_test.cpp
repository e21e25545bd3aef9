#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "server/coherence/range_index.h"

namespace larch::server {
namespace {

Key random_key(std::mt19937& random) {
  // The index compares the first 23 bytes apart from the rest.
  Key key =
      Key::of(std::array{"a", "ab", "thirteenbytes", "morethansixteenbytes", "morethantwentythreebytes"}.at(
          random() % 5));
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

TEST(SpanIndex, FindsExactlyWhatAScanFinds) {
  for (unsigned seed = 1; seed <= 20; ++seed) {
    std::mt19937 random(seed);
    SpanIndex<int> index;
    std::map<int, Span> model;
    // It grows to three levels, and then empties.
    for (int step = 0; step < 2000 || !model.empty(); ++step) {
      int id = static_cast<int>(random() % 900);
      if (step >= 2000) id = std::next(model.begin(), id % std::ssize(model))->first;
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
      const int* same = index.find(probe);
      ASSERT_EQ(same != nullptr,
                std::ranges::any_of(model, [&](const auto& each) { return each.second == probe; }));
      ASSERT_TRUE(same == nullptr || model.at(*same) == probe);
    }
    EXPECT_TRUE(index.empty());
  }
}

TEST(RangeIndex, FindsExactlyWhatAScanFinds) {
  for (unsigned seed = 1; seed <= 20; ++seed) {
    std::mt19937 random(seed);
    RangeIndex index;
    std::map<uint64_t, RangeIndex::Entry> model;
    for (int step = 0; step < 2000; ++step) {
      const uint64_t id = random() % 600;
      if (model.contains(id)) {
        index.erase(model.extract(id).mapped());
      } else {
        index.insert(model[id] = {random_span(random), {{}, {id}}});
      }
      std::vector<Span> probes{random_span(random)};
      if (step % 5 == 0) probes.push_back(random_span(random));
      const Key parent = random_key(random);
      for (int child = 0; child < step % 4; ++child) probes.push_back(Span::node(parent.child(2 * child)));
      std::set<uint64_t> found;
      std::set<uint64_t> expected;
      index.for_overlapping(probes, [&](const RangeIndex::Entry& entry) {
        found.insert(entry.holding.second.value);
        return true;
      });
      for (const auto& [value, entry] : model) {
        for (const Span& probe : probes) {
          if (entry.span.overlaps(probe)) expected.insert(value);
        }
      }
      ASSERT_EQ(found, expected) << "seed " << seed << ", step " << step;
      const RangeIndex::Entry* same = index.find(probes.front());
      ASSERT_EQ(same != nullptr, std::ranges::any_of(model, [&](const auto& each) {
                  return each.second.span == probes.front();
                }));
      ASSERT_TRUE(same == nullptr || same->span == probes.front());
    }
  }
}

}  // namespace
}  // namespace larch::server
