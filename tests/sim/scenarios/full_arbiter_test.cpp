#include "sim/scenarios/scenario.h"
#include "support/known_issue.h"

namespace larch::sim {
namespace {

// A site is lost while the arbiter, which every commit then needs, is short of space.
class FullArbiter : public Scenario {
 protected:
  void lose_a_site_of(std::string_view layout) {
    sim::Setup setup = quiet();
    setup.lay_out(layout);
    begin(setup);
    writer_ = &open(0);
    keep_writing(*writer_, 1s);
    std::ranges::for_each(world().servers_at("standby"), &Process::cut_power);
    arbiter().set_short_of_space(true);
  }
  void TearDown() override {
    arbiter().set_short_of_space(false);
    Scenario::TearDown();
  }

  ServerProcess& arbiter() { return world().server({world().setup().servers}); }
  bool grows_after(Duration wait) {
    run(wait);
    const Status status = call(*writer_, Update(Set{Key::of("New"), "1"})).status;
    EXPECT_TRUE(status == Status::ok || status == Status::unavailable);
    return status == Status::ok;
  }

 private:
  Caller* writer_ = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, FullArbiter, some_seeds());

TEST_P(FullArbiter, KnownIssueGrowthGoesOnBeforeTheSilentVotersAreMadeReplicas) {
  lose_a_site_of("vv|vv|a");
  expect_broken(grows_after(10s));
  EXPECT_TRUE(grows_after(world().setup().raft.suspension));
}

TEST_P(FullArbiter, KnownIssueGrowthGoesOnThoughOneVoterIsLeft) {
  lose_a_site_of("v|v|a");
  expect_broken(grows_after(2 * world().setup().raft.suspension));
}

}  // namespace
}  // namespace larch::sim
