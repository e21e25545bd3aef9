#include "cache/lookup.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "tree/map_reader.h"

namespace larch::cache {
namespace {

struct NoRecord {};

// A small random tree, cut at random into ranges of which some are missing.
class CachedTree : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    for (int i = 0; i < 40; ++i) tree_[any_key().bytes] = std::to_string(i);
    const Span global = Span::subtree(Key::of("A"));
    std::set<std::string> cuts{global.begin, global.end};
    for (int i = 0; i < 6; ++i) cuts.insert(pick(2) == 0 ? any_key().bytes : Span::subtree(any_key()).end);
    for (auto cut = cuts.begin(); std::next(cut) != cuts.end(); ++cut) {
      const Span span{*cut, *std::next(cut)};
      if (whole() || pick(3) > 0) ranges_.insert(Range::make(span, nodes_in(span)), {});
    }
  }
  static bool whole() { return GetParam() % 2 == 0; }

  int pick(int choices) { return static_cast<int>(random_() % choices); }
  Key any_key() {
    Key key = Key::of("A");
    for (int depth = pick(4); depth > 0; --depth) key.append(pick(4));
    return key;
  }
  Read any_read() {
    const bool reverse = pick(2) == 0;
    const Key root = any_key();
    const std::array<Read, 6> reads = {
        Get{root},
        Data{root},
        Order{root.child(pick(4)), reverse},
        Order{root.child(""), reverse},
        Query{root, reverse},
        Page{root, pick(2) == 0 ? Scope::children : Scope::subtree,
             pick(2) == 0 ? Key() : root.child(pick(4)), reverse, true, static_cast<uint32_t>(1 + pick(8))}};
    return reads.at(pick(reads.size()));
  }
  Update any_update() {
    const Key key = any_key();
    const std::array<Update, 5> updates = {Set{key, std::string(pick(200), 'x')}, Increment{key},
                                           SetPiece{key, "p", "^", 2, 2}, Kill{key.child(pick(4))},
                                           Zkill{key}};
    return updates.at(pick(updates.size()));
  }

  Nodes nodes_in(const Span& span) const {
    Nodes nodes;
    for (const auto& [key, value] : tree_) {
      if (span.contains(key)) nodes.add({key, true, value});
    }
    return nodes;
  }
  Result truth(const Read& read) const {
    MapReader reader(tree_);
    return evaluate(reader, read);
  }
  std::variant<Result, Miss> cached(const Read& read, Span* touched = nullptr) {
    const auto find = [&](Position position) {
      const auto at = ranges_.find(position);
      return at == ranges_.end() ? nullptr : at->second.range.get();
    };
    return look_up(find, read, touched);
  }
  void apply(const Update& update) {
    const Span span = span_of(update);
    std::optional<std::string> value;
    if (!std::holds_alternative<Kill>(update))
      value = updated_value(update, MapReader(tree_).get(span.begin));
    tree_.erase(tree_.lower_bound(span.begin), tree_.lower_bound(span.end));
    if (value) tree_[span.begin] = *value;
    ranges_.for_overlapping(span, [&](auto at) {
      ranges_.replace(at, at->second.range->updated({&update, 1}));
    });
  }

  std::mt19937 random_{static_cast<unsigned>(GetParam())};
  MapReader::Map tree_;
  RangeMap<NoRecord> ranges_;
};

TEST_P(CachedTree, TheShortCutAnswersAsTheTreeDoesFromAnyPlace) {
  size_t place = 0;
  int answered = 0;
  for (int step = 0; step < 3000; ++step) {
    if (step % 30 == 0) apply(any_update());
    const Read read = pick(10) == 0 ? Data{any_key().child("", 1)} : any_read();
    const auto at = ranges_.find({nearby_start(read)});
    Result result;
    if (at == ranges_.end() || !look_up_nearby(*at->second.range, read, place, result)) continue;
    ASSERT_TRUE(is_cacheable(read));
    ASSERT_EQ(result, truth(read));
    ++answered;
  }
  EXPECT_TRUE(answered > 500 || !whole());
}

TEST_P(CachedTree, AnswersAsTheTreeDoesOrNamesAPlaceThatItLacks) {
  for (int step = 0; step < 1000; ++step) {
    if (step % 10 == 0) apply(any_update());
    const Read read = any_read();
    const auto outcome = cached(read);
    if (const auto* miss = std::get_if<Miss>(&outcome)) {
      ASSERT_FALSE(whole());
      ASSERT_EQ(ranges_.find(miss->position()), ranges_.end());
    } else {
      ASSERT_EQ(std::get<Result>(outcome), truth(read));
    }
  }
}

TEST_P(CachedTree, OnlyAWriteToWhatAReadTouchedChangesItsAnswer) {
  for (int step = 0; step < 1000; ++step) {
    const Read read = any_read();
    Span touched;
    const auto outcome = cached(read, &touched);
    const Update update = any_update();
    apply(update);
    if (std::holds_alternative<Result>(outcome) && !span_of(update).overlaps(touched)) {
      ASSERT_EQ(std::get<Result>(outcome), truth(read));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, CachedTree, testing::Range(0, 30));

TEST(Range, RefusesNodesThatAreCutShort) { EXPECT_EQ(Range::make({"A", "B"}, {"\x09short"}), nullptr); }

}  // namespace
}  // namespace larch::cache
