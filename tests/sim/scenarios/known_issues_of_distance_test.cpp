#include "sim/scenarios/scenario.h"
#include "support/known_issue.h"

namespace larch::sim {
namespace {

using KnownIssuesOfDistance = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, KnownIssuesOfDistance, some_seeds());

TEST_P(KnownIssuesOfDistance, ServersThatAreAll300MsApartAnswerReads) {
  const Key dose = Key::of("P", 1);
  begin();
  Caller& writer = open(0);
  Caller& reader = open(1);
  for (ServerProcess& from : world().servers()) {
    for (ServerProcess& to : world().servers()) {
      if (&from != &to) world().network().shape(from, to, {.delay = 150ms});
    }
  }
  run(3s);
  ASSERT_TRUE(await(start(writer, Set{dose, "5 mg"}), 20s).ok());
  EXPECT_KNOWN_ISSUE(await(start(reader, Get{dose}), 60s).value == "5 mg",
                     "a read needs the leader's lease, which ends before its renewal returns");

  world().network().mend_all();
  EXPECT_EQ(await(start(reader, Get{dose}), 20s).value, "5 mg");
}

}  // namespace
}  // namespace larch::sim
