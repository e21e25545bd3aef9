#include "storage/files/disk_reads.h"

#include <gtest/gtest.h>

namespace larch::storage {
namespace {

TEST(TableReads, CountAsAWaitUntilTheyEnd) {
  {
    const TableRead read;
    EXPECT_GE(wait_for_table(BootClock::now() + 1s), 1s);
  }
  EXPECT_EQ(wait_for_table(BootClock::now() + 1s), 0s);
}

}  // namespace
}  // namespace larch::storage
