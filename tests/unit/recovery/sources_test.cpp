#include "recovery/copy/sources.h"

#include <gtest/gtest.h>

#include "recovery/copy/pace.h"

namespace larch::recovery {
namespace {

// Server 1 leads, and server 5 needs a store.
class Sources : public testing::Test {
 protected:
  Sources() {
    for (uint64_t id = 1; id <= 5; ++id) {
      admin::ServerStatus& server = cluster_.servers.emplace_back(admin::ServerStatus{.id = {id}});
      server.voter = server.reachable = server.verified = true;
      server.follows = cluster_.leader;
      server.applied_index = {100'000};
      server.counters["store_health"] = 0;
    }
  }
  admin::ServerStatus& server(size_t id) { return cluster_.servers.at(id - 1); }
  uint64_t chosen(uint64_t previous = 0, bool may_wait = true) const {
    return source_of_store(cluster_, {5}, {90'000}, {previous}, may_wait).value;
  }

  admin::ClusterStatus cluster_{.leader = {1}};
};

TEST_F(Sources, TheLeaderIsTheLastResort) {
  EXPECT_EQ(chosen(), 2);
  server(2).counters["store_health"] = 1;
  server(3).applied_index = {10};
  EXPECT_EQ(chosen(), 4);
  server(4).follows = {};
  EXPECT_EQ(chosen(), 1);
}

TEST_F(Sources, ACopyKeepsToItsSourceAndWaitsUnlessThatIsOfNoMoreUse) {
  EXPECT_EQ(chosen(1), 1);
  server(3).verified = false;
  EXPECT_EQ(chosen(3), 0);
  EXPECT_EQ(chosen(3, /*may_wait=*/false), 2);
  server(3).voter.reset();
  EXPECT_EQ(chosen(3), 2);
  server(4).counters["store_health"] = 1;
  EXPECT_EQ(chosen(4), 2);
}

TEST_F(Sources, ThoseThatLookSoundButGiveNothingTakeTurns) {
  const auto after = [&](const std::vector<ServerId>& failed) {
    return source_of_store(cluster_, {5}, {}, {}, /*may_wait=*/false, failed).value;
  };
  EXPECT_EQ(after({{2}, {3}, {4}}), 1);
  EXPECT_EQ(after({{3}, {4}, {1}, {2}}), 3);
}

TEST(CopyOrLog, OnlyALongLogThatDwarfsItsStoreIsLeft) {
  constexpr uint64_t kGiB = 1 << 30;
  EXPECT_TRUE(is_copy_quicker(kGiB / 10, kGiB, 1000, 80'000));
  EXPECT_FALSE(is_copy_quicker(kGiB / 10, kGiB, 1000, 500));
  EXPECT_FALSE(is_copy_quicker(kGiB / 10, kGiB / 10, 1000, 80'000));
  EXPECT_FALSE(is_copy_quicker(2000 * kGiB, kGiB, 1000, 80'000));
}

TEST(Pace, ATrialThatMetAStallHoldsTheCopyOnlyUntilTheNext) {
  Pace pace(std::nullopt);
  Instant now(1h);
  pace.on_asked(now, 1000);
  pace.on_received(now += 4s, 1000);
  pace.on_asked(now, 500'000);
  EXPECT_LE(pace.next(), now + 1s);
}

TEST(Pace, TakesMostOfALinkOfAnySpeedAndFollowsItsChanges) {
  constexpr uint64_t kChunk = 100'000;
  Pace pace(std::nullopt);
  Instant now(1h);
  for (const Duration per_chunk : {1000us, 100us, 10'000us}) {
    const auto share_over = [&](Duration span) {
      Duration busy{};
      for (const Instant end = now + span; now < end; busy += per_chunk) {
        now = std::max(now, pace.next());
        pace.on_asked(now, kChunk);
        pace.on_received(now += per_chunk, kChunk);
      }
      return seconds_in(busy) / seconds_in(span);
    };
    share_over(130s);
    EXPECT_NEAR(share_over(120s), 0.8, 0.02);
  }
}

}  // namespace
}  // namespace larch::recovery
