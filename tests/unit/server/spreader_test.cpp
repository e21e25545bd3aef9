#include "server/news/spreader.h"

#include <gtest/gtest.h>

namespace larch::server {
namespace {

using Moves = std::vector<ServerId>;

Moves after(int periods, const Spreader::Period& period) {
  Spreader spreader;
  Moves last;
  for (; periods > 0; --periods) last = spreader.end_period(period);
  return last;
}

TEST(Spreader, ALeaderUnderLastingStrainSendsATenthToThoseWithRoom) {
  const Spreader::Period busy{0.8, 20'000, 30, true, {{{2}, 0.2}, {{3}, 0.7}, {{4}, 0.1}}};
  EXPECT_TRUE(after(3, busy).empty());
  EXPECT_EQ(after(4, busy), (Moves{{4}, {2}, {4}}));
}

TEST(Spreader, NotIfItHasRoomOrOtherWorkStrainsIt) {
  EXPECT_TRUE(after(50, {0.5, 20'000, 30, true, {{{2}, 0.1}}}).empty());
  EXPECT_TRUE(after(50, {1, 100, 30, true, {{{2}, 0.1}}}).empty());
}

TEST(Spreader, AFollowerSendsThemBackOnceTheLeaderHasLongBeenCalm) {
  const Spreader::Period calm{0.2, 20'000, 5, false, {{{1}, 0.2}}};
  EXPECT_TRUE(after(9, calm).empty());
  EXPECT_EQ(after(10, calm), Moves{{1}});
  EXPECT_TRUE(after(50, {0.2, 20'000, 5, false, {{{1}, 0.4}}}).empty());
}

TEST(Spreader, OrIfItIsFarBusierThanTheLeader) {
  EXPECT_EQ(after(4, {0.9, 20'000, 5, false, {{{1}, 0.5}}}), Moves{{1}});
  EXPECT_TRUE(after(50, {0.9, 20'000, 5, false, {{{1}, 0.8}}}).empty());
}

}  // namespace
}  // namespace larch::server
