#include "gateway/common/processes.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "gateway/common/stopped_processes.h"
#include "unit/storage/scratch.h"

namespace larch::gateway {
namespace {

TEST(GatewayProcesses, ARefusedProcessIsForgottenOnlyOnceItHasEnded) {
  const auto self = static_cast<uint32_t>(::getpid());
  const Processes::Sighting running{self, std::stoull(status_of(self).started)};
  const Processes::Sighting ended{self, running.started + 1};
  Processes processes({});
  const auto leave_expired = [&](Processes::Name name, Processes::Sighting sighting) {
    processes.find_or_add(name, Processes::kNoFamily, sighting)->expired = true;
    processes.release(name);
  };
  leave_expired(0, running);
  leave_expired(1, {});
  for (Processes::Name name = 2; name < 20'000; ++name) leave_expired(name, ended);
  EXPECT_TRUE(processes.find_or_add(0)->expired);
  EXPECT_TRUE(processes.find_or_add(1)->expired);
  EXPECT_FALSE(processes.find_or_add(2)->expired);
}

TEST(GatewayProcesses, TheNextStartDropsOnlyTheNotesOfProcessesThatHaveEnded) {
  const auto self = static_cast<uint32_t>(::getpid());
  const uint64_t started = std::stoull(status_of(self).started);
  const storage::Scratch notes;
  Processes before(notes.path());
  for (const Processes::Name name : {0, 1}) {
    before.find_or_add(name, Processes::kNoFamily, {self, started + name});
    ASSERT_TRUE(before.note_stake(name));
  }
  Processes after(notes.path());
  EXPECT_TRUE(after.find_or_add(0)->expired);
  EXPECT_FALSE(after.find_or_add(1)->expired);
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
