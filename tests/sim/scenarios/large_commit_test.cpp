#include "server/applier.h"
#include "sim/scenarios/transaction_story.h"

namespace larch::sim {
namespace {

class LargeCommit : public TransactionStory {
 protected:
  static constexpr int64_t kNodes = 40;

  void SetUp() override {
    sim::Setup setup = quiet();
    setup.state.commit_step.nodes = setup.state.most_nodes_outdated = setup.state.most_kills_passed = 1;
    begin(setup);
  }
  static Key node(int64_t number) { return Key::of("E", number); }
  template <class Kind>
  static Commit of_all_nodes() {
    Commit commit;
    for (int64_t number = 1; number <= kNodes; ++number) commit.updates.emplace_back(Kind{node(number)});
    return commit;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LargeCommit, testing::Values(1, 2));

TEST_P(LargeCommit, APurgeSparesLaterWritesThoughItsLeaderDies) {
  Program& purger = program_at(0);
  ASSERT_TRUE(await(start_commit(purger, of_all_nodes<Increment>())).ok());
  ASSERT_TRUE(await(start_commit(purger, of_all_nodes<Kill>(), true)).ok());
  ASSERT_TRUE(call(purger.caller, set(node(kNodes).child(1), "later")).ok());
  leader().kill();
  run(3s);
  EXPECT_EQ(value_of(node(kNodes)), std::nullopt);
  EXPECT_EQ(value_of(node(kNodes).child(1)), "later");
  EXPECT_EQ(call(purger.caller, Order{Key::of("E", "")}).key, node(kNodes));
}

TEST_P(LargeCommit, ReadsAcrossAPurgeTakeTurnsAndHoldUpNoOther) {
  constexpr size_t kReaders = 30;
  Program& purger = program_at(0);
  ASSERT_TRUE(await(start_commit(purger, of_all_nodes<Increment>())).ok());
  ASSERT_TRUE(call(purger.caller, set(node(kNodes + 1), "left")).ok());
  std::vector<Caller*> readers(kReaders);
  for (Caller*& reader : readers) ASSERT_TRUE(call(*(reader = &open(1)), set(b, "1")).ok());
  ASSERT_TRUE(await(start_commit(purger, of_all_nodes<Kill>(), true)).ok());
  leader().stall_store(1s);  // So the purge stands still.
  std::vector<Pending> heads;
  heads.reserve(kReaders);
  for (Caller* reader : readers) heads.push_back(start(*reader, Order{Key::of("E", "")}));
  ASSERT_TRUE(run_until([&] { return tally("reads put off by a purge") >= kReaders; }, 500ms));
  EXPECT_EQ(call(purger.caller, Get{a}).status, Status::ok);
  EXPECT_LT(tally("slow reads across a purge"), kReaders);
  for (const Pending& head : heads) EXPECT_EQ(await(head, 500ms).key, node(kNodes + 1));
  EXPECT_EQ(tally("slow reads across a purge"), kReaders);
}

TEST_P(LargeCommit, IncrementsThatWereWorkedOutAheadLoseNoOthers) {
  Caller& counter = open(0);
  const std::vector<Update> updates = of_all_nodes<Increment>().updates;
  ASSERT_TRUE(call(counter, CommitPart{0, kMaxAtomicBytes, updates}).ok());
  ASSERT_TRUE(call(open(1), Update(Increment{node(1)})).ok());
  const auto verdict = std::make_shared<std::optional<Result>>();
  counter.commit({.parts = 1, .cover = {Span::subtree(Key::of("E"))}}, {.updates = updates}, into(verdict));
  ASSERT_TRUE(await(verdict).ok());
  EXPECT_EQ(value_of(node(1)), "2");
}

TEST_P(LargeCommit, ThreeThatIncrementTheSameNodesAllCount) {
  const std::array programs{&program_at(0), &program_at(1), &program_at(0)};
  std::vector<Pending> commits;
  commits.reserve(programs.size());
  for (Program* program : programs)
    commits.push_back(start_commit(*program, of_all_nodes<Increment>(), true));
  for (const Pending& each : commits) EXPECT_TRUE(await(each).ok());
  for (int64_t number = 1; number <= kNodes; ++number) EXPECT_EQ(value_of(node(number)), "3");
}

// They are small in bytes, but everybody's writes wait behind those that are in the log.
TEST_P(LargeCommit, OnlyAFewPartsAtOnceStandInTheLog) {
  constexpr uint32_t kParts = 20;
  constexpr int64_t kUpdates = 1024;
  const std::array senders{&open(0), &open(1), &open(0)};
  for (Caller* sender : senders) ASSERT_TRUE(call(*sender, set(node(0), "open")).ok());
  run(100ms);
  for (ServerProcess& each : world().servers()) each.stall_store(200ms);
  std::vector<Pending> parts;
  for (uint32_t position = 0; position < kParts; ++position) {
    CommitPart part{position, kMaxAtomicBytes};
    for (int64_t number = 0; number < kUpdates; ++number)
      part.updates.emplace_back(Increment{node(position * kUpdates + number)});
    for (Caller* sender : senders) parts.push_back(start(*sender, part));
  }
  run(150ms);
  int64_t logged = 0;
  for (const consensus::Entry& entry : leader().folder().log.entries) {
    logged += std::ranges::count_if(server::contents_of(entry).inputs, [](const state::Input& input) {
      const wire::Request* request = request_in(input);
      return request != nullptr && std::holds_alternative<CommitPart>(request->command);
    });
  }
  EXPECT_GT(logged, 0);
  EXPECT_LE(logged, std::ssize(senders));
  for (const Pending& part : parts) EXPECT_TRUE(await(part, 30s).ok());
}

}  // namespace
}  // namespace larch::sim
