#include "server/locks/habits.h"

#include <gtest/gtest.h>

#include "cache/lookup.h"
#include "fill/packing.h"
#include "tree/map_reader.h"

namespace larch::server {
namespace {

template <class... Subscripts>
Key file(Subscripts... subscripts) {
  return Key::of("F", subscripts...);
}

class HabitsTest : public testing::Test {
 protected:
  HabitsTest() {
    for (const Key& key : {file(0), file("B", "x"), file("B", "y")}) nodes_[key.bytes] = "v";
    for (int64_t record = 1; record <= 100; ++record) add(record);
  }

  void add(int64_t record) {
    for (int64_t field = 0; field < 3; ++field) nodes_[file(record, field).bytes] = "v";
  }
  std::vector<wire::Fill> fills() { return read_for_habits(tree_, habits_.all()); }
  bool is_brought(const Read& read) {
    cache::RangeMap<std::monostate> ranges;
    for (const wire::Fill& fill : fills())
      ranges.insert(cache::Range::make(fill.span, fill::unpack(fill.packed).value()), {});
    const auto find = [&](cache::Position position) {
      const auto at = ranges.find(position);
      return at == ranges.end() ? nullptr : at->second.range.get();
    };
    const auto outcome = cache::look_up(find, read);
    const auto* result = std::get_if<Result>(&outcome);
    EXPECT_TRUE(result == nullptr || *result == evaluate(tree_, read));
    return result != nullptr;
  }

  std::map<std::string, std::string, std::less<>> nodes_;
  MapReader tree_{nodes_};
  Habits habits_;
};

TEST_F(HabitsTest, EveryKindOfReadIsBroughtWhereverItLiesAndNothingElse) {
  const std::vector<Read> reads{Get{file(0)},           Get{Key::of("ELSEWHERE", 1)}, Data{file(7)},
                                Order{file("A"), true}, Query{file(20, 2)},           Page{.root = file(30)}};
  habits_.learn(reads);
  add(101);
  for (const Read& read : reads) EXPECT_TRUE(is_brought(read)) << read.index();
  EXPECT_FALSE(is_brought(Get{file(101, 0)}));
  EXPECT_FALSE(is_brought(Get{file(7, 1)}));
}

TEST_F(HabitsTest, TheNextRecordIsBroughtThoughItDoesNotExistYet) {
  for (int64_t next = 101; next < 105; add(next++)) {
    const std::vector<Read> reads{Get{file(0)}, Get{file(next - 1, 1)}, Data{file(next)}};
    for (const Read& read : reads) EXPECT_TRUE(next < 103 || is_brought(read)) << next;
    habits_.learn(reads);
  }
  EXPECT_FALSE(is_brought(Get{file(104, 2)}));  // Its author may still be writing it.
}

TEST_F(HabitsTest, AReadMayMoveBackwards) {
  habits_.learn({Get{file(50, 2)}});
  habits_.learn({Get{file(49, 2)}});
  EXPECT_TRUE(is_brought(Get{file(48, 2)}));
}

TEST_F(HabitsTest, NothingIsBroughtForAReadThatJumpsAboutOrIsNoLongerMade) {
  habits_.learn({Data{file(0)}});
  for (const int64_t record : {50, 10, 70, 20, 90}) habits_.learn({Get{file(record, 2)}});
  EXPECT_TRUE(fills().empty());
}

TEST_F(HabitsTest, MalformedReadsAreIgnoredAndTheRestAreBounded) {
  std::vector<Read> reads{Get{{"no end"}}, Order{}, Page{.root = file(1), .view = {1}}, Page{.root = file()}};
  for (int64_t record = 0; record < 1000; ++record) reads.emplace_back(Get{Key::of("G", record)});
  habits_.learn(reads);
  EXPECT_EQ(fills().size(), wire::kMaxReadsInTurn);
  EXPECT_FALSE(is_brought(Get{file(50, 0)}));
}

}  // namespace
}  // namespace larch::server
