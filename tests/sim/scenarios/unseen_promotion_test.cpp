#include <gmock/gmock.h>

#include "sim/scenarios/promotion_story.h"

namespace larch::sim {
namespace {

// Another site has served, or is about to, and most of those who know are silent or have lost power.
using UnseenPromotion = PromotionStory;
INSTANTIATE_TEST_SUITE_P(Seeds, UnseenPromotion, some_seeds());

TEST_P(UnseenPromotion, ItsFenceOutlastsAPowerCut) {
  begin(laid_out("vvv|rrr|t"));
  lose("main");
  server(6).cut_power();
  run(1s);
  for (const uint64_t id : {1, 2, 3, 6}) {
    for (Process* other : {&server(4), &tiebreaker()}) cut_both_ways(server(id), *other);
  }
  ASSERT_TRUE(give(plan()));
  lose("standby");
  for (const uint64_t id : {5, 6}) server(id).start();
  revive("main");
  run(5s);
  EXPECT_NE(serving_site(), "main") << "two sites serve";
  world().heal();
  EXPECT_TRUE(promote()) << refusal_;
}

TEST_P(UnseenPromotion, AnOldPlanIsRefusedThoughTheSiteThatReturnedIsCutOffAgain) {
  begin(laid_out("vvv|rrr|t"));
  lose("main");
  run(1s);
  const Orders orders = plan();
  revive("main");
  ASSERT_TRUE(writes(0, 10s));
  split();
  EXPECT_FALSE(give(orders));
  run(20s);
  EXPECT_EQ(serving_site(), "main");
}

TEST_P(UnseenPromotion, AMinorityIsNotPromotedPastASilentMajorityThatWas) {
  begin(laid_out(GetParam() % 2 == 0 ? "vvv|vv|t" : "vvv|rr|t"));
  lose("main");
  ASSERT_TRUE(promote("standby"));
  revive("main");
  run(10s);
  split_servers();
  lose("standby");
  ASSERT_TRUE(promote("main")) << refusal_;
  lose("main");
  revive("standby");
  EXPECT_FALSE(promote("standby"));
}

TEST_P(UnseenPromotion, NorIsAStandbyPastASiteThatItNeverKnew) {
  sim::Setup setup = laid_out("vvv|rr|t|rr");
  setup.servers = 6;
  setup.spare_servers = 2;
  begin(setup);
  lose("standby");
  for (const uint64_t id : {7, 8}) {
    server(id).set_in_service(true);
    server(id).start();
    ASSERT_TRUE(obeys({"member_add", id}));
  }
  run(1s);
  const std::string added = setup.place_of({7}).site;
  lose("main");
  ASSERT_TRUE(promote(added)) << refusal_;
  ASSERT_TRUE(writes(0));
  lose(added);
  for (const size_t number : {0, 1}) agent(number).kill();
  revive("standby");
  EXPECT_FALSE(promote("standby"));
  EXPECT_THAT(refusal_, testing::HasSubstr("another site was promoted"));
}

TEST_P(UnseenPromotion, EmptyFoldersDoNotHideThatTheirSiteWasPromoted) {
  begin(laid_out("vvv|rr|rr|t"));
  lose("third");
  lose("main");
  ASSERT_TRUE(promote("standby")) << refusal_;
  lose("standby");
  for (const uint64_t id : {4, 5}) server(id).swap_folder({});
  revive("standby");
  revive("third");
  EXPECT_FALSE(promote("third"));
  revive("main");
  run(5s);
  EXPECT_FALSE(promote("main"));
  allows_last_resort_ = true;
  EXPECT_TRUE(promote("main")) << refusal_;
}

}  // namespace
}  // namespace larch::sim
