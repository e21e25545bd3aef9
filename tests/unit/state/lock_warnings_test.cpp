#include "driver.h"

namespace larch::state {
namespace {

class FullTableOfMarks : public testing::Test {
 protected:
  FullTableOfMarks() { driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}}); }

  void die_holding(const std::vector<Key>& names) {
    Client holder = driver.open();
    ASSERT_TRUE(driver.call(holder, Lock{names}).ok());
    driver.pass(kSessionLease);
    driver.restart();
  }
  bool warns(const Key& name) {
    Client next = driver.open();
    const bool flag = driver.call(next, exclusive(name)).flag;
    driver.call(next, UnlockAll{});
    return flag;
  }
  static std::vector<Key> many(const std::function<Key(int64_t)>& name) {
    std::vector<Key> names;
    for (int64_t number = 0; number < 40; ++number) names.push_back(name(number));
    return names;
  }

  Driver driver{{.max_abandoned_locks = 10}};
};

TEST_F(FullTableOfMarks, ForgetsNoneAndBlursOnlyTheGlobalThatFilledIt) {
  die_holding({Key::of("PAT", 7)});
  const std::vector<Key> jobs = many([](int64_t number) { return Key::of("JOB", number); });
  die_holding(jobs);
  EXPECT_FALSE(warns(Key::of("PAT", 8)));
  EXPECT_TRUE(warns(Key::of("PAT", 7)));
  for (const Key& job : jobs) {
    EXPECT_TRUE(warns(job));
    EXPECT_FALSE(warns(job));
  }
  EXPECT_TRUE(warns(Key::of("JOB")));
  EXPECT_FALSE(warns(jobs.front()));
}

TEST_F(FullTableOfMarks, ForgetsNoneOfVeryManyGlobals) {
  const std::vector<Key> globals = many([](int64_t number) { return Key::of("G" + std::to_string(number)); });
  die_holding(globals);
  for (const Key& global : globals) EXPECT_TRUE(warns(global.child(1)));
}

}  // namespace
}  // namespace larch::state
