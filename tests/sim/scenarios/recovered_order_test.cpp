#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

using RecoveredOrder = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, RecoveredOrder, one_seed());

// The feed shows the log's order.
TEST_P(RecoveredOrder, ADepositComesAfterAWriteAfterWhichItWasReadAsAbsent) {
  sim::Setup setup = quiet();
  setup.weather.latency = 2ms;
  begin(setup);
  const Key allergy = Key::of("PAT", "allergy");
  const Key dose = Key::of("PAT", "dose");
  Caller& clerk = open(0);
  Caller& nurse = open(1);
  keep_writing(nurse, 1s);
  ServerProcess& old = leader();
  cut_both_ways(old, agent(0));
  const Pending late = start(clerk, Update(Set{allergy, "aspirin"}));
  run(10ms);
  stop_commits();
  is_told(nurse, Update(Set{dose, "aspirin"}));  // If not, the read waits behind it.
  const Result seen = await(start(nurse, Get{allergy}), 40ms);
  old.cut_power();
  ASSERT_TRUE(await(late).ok());
  std::string logged;
  for (const consensus::Entry& entry : world().log().entries()) logged += entry.payload.view();
  EXPECT_TRUE(!seen.ok() || seen.value || logged.find(dose.bytes) < logged.find(allergy.bytes));
}

TEST_P(RecoveredOrder, AWriteIsStillToldBehindThoseThatTheLeaderHasLogged) {
  sim::Setup setup = quiet();
  setup.weather.latency = 2ms;
  begin(setup);
  Caller& clerk = open(0);
  Caller& nurse = open(1);
  keep_writing(nurse, 1s);
  stop_commits();
  EXPECT_TRUE(is_told(clerk, Update(Set{Key::of("PAT", "allergy"), "aspirin"})));
  EXPECT_TRUE(is_told(nurse, Update(Set{Key::of("PAT", "dose"), "aspirin"})));
}

}  // namespace
}  // namespace larch::sim
