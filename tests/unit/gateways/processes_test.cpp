#include "gateway/common/processes.h"

#include <gtest/gtest.h>

#include "unit/storage/scratch.h"

namespace larch::gateway {
namespace {

TEST(GatewayProcesses, OnlyTheLatestToLeaveExpiredAreKeptBesideThoseThatCameBack) {
  Processes processes({});
  const auto leave_expired = [&](Processes::Name name) {
    processes.find_or_add(name)->expired = true;
    processes.release(name);
  };
  leave_expired(0);
  processes.find_or_add(0)->sessions.push_back(nullptr);
  for (Processes::Name name = 1; name <= Processes::kMaxDeparted + 1; ++name) leave_expired(name);
  EXPECT_TRUE(processes.find_or_add(0)->expired);
  EXPECT_FALSE(processes.find_or_add(1)->expired);
  EXPECT_TRUE(processes.find_or_add(2)->expired);
}

TEST(GatewayProcesses, ANoteFromTheLastStartOutlastsAConnectionThatOpensNoRegion) {
  const storage::Scratch notes;
  Processes before(notes.path());
  before.find_or_add(1);
  before.note_stake(1);

  Processes after(notes.path());
  after.find_or_add(1);
  after.release(1);
  EXPECT_TRUE(after.find_or_add(1)->expired);
}

TEST(GatewayProcesses, ARefusedProcessIsRefusedUnderAnotherNameUntilItExits) {
  const storage::Scratch notes;
  Processes before(notes.path());
  before.find_or_add(1, 10);
  before.note_stake(1);

  Processes after(notes.path());
  EXPECT_TRUE(after.find_or_add(2, 10)->expired);
  EXPECT_FALSE(after.find_or_add(3, 20)->expired);
  after.note_exit(2);
  EXPECT_FALSE(after.find_or_add(4, 10)->expired);

  Processes later(notes.path());
  EXPECT_FALSE(later.find_or_add(5, 10)->expired);
  EXPECT_TRUE(later.find_or_add(1, 10)->expired);
}

}  // namespace
}  // namespace larch::gateway
