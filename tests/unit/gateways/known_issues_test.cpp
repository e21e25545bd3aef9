#include "gateway/common/processes.h"
#include "support/known_issue.h"

namespace larch::gateway {
namespace {

TEST(GatewayKnownIssues, ARefusedProcessStaysRefusedHoweverManyLeaveAfterIt) {
  Processes processes({});
  for (Processes::Name name = 0; name <= Processes::kMaxDeparted; ++name) {
    processes.find_or_add(name)->expired = true;
    processes.release(name);
  }
  EXPECT_KNOWN_ISSUE(processes.find_or_add(0)->expired, "the oldest is forgotten even if it still runs");
}

}  // namespace
}  // namespace larch::gateway
