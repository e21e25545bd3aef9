#include "recovery/lost_writes/parting.h"

#include <gtest/gtest.h>

namespace larch::recovery {
namespace {

Holding backup(const char* name, uint64_t index, uint64_t term) {
  return {name, Index{index}, Fingerprint{Term{term}, Index{index}}, /*was_current=*/true};
}

std::optional<Fingerprint> no_longer_kept(Index /*index*/) { return std::nullopt; }

TEST(Parting, AnEpochLeavesBehindOnlyWhatItDidNotTakeOver) {
  const consensus::Epochs epochs{{{.follows = Index{50}, .term = Term{9}, .follows_term = Term{3}}}};
  const Holding after = backup("after", 90, 9);
  EXPECT_EQ(find_parted({backup("kept", 50, 3), after}, epochs, no_longer_kept), std::nullopt);
  EXPECT_EQ(find_parted({backup("beyond", 51, 3), after}, epochs, no_longer_kept), "beyond");
  EXPECT_EQ(find_parted({backup("aside", 40, 4), after}, epochs, no_longer_kept), "aside");
}

TEST(Parting, ALaterBackupWithLessLogShowsALossUnlessItIsStale) {
  std::vector holdings{backup("first", 50, 3), backup("second", 40, 3), backup("third", 90, 3)};
  EXPECT_EQ(find_parted(holdings, {}, no_longer_kept), "first");
  holdings[1].was_current = false;
  EXPECT_EQ(find_parted(holdings, {}, no_longer_kept), std::nullopt);
}

}  // namespace
}  // namespace larch::recovery
