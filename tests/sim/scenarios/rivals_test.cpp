#include "sim/scenarios/transaction_story.h"
#include "support/known_issue.h"

// A transaction conflicts if a write of what it read has applied, and only then.
namespace larch::sim {
namespace {

class Rivals : public TransactionStory {
 protected:
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.weather.latency = 2ms;
    setup.agent.cache_bytes = 0;
    setup.server.flush_after_entries = 1;
    begin(setup);
    one = &program_at(0);
    other = &program_at(1);
    ASSERT_TRUE(call(other->caller, set(a, "0")).ok());
    run(1s);
  }
  Status verdict() { return await(start_commit(*one, {.updates = {set(b, "1")}}), 10s).status; }
  void rewrite() {
    ASSERT_TRUE(call(other->caller, set(a, "0")).ok());
    run(100ms);
  }
  void change_leader() {
    ServerProcess& old = leader();
    old.cut_power();
    leader();
    world().heal();
    run(1s);
  }
  // Then no server remembers any write.
  void restart_all() {
    run(1s);
    for (ServerProcess& server : world().servers()) server.cut_power();
    world().heal();
  }
  void fill(const Key& root, int64_t nodes) {
    Atomic group;
    while (nodes > 0) group.updates.push_back(set(root.child(nodes--), "x"));
    ASSERT_TRUE(call(other->caller, group).ok());
  }
  static Key long_key(int64_t number) { return Key::of("PAT", std::string(300, 'w'), number, "medications"); }

  const Update too_long = SetExtract{a, "x", kMaxValueBytes + 1, kMaxValueBytes + 1};
  Program* one = nullptr;
  Program* other = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Rivals, testing::Values(1, 2));

TEST_P(Rivals, AWriteThatFailedIsNone) {
  read(*one, Get{a});
  ASSERT_EQ(call(other->caller, too_long).status, Status::limit);
  EXPECT_EQ(verdict(), Status::ok);
}

TEST_P(Rivals, NorIsOneThatIsAboutToFail) {
  read(*one, Get{a});
  const Pending failing = start(other->caller, too_long);
  run(1ms);
  EXPECT_EQ(verdict(), Status::ok);
  EXPECT_EQ(await(failing).status, Status::limit);
}

TEST_P(Rivals, AStreamOfFailingWritesStarvesNoCommit) {
  read(*one, Get{a});
  Pending commit;
  for (int sent = 0; sent < 100; ++sent, run(1ms)) {
    start(other->caller, too_long);
    if (sent == 20) commit = start_commit(*one, {.updates = {set(b, "1")}});
  }
  EXPECT_TRUE(await(commit, 0ms).ok());
}

TEST_P(Rivals, AConditionalWriteOfTheSameValueIsOneThoughItHasYetToApply) {
  read(*one, Get{a});
  const server::Counters& counters = leader().core().counters();
  const uint64_t before = counters.requests;
  start(other->caller, Atomic{{{a, larch::Test::has_value}}, {set(a, "0")}});
  ASSERT_TRUE(run_until([&] { return counters.requests > before; }, 1s));
  EXPECT_EQ(verdict(), Status::conflict);
}

TEST_P(Rivals, ACommitInPartsIsOneOnlyWhereItWrites) {
  for (const Key& key : {a.parent().child("z"), a}) {
    one->transactor.forget();
    read(*one, Get{a});
    start(other->caller, CommitPart{0, 100, {set(key, "0")}});
    const auto large = std::make_shared<std::optional<Result>>();
    other->caller.commit({.parts = 1, .cover = {Span::subtree(a.parent())}}, {.updates = {set(key, "0")}},
                         into(large));
    ASSERT_TRUE(await(large).ok());
    EXPECT_EQ(verdict(), key == a ? Status::conflict : Status::ok);
  }
}

TEST_P(Rivals, SoIsAMergeOfAnySize) {
  for (const int64_t nodes : {2, 2000}) {
    const Key source = Key::of("S", nodes);
    fill(source, nodes);
    for (const Status expected : {Status::ok, Status::conflict}) {
      one->transactor.forget();
      read(*one, Get{a});
      ASSERT_TRUE(call(other->caller, Merge{a.parent(), source}).ok());
      EXPECT_EQ(verdict(), expected);
      ASSERT_TRUE(call(other->caller, set(source.child("a"), std::to_string(nodes))).ok());
    }
  }
}

TEST_P(Rivals, AKillInASubtreeThatWasSeenToExistIsOneOnlyIfItLeavesNothing) {
  fill(a.parent(), 1);
  EXPECT_EQ(read(*one, Data{a.parent()}).number, 10U);
  for (const Key& key : {a.parent().child(1), a}) {
    ASSERT_TRUE(call(other->caller, Update(Kill{key})).ok());
    EXPECT_EQ(verdict(), key == a ? Status::conflict : Status::ok);
  }
}

TEST_P(Rivals, AWriteBetweenLongKeysIsNone) {
  for (int64_t number = 0; number < 1000; number += 2) read(*one, Get{long_key(number)});
  Atomic between;
  for (int64_t number = 1; number < 1000; number += 2) between.updates.push_back(set(long_key(number), "x"));
  ASSERT_TRUE(call(other->caller, between).ok());
  EXPECT_EQ(verdict(), Status::ok);
}

TEST_P(Rivals, ANewLeaderKnowsOfARewriteUnderTheLast) {
  read(*one, Get{a});
  rewrite();
  change_leader();
  EXPECT_EQ(verdict(), Status::conflict);
}

TEST_P(Rivals, AlsoIfItHadRestartedInThatTerm) {
  for (size_t which = 0; which < 2; ++which) {
    follower(which).cut_power();
    world().heal();
    run(1s);
  }
  read(*one, Get{a});
  rewrite();
  change_leader();
  EXPECT_EQ(verdict(), Status::conflict);
}

TEST_P(Rivals, ReadsUnderTwoLeadersAreEachJudgedAsOfTheirOwnTime) {
  const Key later = Key::of("G");
  read(*one, Get{a});
  change_leader();
  ASSERT_TRUE(call(other->caller, set(later, "1")).ok());
  read(*one, Get{later});
  EXPECT_EQ(verdict(), Status::ok);
  rewrite();
  EXPECT_EQ(verdict(), Status::conflict);
}

TEST_P(Rivals, ALeaderThatHasMissedAWriteFindsItByValue) {
  read(*one, Get{a});
  ASSERT_TRUE(call(other->caller, set(a, "1")).ok());
  restart_all();
  EXPECT_EQ(verdict(), Status::conflict);
}

// It is still serializable, at its commit.
TEST_P(Rivals, ARewriteThatNoServerRemembersIsTestedByValue) {
  read(*one, Get{a});
  rewrite();
  restart_all();
  const Status status = verdict();
  EXPECT_EQ(tally("transactions tested by their proofs"), 1U);
  EXPECT_EQ(status, Status::ok);
}

TEST_P(Rivals, KnownIssueAKillThatSparesWhatWasReadIsNoneHoweverManyTheReads) {
  fill(a.parent(), 1);
  EXPECT_EQ(read(*one, Data{a.parent()}).number, 10U);
  for (size_t number = 0; number < kMaxProofReads; ++number) read(*one, Get{Key::of("G", number)});
  ASSERT_TRUE(call(other->caller, Update(Kill{a.parent().child(1)})).ok());
  expect_broken(verdict() != Status::conflict);
}

TEST_P(Rivals, AWriteThatTheReadSawIsNone) {
  const Key source = Key::of("S");
  int seen = 0;
  int conflicts = 0;
  for (int round = 1; round <= 400; ++round) {
    const std::string value = std::to_string(round);
    one->transactor.forget();
    ASSERT_TRUE(call(other->caller, set(source, value)).ok());
    const Pending write = start(other->caller, Merge{a, source});  // Which gets no receipt.
    run(round * 25us);
    const bool has_seen = read(*one, Get{a}).value == value;
    ASSERT_TRUE(await(write).ok());
    seen += has_seen ? 1 : 0;
    conflicts += verdict() == Status::conflict && has_seen ? 1 : 0;
  }
  EXPECT_GT(seen, 0);
  EXPECT_EQ(conflicts, 0);
}

TEST_P(Rivals, LongProofsWaitForRoom) {
  std::vector<Program*> crowd;
  for (int64_t patient = 0; patient < 6; ++patient) {
    crowd.push_back(&program_at(0));
    for (int64_t number = 0; number < 100; ++number)
      read(*crowd.back(), Get{Key::of("PAT", patient, number, std::string(300, 'w'))});
  }
  restart_all();
  std::vector<Pending> commits;
  commits.reserve(crowd.size());
  for (Program* each : crowd)
    commits.push_back(start_commit(*each, {.updates = {set(b.child(std::ssize(commits)), "1")}}));
  for (const Pending& each : commits) EXPECT_TRUE(await(each, 10s).ok());
  EXPECT_EQ(tally("transactions tested by their proofs"), crowd.size());
}

}  // namespace
}  // namespace larch::sim
