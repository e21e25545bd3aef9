#include "gtm/library/transactions/lost_tries.h"

#include <gtest/gtest.h>

namespace larch::gtm {
namespace {

constexpr Instant kStart{1h};

TEST(LostTries, AreHopelessOnlyOnceTheyAreBothManyAndLong) {
  LostTries lost;
  for (int tries = 0; tries < 7; ++tries) lost.on_loss(kStart + tries * 1s);
  EXPECT_FALSE(lost.is_hopeless(kStart + 1h));
  lost.on_loss(kStart + 4min);
  EXPECT_FALSE(lost.is_hopeless(kStart + 4min));
  EXPECT_TRUE(lost.is_hopeless(kStart + 5min));
}

TEST(LostTries, SpareTheFourthOnlyTheWaitsThatTheThirdMade) {
  const std::vector chart{Key::of("PAT", 7)};
  LostTries lost;
  for (int tries = 0; tries < 3; ++tries) {
    EXPECT_FALSE(lost.has_waited_for(chart));
    lost.on_lock_timeout(chart);
    lost.on_loss(kStart);
  }
  EXPECT_FALSE(lost.has_waited_for({Key::of("PAT", 8)}));
  EXPECT_TRUE(lost.has_waited_for(chart));
  EXPECT_FALSE(lost.has_waited_for(chart));
}

TEST(LostTries, WidenAClaimNoFurtherThanTheGlobalsThatWereRead) {
  const Span read = Span::node(Key::of("PAT", 7));
  const Span global = Span::subtree(Key::of("PAT"));
  LostTries lost;
  for (const Span& expected : {read, global, global, global}) {
    lost.on_loss(kStart);
    Claim claim{.reads = {read}};
    lost.widen(claim);
    EXPECT_EQ(claim.reads, std::vector{expected});
    EXPECT_EQ(claim.writes, claim.reads);
  }
}

}  // namespace
}  // namespace larch::gtm
