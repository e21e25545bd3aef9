#include "sim/scenarios/transaction_story.h"

namespace larch::sim {
namespace {

using FullGate = TransactionStory;
INSTANTIATE_TEST_SUITE_P(Seeds, FullGate, some_seeds());

TEST_P(FullGate, AHoldersCommitGetsInThoughWritesThatWaitForItFillIt) {
  sim::Setup setup = quiet();
  setup.server.max_held_requests = 1;
  begin(setup);
  run(3s);
  Program& holder = program_at(0);
  Caller& clerk = open(0);
  ASSERT_TRUE(call(clerk, Atomic{.updates = {set(a, "0"), set(b, "0")}}).ok());
  Caller& reader = open(1);  // Its lease makes the commit wait in the gate.
  for (int reads = 0; reads < 3; ++reads) ASSERT_TRUE(call(reader, Get{b}).ok());
  const auto turn = std::make_shared<std::optional<Result>>();
  holder.caller.session().read(
      Claim{.reads = {Span::node(a)}, .writes = {Span::node(a)}, .hold = kLongestClaim}, into(turn));
  ASSERT_TRUE(await(turn).ok());
  const Pending behind = start(clerk, Update(Increment{a}));
  run(20ms);
  ASSERT_FALSE(behind->has_value());
  EXPECT_TRUE(await(start_commit(holder, {.updates = {set(a, "10"), set(b, "1")}}), 200ms).ok());
  EXPECT_EQ(await(behind).value, "11");
}

TEST_P(FullGate, AlsoALargeOneThoughTheyAreLargeToo) {
  begin();
  Program& holder = program_at(0);
  const auto turn = std::make_shared<std::optional<Result>>();
  holder.caller.session().read(
      Claim{.reads = {Span::node(a)}, .writes = {Span::node(a)}, .hold = kLongestClaim}, into(turn));
  ASSERT_TRUE(await(turn).ok());
  std::vector<Pending> behind(3);
  for (Pending& write : behind) write = start(open(1), set(a, std::string(1 << 20, 'x')));
  run(200ms);
  EXPECT_TRUE(await(start_commit(holder, {.updates = {set(a, std::string(16 << 10, 'y'))}}), 200ms).ok());
  for (const Pending& write : behind) EXPECT_TRUE(await(write).ok());
}

}  // namespace
}  // namespace larch::sim
