#include "storage/gaps/gap_cache.h"

#include <gtest/gtest.h>

namespace larch::storage {
namespace {

class GapCacheTest : public testing::Test {
 protected:
  static state::Changes set(const std::string& key) { return {.nodes = {{key, "value"}}}; }

  void write(const state::Changes& changes) {
    cache_.begin_write(changes);
    cache_.end_write();
  }
  void learn(const Span& span) {
    cache_.begin_survey(span.begin);
    cache_.end_survey(span);
  }
  std::shared_ptr<const Gaps> gaps() {
    return cache_.gaps_for([] {});
  }

  GapCache cache_{4};
};

TEST_F(GapCacheTest, ASetCutsItsGapBeforeItBecomesVisible) {
  learn({"b", "y"});
  const state::Changes changes = set("m");
  cache_.begin_write(changes);
  EXPECT_EQ(gaps()->at("m"), nullptr);
  EXPECT_EQ(*gaps()->at("c"), (Span{"b", "m"}));
  EXPECT_EQ(*gaps()->before("y"), (Span{std::string("m\0", 2), "y"}));
}

TEST_F(GapCacheTest, ASetThatRacesWithASurveyNarrowsWhatItFound) {
  const state::Changes in_progress = set("t");
  cache_.begin_write(in_progress);
  cache_.begin_survey("m");
  cache_.end_write();
  write(set("d"));
  cache_.end_survey(Span{"b", "y"});
  EXPECT_EQ(*gaps()->at("m"), (Span{std::string("d\0", 2), "t"}));
}

TEST_F(GapCacheTest, AViewTakenDuringASetDoesNotGetTheUncutGap) {
  learn({"b", "y"});
  int views = 0;
  const auto racing = cache_.gaps_for([&] {
    if (++views == 1) write(set("m"));
  });
  EXPECT_EQ(racing->at("m"), nullptr);
}

TEST_F(GapCacheTest, AnOlderViewDoesNotGetANewerGap) {
  const auto older = gaps();
  learn({"b", "y"});
  EXPECT_EQ(older->at("m"), nullptr);
}

TEST_F(GapCacheTest, WhenFullItDropsTheGapUnusedForLongest) {
  for (const std::string begin : {"a", "b", "c", "d", "e", "f"}) {
    learn({begin, begin + "z"});
    EXPECT_NE(gaps()->at("a"), nullptr);
  }
  EXPECT_EQ(gaps()->size(), 4);
  EXPECT_EQ(gaps()->at("b"), nullptr);
}

TEST_F(GapCacheTest, AViewDoesNotGetAGapThatWasDroppedAndThenFilled) {
  learn({"a", "az"});
  int views = 0;
  const auto racing = cache_.gaps_for([&] {
    if (++views > 1) return;
    for (const std::string begin : {"b", "c", "d", "e"}) learn({begin, begin + "z"});
    write(set("am"));
  });
  EXPECT_EQ(racing->at("am"), nullptr);
}

}  // namespace
}  // namespace larch::storage
