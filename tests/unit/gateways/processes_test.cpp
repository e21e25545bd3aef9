#include "agent/gateway/processes.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace larch::gateway
