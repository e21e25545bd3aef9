#include "gateway/gnp/translator.h"
#include "support/known_issue.h"
#include "unit/gateways/fake_cluster.h"
#include "unit/gateways/gnp_frames.h"

namespace larch::gateway {
namespace {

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
