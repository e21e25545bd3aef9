#include "sim/scenarios/transaction_story.h"
#include "support/known_issue.h"

namespace larch::sim {
namespace {

class Claims : public TransactionStory {
 protected:
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.weather.latency = 1ms;
    begin(setup);
    clerk = &open(1);
    ASSERT_TRUE(call(*clerk, set(a, "0")).ok());
  }
  // It reads and sets `a`, and loses that many times. It has then asked for all but its last claim.
  Program& loser(int tries, size_t agent = 0) {
    Program& program = program_at(agent);
    for (int lost = 0; lost < tries; ++lost) {
      if (lost > 0) {
        await(start_claim(program));
        call(program.caller, set(b, "a write ends a claim"));
      }
      read(program, Get{a});
      call(*clerk, Update(Increment{a}));
      EXPECT_EQ(commit(program, {set(a, "lost")}).status, Status::conflict);
    }
    return program;
  }
  static Pending ask_for(Caller& caller, const Claim& claim) {
    auto turn = std::make_shared<std::optional<Result>>();
    caller.session().read(claim, into(turn));
    return turn;
  }
  Pending start_adding(Program& program) {
    const int sum = std::stoi(read(program, Get{a}).value.value()) + 1;
    return start_commit(program, {.updates = {set(a, std::to_string(sum))}});
  }

  Caller* clerk = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Claims, some_seeds());

TEST_P(Claims, ASlowFourthTrySucceedsAmongPlainIncrementsAndOthersPass) {
  Program& slow = loser(3);
  Caller& bystander = open(1);
  std::vector<Pending> increments(20);
  for (Pending& increment : increments) increment = start(*clerk, Update(Increment{a}));
  ASSERT_TRUE(await(start_claim(slow)).ok());
  read(slow, Get{a});
  increments.push_back(start(*clerk, Update(Increment{a})));
  EXPECT_LT(keep_writing(bystander, 1s), 50ms);
  EXPECT_TRUE(await(start_adding(slow)).ok()) << "the fourth try failed";
  for (const Pending& increment : increments) EXPECT_TRUE(await(increment, 100ms).ok());
  EXPECT_EQ(value_of(a), "25");
}

TEST_P(Claims, ACheckEndsTheTurnUnlessItAsksToKeepIt) {
  Program& program = loser(3);
  ASSERT_TRUE(await(start_claim(program)).ok());
  const Pending increment = start(*clerk, Update(Increment{a}));
  ASSERT_TRUE(call(program.caller, Commit{.keeps_turn = {true}}).ok());
  run(100ms);
  EXPECT_FALSE(increment->has_value());
  ASSERT_TRUE(call(program.caller, Commit{}).ok());
  EXPECT_TRUE(await(increment, 100ms).ok());
}

TEST_P(Claims, AFourthTryKeepsItsTurnThoughItsSessionWritesOtherNodes) {
  Program& program = loser(3);
  await(start_claim(program));
  read(program, Data{a.parent()});  // So the next claim has that whole subtree.
  ASSERT_TRUE(await(start_claim(program)).ok());
  read(program, Get{a});
  const Pending increment = start(*clerk, Update(Increment{a}));
  for (const Key& key : {b, a.parent().child("log")})
    ASSERT_TRUE(call(program.caller, set(key, "beside it")).ok());
  run(100ms);
  EXPECT_TRUE(await(start_adding(program)).ok());
  EXPECT_TRUE(await(increment, 100ms).ok());
}

TEST_P(Claims, KnownIssueAndThoughItsSessionCommitsAnotherTransaction) {
  Program& program = loser(3);
  ASSERT_TRUE(await(start_claim(program)).ok());
  const Pending increment = start(*clerk, Update(Increment{a}));
  Program another(program.caller);
  ASSERT_TRUE(commit(another, {set(b, "beside it")}).ok());
  run(100ms);
  expect_broken(!increment->has_value());
}

TEST_P(Claims, LosersTakeTurnsInOrderAndEachStartsBeforeTheLastHasCommitted) {
  std::vector<Program*> losers;
  for (size_t number = 0; number < 6; ++number) losers.push_back(&loser(1, number % 2));
  std::vector<Pending> claims;
  for (Program* each : losers) {
    claims.push_back(start_claim(*each));
    run(3ms);
  }
  std::vector<Pending> commits;
  size_t early = 0;
  for (size_t number = 0; number < losers.size(); ++number) {
    ASSERT_TRUE(await(claims[number]).ok());
    EXPECT_TRUE(number + 1 == losers.size() || !claims[number + 1]->has_value());
    commits.push_back(start_adding(*losers[number]));
    if (losers[number]->transactor.saw_uncommitted()) ++early;
  }
  for (const Pending& each : commits) EXPECT_TRUE(await(each).ok());
  EXPECT_EQ(early, 5U);
  EXPECT_EQ(value_of(a), "12");
}

TEST_P(Claims, AValueThatWasHandedOnCountsForNothingIfItsWriteFails) {
  Program& first = loser(1);
  Program& second = loser(1);
  ASSERT_TRUE(await(start_claim(first)).ok());
  const Pending turn = start_claim(second);
  run(5ms);
  const Update too_long = SetExtract{b, "x", kMaxValueBytes + 1, kMaxValueBytes + 1};
  const Pending failing = start_commit(first, {.updates = {set(a, "never"), too_long}});
  ASSERT_TRUE(await(turn).ok());
  EXPECT_EQ(read(second, Get{a}).value, "never");
  EXPECT_EQ(commit(second, {set(b, "1")}).status, Status::conflict);
  EXPECT_EQ(await(failing).status, Status::limit);
}

TEST_P(Claims, ManyFrozenClaimantsTogetherDelayNobodyForTwoSeconds) {
  std::vector<Program*> frozen(4);
  std::ranges::generate(frozen, [this] { return &loser(3); });
  Program& healthy = loser(1, 1);
  for (Program* each : frozen) start_claim(*each);
  run(10ms);
  for (size_t number = 1; number <= frozen.size(); ++number) world().clients().at(number).pause();
  const Time began = now();
  const Pending write = start(*clerk, Update(Increment{a}));
  ASSERT_TRUE(await(start_claim(healthy)).ok());
  EXPECT_TRUE(await(start_adding(healthy)).ok());
  EXPECT_TRUE(await(write).ok());
  EXPECT_GT(now() - began, 1s);
  EXPECT_LT(now() - began, 2s);
}

TEST_P(Claims, WritesGoAheadWhileTheHolderWaitsForALock) {
  ASSERT_TRUE(call(*clerk, Lock{{a}}).ok());
  Program& holder = loser(3);
  ASSERT_TRUE(await(start_claim(holder)).ok());
  const Pending write = start(*clerk, Update(Increment{a}));
  run(20ms);
  EXPECT_FALSE(write->has_value());
  const Pending lock = start(holder.caller, Lock{{a}});
  EXPECT_TRUE(await(write, 50ms).ok());
  ASSERT_TRUE(call(*clerk, UnlockAll{}).ok());
  EXPECT_TRUE(await(lock).ok());
  EXPECT_TRUE(call(holder.caller, UnlockAll{}).ok());
}

// As when each adds a record, and locks its number. The first finds that name with a rival that will lose.
TEST_P(Claims, LosersKeepTheirTurnsThroughShortWaitsForTheNextRecordsLock) {
  std::vector<Program*> losers;
  for (size_t number = 0; number < 6; ++number) losers.push_back(&loser(3, number % 2));
  std::vector<Pending> claims;
  for (Program* each : losers) {
    claims.push_back(start_claim(*each));
    run(3ms);
  }
  for (size_t number = 0; number < losers.size(); ++number) {
    Program& program = *losers[number];
    ASSERT_TRUE(await(claims[number]).ok());
    const Key record = Key::of("T", std::stoi(read(program, Get{a}).value.value()) + 1);
    ASSERT_TRUE(call(*clerk, Lock{{record}}).ok());
    const Pending lock = start(program.caller, Lock{{record}});
    run(100ms);
    ASSERT_TRUE(number + 1 == losers.size() || !claims[number + 1]->has_value()) << "two turns overlap";
    ASSERT_TRUE(call(*clerk, UnlockAll{}).ok());
    ASSERT_TRUE(await(lock).ok());
    const Pending write = start(*clerk, Update(Increment{a}));
    run(800ms);
    EXPECT_TRUE(await(start_adding(program)).ok());
    EXPECT_TRUE(await(write).ok());
    EXPECT_TRUE(call(program.caller, UnlockAll{}).ok());
  }
  EXPECT_EQ(value_of(a), "30");
}

TEST_P(Claims, ALocksHolderInTheLineWaitsForOnlyOnePause) {
  std::vector<Program*> ahead(4);
  std::ranges::generate(ahead, [this] { return &loser(3); });
  Program& owner = loser(3, 1);
  const Key name = Key::of("L");
  ASSERT_TRUE(call(owner.caller, Lock{{name}}).ok());
  std::vector<Pending> claims;
  for (Program* each : ahead) {
    claims.push_back(start_claim(*each));
    run(3ms);
  }
  const Pending turn = start_claim(owner);
  const Time began = now();
  std::vector<Pending> locks;
  for (size_t number = 0; number < ahead.size(); ++number) {
    ASSERT_TRUE(await(claims[number]).ok());
    locks.push_back(start(ahead[number]->caller, Lock{{name}}));
  }
  ASSERT_TRUE(await(turn).ok());
  EXPECT_LT(now() - began, 600ms);
  EXPECT_TRUE(await(start_adding(owner)).ok());
  EXPECT_TRUE(call(owner.caller, UnlockAll{}).ok());
  for (size_t number = 0; number < ahead.size(); ++number) {
    EXPECT_TRUE(await(locks[number]).ok());
    EXPECT_TRUE(call(ahead[number]->caller, UnlockAll{}).ok());
  }
}

TEST_P(Claims, AHolderThatClaimsAgainKeepsItsPlaceForThreeSeconds) {
  Program& first = loser(3);
  Program& second = loser(3, 1);
  ASSERT_TRUE(await(start_claim(first)).ok());
  const Time began = now();
  const Pending turn = start_claim(second);
  while (now() - began < 2400ms) {
    run(400ms);
    const Pending write = start(*clerk, Update(Increment{a}));
    run(10ms);
    ASSERT_TRUE(await(start_claim(first), 100ms).ok());
    EXPECT_TRUE(await(write, 100ms).ok());
  }
  EXPECT_FALSE(turn->has_value());
  ASSERT_TRUE(await(turn).ok());
  EXPECT_LT(now() - began, 3300ms);
  EXPECT_TRUE(await(start_adding(second)).ok());
}

TEST_P(Claims, LockCallsWaitInTheLineAgainOnceAPauseIsOver) {
  const Key name = Key::of("L");
  const Claim claim{.reads = {Span::node(a)}, .hold = 1s, .locks = {{name}}};
  Program& holder = program_at(0);
  ASSERT_TRUE(call(*clerk, Lock{{b}}).ok());
  ASSERT_TRUE(await(ask_for(holder.caller, claim)).ok());
  const Pending pause = start(holder.caller, Lock{{b}});
  run(50ms);
  ASSERT_TRUE(call(*clerk, UnlockAll{}).ok());
  ASSERT_TRUE(await(pause).ok());

  const Pending turn = ask_for(open(0), claim);
  run(20ms);
  const Pending later = start(*clerk, Lock{{name}});
  run(100ms);
  EXPECT_FALSE(later->has_value()) << "it passed an earlier claim";
  EXPECT_TRUE(await(start_adding(holder)).ok());
  EXPECT_TRUE(await(turn).ok());
  EXPECT_FALSE(later->has_value()) << "it passed an earlier claim";
  EXPECT_TRUE(await(later).ok());
}

TEST_P(Claims, AFreeLockDoesNotWaitForClaimsThatQueueForSomethingElse) {
  const Key name = Key::of("L");
  ASSERT_TRUE(await(start_claim(loser(3))).ok());
  Caller& user = open(0);
  ASSERT_TRUE(await(ask_for(user, {.hold = 1s, .locks = {{name}}})).ok());
  const Pending turn = ask_for(open(0), {.reads = {Span::node(a)}, .hold = 100ms, .locks = {{name}}});
  run(100ms);
  const Pending behind_user = start(*clerk, Lock{{name}});
  run(20ms);
  EXPECT_FALSE(behind_user->has_value());
  ask_for(user, {});
  EXPECT_TRUE(await(behind_user, 100ms).ok());
  ASSERT_TRUE(call(*clerk, UnlockAll{}).ok());
  EXPECT_TRUE(await(start(*clerk, Lock{{name}}), 40ms).ok());
  EXPECT_FALSE(turn->has_value());
}

TEST_P(Claims, ACommitThatFindsItsLockTakenGivesTheHolderNoConflict) {
  const Key name = Key::of("L");
  Caller& session = open(0);
  Caller& other = open(0);
  ASSERT_TRUE(call(session, Lock{{name}}).ok());
  // The holder's commit comes before the other has applied, and then after.
  for (int round = 0; round < 32; ++round) {
    const Duration gap = round % 16 * 1ms;
    Program holder(session);
    Program rival(other);
    read(holder, Get{a});
    const Pending doomed =
        start_commit(rival, {.updates = {set(a, "never")}, .locks = {BriefLock{{{name}}}}});
    run(gap);
    EXPECT_TRUE(commit(holder, {set(a, "held")}).ok()) << gap.count();
    EXPECT_EQ(await(doomed).status, Status::conflict);
  }
}

TEST_P(Claims, NorDoesAnyOtherWriteThatFailsItsTest) {
  const Condition wrong{b, larch::Test::has_value};
  const std::vector<Update> updates{set(a, "never")};
  Caller& session = open(0);
  Caller& other = open(0);
  for (int round = 0; round < 64; ++round) {
    Program reader(session);
    Program rival(other);
    read(reader, Get{a});
    const Pending doomed =
        round % 2 == 0 ? start(other, Atomic{{wrong}, updates}) : start_commit(rival, {{wrong}, updates});
    run(round / 4 * 1ms);
    Commit own{.updates = {set(a, "read")}};
    if (round % 4 < 2) own.locks = {BriefLock{{{b}}}};
    EXPECT_TRUE(await(start_commit(reader, own)).ok()) << round;
    EXPECT_EQ(await(doomed).status, Status::condition_failed);
  }
}

TEST_P(Claims, OneThatIsFarBackInAnotherLineIsPassedUntilItIsNext) {
  const auto claim_of = [](const std::vector<Span>& spans) {
    return Claim{.reads = spans, .writes = spans, .hold = 1500ms};
  };
  std::vector<Caller*> callers(5);
  for (Caller*& each : callers) call(*(each = &open(0)), Get{a});
  const auto queue = [&](size_t caller, const std::vector<Span>& spans) {
    Pending turn = ask_for(*callers.at(caller), claim_of(spans));
    run(30ms);
    return turn;
  };
  queue(0, {Span::node(a)});
  queue(1, {Span::node(a)});
  const Pending both = queue(2, {Span::node(a), Span::node(b)});
  EXPECT_TRUE(queue(3, {Span::node(b)})->has_value());
  queue(0, {});
  queue(3, {});
  const Pending late = queue(4, {Span::node(b)});
  EXPECT_FALSE(both->has_value());
  queue(1, {});
  EXPECT_TRUE(both->has_value());
  EXPECT_FALSE(late->has_value());
}

TEST_P(Claims, ATurnLastsWhileItsHolderIsReadingButNotForEver) {
  Program& cold = loser(1);
  ASSERT_TRUE(await(start_claim(cold)).ok());
  const Time began = now();
  const Pending write = start(*clerk, set(a, "held"));
  for (int64_t record = 0; !write->has_value() && record < 50; ++record, run(50ms))
    read(cold, Get{Key::of("C", record)});
  EXPECT_GT(now() - began, kLongestClaim - 100ms);
  EXPECT_LT(now() - began, kLongestClaim + 100ms);
}

TEST_P(Claims, AKillBesideANodeThatWasFoundLeavesTheirParentOccupied) {
  const Key file = Key::of("G", 1);
  for (const int64_t killed : {2, 1}) {
    ASSERT_TRUE(call(*clerk, Atomic{.updates = {set(file.child(1, 0), ""), set(file.child(2, 0), "")}}).ok());
    Program& program = program_at(0);
    EXPECT_EQ(read(program, Data{file}).number, 10);
    EXPECT_EQ(read(program, Data{file.child(1)}).number, 10);
    ASSERT_TRUE(call(*clerk, Update(Kill{file.child(killed, 0)})).ok());
    EXPECT_EQ(commit(program, {set(a, "1")}).status, killed == 1 ? Status::conflict : Status::ok);
  }
}

}  // namespace
}  // namespace larch::sim
