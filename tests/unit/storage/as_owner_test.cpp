#include "storage/files/as_owner.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "unit/storage/scratch.h"

namespace larch::storage {
namespace {

TEST(AsOwner, RootIsAtHomeInAFolderWhoseOwnerGetsItsFiles) {
  constexpr uid_t kNobody = 65534;
  const Scratch scratch;
  if (::geteuid() != 0 || ::chown(scratch.path().c_str(), kNobody, kNobody) != 0)
    GTEST_SKIP() << "needs root";
  EXPECT_TRUE(is_root_in_anothers(scratch.path()));
  const AsOwner as_on_a_share_that_squashes_root(scratch.path());
  EXPECT_FALSE(is_root_in_anothers(scratch.path()));
  EXPECT_TRUE(std::filesystem::is_empty(scratch.path()));
}

}  // namespace
}  // namespace larch::storage
