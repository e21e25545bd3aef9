#include "tree/span_index.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace larch::server {
namespace {

Span random_span(std::mt19937& random) {
  const auto text = [](unsigned number) { return std::to_string(1000 + number); };
  const unsigned begin = random() % 200;
  return {text(begin), text(begin + 1 + random() % (random() % 8 == 0 ? 200 : 4))};
}

TEST(SpanIndex, FindsExactlyWhatAScanFinds) {
  for (unsigned seed = 1; seed <= 20; ++seed) {
    std::mt19937 random(seed);
    SpanIndex<int> index;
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

}  // namespace
}  // namespace larch::server
