#include "gateway/common/processes.h"
#include "gateway/gnp/translator.h"
#include "support/known_issue.h"
#include "unit/gateways/fake_cluster.h"
#include "unit/gateways/gnp_frames.h"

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

TEST(GatewayKnownIssues, NoUpdateAppliesAfterAnotherRegionsLeaseHasEnded) {
  FakeCluster cluster;
  FakePeer peer(cluster, gnp::make_translator);
  peer.exchange(gnp::frames::hello(1));
  const auto other_region = peer.open_session({}, 0);
  peer.translator->on_bytes(gnp::frames::put(Key::of("a"), "late"));
  cluster.expire(*peer.sessions.back());
  cluster.run();
  EXPECT_KNOWN_ISSUE(cluster.tree.empty(), "each region has a session of its own");
}

}  // namespace
}  // namespace larch::gateway
