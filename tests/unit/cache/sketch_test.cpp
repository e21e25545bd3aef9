#include "cache/sketch.h"

#include <gtest/gtest.h>

#include <random>

#include "tree/map_reader.h"
#include "tree/transaction/guesses.h"

namespace larch::cache {
namespace {

class Sketches : public testing::Test {
 protected:
  Key draw_key() {
    Key key = Key::of("A");
    for (uint64_t depth = 1 + random_() % 3; depth > 0; --depth) key.append(random_() % 3);
    return key;
  }
  Read draw_read() {
    const bool reverse = random_() % 2 == 0;
    const Key key = draw_key();
    return std::array<Read, 4>{Get{key}, Data{key}, Order{key, reverse}, Query{key, reverse}}.at(random_() %
                                                                                                 4);
  }
  Update write() {
    const Key key = draw_key();
    if (random_() % 4 != 0) return Set{key, tree_[key.bytes] = std::to_string(random_())};
    std::erase_if(tree_, [&](const auto& node) { return node.first.starts_with(key.bytes); });
    return Kill{key};
  }
  Result truth(const Read& read) {
    MapReader reader(tree_);
    return evaluate(reader, read);
  }

  MapReader::Map tree_;

 private:
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same on every run.
};

TEST_F(Sketches, ARecalledRangeIsRightWhileOnlyItsOwnAgentWrites) {
  for (int count = 0; count < 20; ++count) write();
  Nodes nodes;
  for (const auto& [key, value] : tree_) nodes.add({key, true, value});
  Sketch sketch(1 << 20);
  sketch.on_recall(*Range::make(Span::subtree(Key::of("A")), nodes));
  for (int round = 0; round < 3000; ++round) {
    const Read read = draw_read();
    ASSERT_EQ(sketch.guess(read), truth(read)) << round;
    sketch.on_update(write());
  }
}

TEST_F(Sketches, AWrongGuessFailsItsTestAndMostAreMendedByTheirAnswer) {
  Sketch sketch(1 << 20);
  int mended = 0;
  for (int round = 0; round < 3000; ++round) {
    write();
    const Read read = draw_read();
    const Result answer = truth(read);
    if (const std::optional<Result> guess = sketch.guess(read)) {
      const Condition test = test_of(read, *guess).value();
      ASSERT_EQ(is_met(test, truth(question_of(test))), *guess == answer) << round;
    }
    sketch.on_answer(read, answer);
    mended += sketch.guess(read) == answer ? 1 : 0;
  }
  EXPECT_GT(mended, 2850);
}

TEST_F(Sketches, AFloodOfWritesSparesWhatIsInUse) {
  Sketch sketch(64 << 10);
  const Get header{Key::of("A", 0)};
  sketch.on_answer(header, {.value = "7"});
  for (int64_t record = 1; record < 10'000; ++record) {
    ASSERT_TRUE(record % 10 != 1 || sketch.guess(header));
    sketch.on_update(Set{Key::of("A", record), "new"});
    ASSERT_LE(sketch.bytes(), 64U << 10);
  }
}

}  // namespace
}  // namespace larch::cache
