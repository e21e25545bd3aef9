#include "tree/spans.h"

#include <gtest/gtest.h>

namespace larch {
namespace {

Span step(const Key& from, const Key& to) { return {Span::subtree(from).end, to.bytes}; }

TEST(Spans, AWalkThroughValuesIsJoined) {
  const Key task = Key::of("TASK", 7);
  std::vector<Span> walk;
  for (int line = 1; line < 50; ++line) {
    walk.push_back(Span::node(task.child(line)));
    walk.push_back(step(task.child(line), task.child(line + 1)));
  }
  EXPECT_EQ(with_walks_joined(walk), (std::vector{Span{walk.front().begin, walk.back().end}}));
}

TEST(Spans, RecordsThatAWalkOnlyPassesStayOutOfIt) {
  const std::vector<Span> reads{step(Key::of("PAT", 1), Key::of("PAT", 2)), Span::node(Key::of("PAT", 2, 0)),
                                step(Key::of("PAT", 2), Key::of("PAT", 3)), Span::node(Key::of("PAT", 4)),
                                Span::node(Key::of("PAT", 5))};
  EXPECT_EQ(with_walks_joined(reads), reads);
}

}  // namespace
}  // namespace larch
