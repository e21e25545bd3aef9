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
  before.note_locking(1, 10);

  Processes after(notes.path());
  after.find_or_add(1);
  after.release(1);
  const auto process = after.find_or_add(1);
  after.note_opening(1, 20);
  EXPECT_TRUE(process->expired);
}

}  // namespace
}  // namespace larch::gateway
