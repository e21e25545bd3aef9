#include "server/admin/archive_watch.h"

#include <gmock/gmock.h>

namespace larch::server {
namespace {

TEST(ArchiveWatch, RetiresOnlyThoseThatThisLeaderHasListenedForInVain) {
  const state::Standing standing{.archives = {{1, {}}, {2, {}}, {3, {}}}};
  const Instant start = Instant{} + 1h;
  ArchiveWatch watch;
  watch.on_leading(start, Term{1});
  watch.on_report(start, 1);
  watch.on_report(start + 4s, 2);
  EXPECT_FALSE(watch.silent(start + 4s, standing));
  watch.on_leading(start + 6s, Term{1});
  EXPECT_THAT(watch.silent(start + 6s, standing).value().archives, testing::ElementsAre(1, 3));
  watch.on_leading(start + 20s, Term{3});
  EXPECT_FALSE(watch.silent(start + 20s, standing));
}

}  // namespace
}  // namespace larch::server
