#include "server/transactions/claims.h"

#include <gtest/gtest.h>

#include "unit/scripted_transport.h"

namespace larch::server {
namespace {

class ClaimsTest : public testing::Test {
 protected:
  void ask(SessionId session, std::vector<Span> read, std::vector<Span> written) {
    wire::Reads reads;
    reads.session.id = session;
    reads.reads.emplace_back(Claim{.reads = std::move(read), .writes = std::move(written), .hold = kHold});
    claims.submit(agent, std::move(reads));
  }
  void ask_to_add(SessionId session, const Span& span) { ask(session, {span}, {span}); }
  std::vector<SessionId> granted() {
    std::vector<SessionId> sessions;
    for (const Claims::Turn& turn : claims.grant(now)) sessions.push_back(turn.reads.session.id);
    return sessions;
  }
  void form_crowd() {
    for (uint64_t session = 1; session <= kCrowd; ++session) ask_to_add({session}, header);
  }
  // The holder's turn runs out. Returns those who are told to ask again.
  std::vector<wire::Answers> roll_call() {
    claims.expire(now += kHold);
    return transport.take<wire::Answers>(connection);
  }

  static constexpr uint64_t kCrowd = 6000;
  static constexpr Duration kHold = 100ms;
  const Span header = Span::node(Key::of("FILE", 0));
  Instant now{1h};
  const Options options{};
  Counters counters;
  ScriptedTransport transport;
  wire::Outbox outbox{transport};
  Attachments attachments{outbox, {1}};
  const wire::ConnectionId connection = transport.accept();
  const AttachmentId agent = attachments.attach({connection}, wire::Epoch{1});
  LockHistory history{16};
  std::vector<LockProbe> asked;
  LockProbes probes{history,
                    [this](Preview&& preview) { asked.push_back(std::move(preview.probe).value()); }};
  Overlaps overlaps;
  Claims claims{attachments, probes, overlaps, [](const Span&, bool) {}, options, counters};
};

class LargeCommits : public ClaimsTest {
 protected:
  LargeCommits() {
    claim_for_fourth_try();
    claims.grant(now);
    claims.on_logged({.session = {first}, .number = {5}, .command = Commit{.parts = 2}},
                     {Span::node(Key::of("RES", 1))});
  }
  void claim_for_fourth_try() {
    wire::Reads reads{.session = {first}};
    reads.reads.emplace_back(Claim{.reads = {header}, .writes = {header}, .hold = kLongestClaim});
    claims.submit(agent, std::move(reads));
  }
  void reply(Status status) { claims.on_reply({.session = first, .number = {5}, .result = {status}}); }

  const SessionId first{1};
};

// Each run adds one to the header, which holds 7 at first.
class Chains : public ClaimsTest {
 protected:
  void ask_as_run(SessionId session, const std::vector<Span>& firm = {}) {
    Claim claim{.reads = firm, .writes = firm, .hold = kHold, .is_of_run = true, .starts_early = true};
    claim.forecasts = {{key, {1}}};
    claim.expected = kExpected;
    wire::Reads reads{.session = {session}};
    reads.reads.emplace_back(std::move(claim));
    claims.submit(agent, std::move(reads));
  }
  // What each new turn starts from.
  std::vector<std::string> begin_turns() {
    std::vector<std::string> values;
    for (auto turns = claims.grant(now); !turns.empty(); turns = claims.grant(now)) {
      for (const Claims::Turn& turn : turns) {
        values.push_back(turn.foreseen.empty() ? "7" : std::get<Set>(turn.foreseen.front()).value);
        claims.on_answered(turn.reads.session.id, {{Set{key, "8"}}});
      }
    }
    return values;
  }
  Commit commit_of(const std::string& value) const {
    Commit commit{.updates = {Set{key, value}}, .guesses = {{key}}};
    commit.is_of_run = true;
    return commit;
  }

  static constexpr Duration kExpected = 10ms;
  const Key key{header.begin};
  using Values = std::vector<std::string>;
};

TEST_F(Chains, ASlowTurnIsSkippedOnlyOnceAFinishedOneHasWaitedForIt) {
  for (uint64_t session = 1; session <= 3; ++session) ask_as_run({session});
  ASSERT_EQ(begin_turns(), (Values{"7", "8", "9"}));
  claims.expire(now += 5 * kExpected);
  ASSERT_TRUE(claims.holds_back(now, {3}, commit_of("10"), {header}));
  EXPECT_TRUE(claims.holds_back(now, {2}, commit_of("9"), {header}));
  claims.expire(now += kExpected);
  EXPECT_TRUE(claims.is_holder({1}));
  claims.expire(now += kExpected);
  EXPECT_TRUE(claims.empty());
  EXPECT_EQ(overlaps.doom_of({3}, commit_of("10")), key);

  ask_as_run({2});
  EXPECT_EQ(begin_turns(), Values{"7"});
  EXPECT_EQ(overlaps.doom_of({1}, commit_of("8")), key) << "another has that number now";
}

TEST_F(Chains, ATurnThatEndsUntrueDoomsOnlyThoseBehindIt) {
  for (uint64_t session = 1; session <= 3; ++session) ask_as_run({session});
  begin_turns();
  claims.end({2});
  EXPECT_TRUE(claims.is_holder({1}));
  EXPECT_FALSE(claims.is_holder({3}));
  ask_as_run({4});
  EXPECT_EQ(begin_turns(), Values{"8"});
}

TEST_F(Chains, AreNarrowedToTheTurnsThatCameTrue) {
  for (uint64_t session = 1; session <= 100; ++session) ask_as_run({session});
  ASSERT_EQ(begin_turns().size(), 32);
  for (uint64_t session = 1; session <= 5; ++session) {
    overlaps.on_logged({session}, commit_of(std::to_string(7 + session)));
    claims.end({session});
  }
  for (const size_t width : {5, 2}) {
    claims.on_failed({header});
    EXPECT_EQ(begin_turns().size(), width);
  }
}

TEST_F(Chains, ALoggedWriteThatFailsDoomsAllThatRestOnIt) {
  for (uint64_t session = 1; session <= 2; ++session) ask_as_run({session});
  begin_turns();
  claims.on_failed({Span::node(Key::of("OTHER", 0))});
  EXPECT_TRUE(claims.is_holder({2}));
  claims.on_failed({header});
  EXPECT_TRUE(claims.empty());
}

TEST_F(Chains, ARunThatWaitsForAChartIsPassed) {
  const Span chart = Span::subtree(Key::of("PAT", 1));
  ask_to_add({1}, chart);
  ask_as_run({2}, {chart});
  ask_as_run({3});
  begin_turns();
  EXPECT_TRUE(claims.is_holder({3}));
  claims.end({1});
  EXPECT_EQ(begin_turns(), Values{"8"});
  EXPECT_FALSE(claims.holds_back(now, {3}, commit_of("8"), {header})) << "the two wait for each other";
}

TEST_F(LargeCommits, KeepTheirTurnUntilTheVerdict) {
  reply(Status::retry);
  EXPECT_TRUE(claims.holds_back(now, {2}, Update(Increment{{header.begin}}), {header}));
  reply(Status::ok);
  EXPECT_FALSE(claims.is_holder(first));
  EXPECT_EQ(claims.take_woken(), std::vector<SessionId>{{2}});
}

TEST_F(LargeCommits, HoldBackNewMergesInTheirGlobalsMeanwhile) {
  const Key beside = Key::of("RES", 2);
  EXPECT_TRUE(claims.holds_back(now, {2}, Commit{.parts = 2}, {Span::node(beside)}));
  EXPECT_FALSE(claims.holds_back(now, {3}, Commit{.parts = 2}, {Span::node(Key::of("REST", 2))}));
  EXPECT_FALSE(claims.holds_back(now, {4}, Update(Set{beside, ""}), {Span::node(beside)}));
}

TEST_F(LargeCommits, GetNoFurtherTurnWhileTheMergeThatOutlastedOneRuns) {
  claims.on_merging(now, {Span::subtree(Key::of("RES"))});
  claims.expire(now += kLongestClaim);
  claim_for_fourth_try();
  EXPECT_TRUE(granted().empty());
  claims.on_merging(now, {});
  claim_for_fourth_try();
  EXPECT_EQ(granted(), std::vector{first});
}

TEST_F(ClaimsTest, ACrowdIsServedInOrderAndHoldsUpNoOtherFile) {
  form_crowd();
  const SessionId bystander{9 * kCrowd};
  ask_to_add(bystander, Span::node(Key::of("OTHER", 0)));
  ASSERT_EQ(granted(), (std::vector{SessionId{1}, bystander}));
  for (uint64_t session = 1; session < kCrowd; ++session) {
    claims.end({session});
    ask_to_add({kCrowd + session}, header);  // Just as the line has room.
    ASSERT_EQ(granted(), std::vector{SessionId{session + 1}});
  }
}

TEST_F(ClaimsTest, ACrowdOfRunsHearsAtOnceOfALongHeldLockAndItsHolderIsNext) {
  const Key name = Key::of("FILE", 0);
  const SessionId holder{kCrowd};
  claims.expire(now);
  for (uint64_t session = 1; session <= kCrowd; ++session) {
    Claim claim{.reads = {header}, .writes = {header}, .hold = kHold};
    claim.locks = {{name}};
    claim.is_of_run = true;
    wire::Reads reads;
    reads.session.id = {session};
    reads.reads.emplace_back(std::move(claim));
    claims.submit(agent, std::move(reads));
  }
  for (LockProbe& probe : asked) {
    if (probe.session != holder) probe.taken = {{.holder = holder, .held_for = 1s}};
    claims.on_probed(std::move(probe));
  }
  std::vector<Claims::Turn> told;
  while (claims.next_due(now) <= now) std::ranges::move(claims.grant(now), std::back_inserter(told));
  ASSERT_EQ(told.size(), kCrowd);
  for (const Claims::Turn& each : told) {
    const bool is_holder = each.reads.session.id == holder;
    EXPECT_EQ(each.taken, is_holder ? std::vector<Key>() : std::vector{name});
    EXPECT_EQ(claims.is_holder(each.reads.session.id), is_holder);
  }
}

TEST_F(ClaimsTest, ATurnThatIsKeptEndsSoonAfterItsHolderFallsSilentOrAtItsLimit) {
  for (uint64_t session = 1; session <= 3; ++session) ask_to_add({session}, header);
  ASSERT_EQ(granted(), std::vector{SessionId{1}});
  claims.keep_turn(now, {1}, 1h);
  claims.expire(now += kLongestClaim - 1ms);
  EXPECT_TRUE(claims.is_holder({1}));
  claims.expire(now += 1ms);
  EXPECT_FALSE(claims.is_holder({1}));

  ask_to_add({2}, header);
  ASSERT_EQ(granted(), std::vector{SessionId{2}});
  for (const Instant limit = now + wire::KeepTurn::kLongestTurn; now < limit; claims.expire(now += 1s)) {
    ASSERT_TRUE(claims.is_holder({2}));
    claims.keep_turn(now, {2}, kLongestClaim);
  }
  EXPECT_FALSE(claims.is_holder({2}));
}

TEST_F(ClaimsTest, ALongTurnHoldsBackNoLockCallWhoseTimeHasRunOut) {
  const Key name = Key::of("PAT", 7);
  ask_to_add({1}, {"\1", "\2"});  // Every lock name.
  granted();
  const auto holds_back = [&](uint64_t session, std::optional<std::chrono::milliseconds> timeout) {
    return claims.holds_back(now, {session}, Lock{.names = {name}, .timeout = timeout}, {});
  };
  claims.keep_turn(now, {1}, kLongestClaim);
  EXPECT_TRUE(holds_back(2, 0ms));
  claims.keep_turn(now += kLongestClaim - 1ms, {1}, kLongestClaim);
  EXPECT_EQ(claims.take_woken(), std::vector<SessionId>{{2}});
  EXPECT_FALSE(holds_back(2, 0ms));
  EXPECT_TRUE(holds_back(3, 1s));
  EXPECT_TRUE(holds_back(4, std::nullopt));
  now += 1s;
  EXPECT_FALSE(holds_back(3, 1s));
  EXPECT_TRUE(holds_back(4, std::nullopt));
}

TEST_F(ClaimsTest, ATurnGrowsWhereNoOtherIsAndGetsNoLonger) {
  const Span free = Span::subtree(Key::of("FREE"));
  const Span taken = Span::subtree(Key::of("TAKEN"));
  ask_to_add({1}, header);
  ask_to_add({2}, taken);
  granted();
  const auto grows = [&](const Span& span) {
    wire::Reads reads{.session = {{1}}};
    reads.reads.emplace_back(Claim{.reads = {span}, .writes = {span}});
    claims.submit(agent, std::move(reads));
    return !claims.grant(now += kHold / 4).at(0).is_early;
  };
  EXPECT_TRUE(grows(free));
  EXPECT_FALSE(grows(taken));
  EXPECT_TRUE(claims.holds_back(now, {3}, Commit{}, {free}));
  EXPECT_TRUE(claims.holds_back(now, {4}, Commit{}, {header}));
  EXPECT_FALSE(claims.holds_back(now, {2}, Commit{}, {taken}));
  claims.expire(now += kHold / 2);
  EXPECT_FALSE(claims.is_holder({1}));
}

TEST_F(ClaimsTest, ACrowdKeepsItsOrderThroughARollCallAndOnlyTheLineAnswersTheNext) {
  form_crowd();
  granted();
  const std::vector<wire::Answers> called = roll_call();
  ASSERT_EQ(called.size(), kCrowd - 1);
  for (const wire::Answers& each : called) ask_to_add(each.session, header);
  EXPECT_EQ(granted(), std::vector{SessionId{2}});
  EXPECT_LE(roll_call().size(), options.longest_line);
}

TEST_F(ClaimsTest, AFrozenCrowdWastesOnlyAFewTurns) {
  form_crowd();
  granted();
  for (const wire::Answers& each : roll_call()) ask_to_add(each.session, header);
  const SessionId alive{kCrowd + 1};
  ask_to_add(alive, header);
  const Instant frozen_at = now;
  while (granted() != std::vector{alive}) {
    ASSERT_LT(now, frozen_at + 500ms);
    if (roll_call().back().session == alive) ask_to_add(alive, header);
  }
}

TEST_F(ClaimsTest, AStandingCrowdOnTwoNodesLetsInAClaimOnOne) {
  const std::vector both{header, Span::node(Key::of("OTHER", 0))};
  constexpr uint64_t kLone = 200;
  for (uint64_t session = 1; session < kLone; ++session) ask({session}, both, both);
  ask_to_add({kLone}, both.back());
  for (uint64_t session = 1; session < 2 * kLone; ++session) {
    ASSERT_EQ(granted(), std::vector{SessionId{session}});
    claims.end({session});
    ask({kLone + session}, both, both);
  }
}

// As with $ORDER(^LOG(""),-1)+1, so that no two write the same node.
TEST_F(ClaimsTest, ACrowdThatAppendsWaitsInTheLobbyToo) {
  const auto ask_to_append = [&](SessionId session) {
    const Span entry = Span::node(Key::of("LOG", static_cast<int>(session.value)));
    ask(session, {{entry.begin, Span::subtree(Key::of("LOG")).end}}, {entry});
  };
  for (uint64_t session = 1; session <= 1000; ++session) ask_to_append({session});
  ASSERT_EQ(granted(), std::vector{SessionId{1}});
  for (const wire::Answers& each : roll_call()) ask_to_append(each.session);
  ASSERT_EQ(granted(), std::vector{SessionId{2}});
  EXPECT_LE(roll_call().size(), options.longest_line);
}

TEST_F(ClaimsTest, AWideOneGetsItsTurnThoughReadersKeepSomeWriteInItHeldBack) {
  const auto claim = [&](SessionId session, const Span& span) {
    wire::Reads reads;
    reads.session.id = session;
    reads.reads.emplace_back(Claim{.reads = {span}, .hold = kLongestClaim});
    claims.submit(agent, std::move(reads));
    claims.grant(now);
  };
  // Each node has a reader that claims it again and again, and a writer that waits for each of those turns.
  constexpr uint64_t kNodes = 3;
  const auto next_turn = [&](uint64_t node) {
    const SessionId reader{10 + node};
    const SessionId writer{20 + node};
    const Span span = Span::node(Key::of("A", static_cast<int64_t>(node)));
    claims.end(reader);
    claims.take_woken();
    claims.on_request_gone(writer);
    claims.grant(now);
    claim(reader, span);
    claims.holds_back(now, writer, Update(Kill{{span.begin}}), {span});
  };

  const SessionId wide{1};
  for (uint64_t node = 0; node < kNodes; ++node) next_turn(node);
  claim(wide, Span::subtree(Key::of("A")));
  EXPECT_FALSE(claims.is_holder(wide)) << "it passed writes that were waiting";
  for (uint64_t turn = 0; turn < 2 * kNodes; ++turn) next_turn(turn % kNodes);
  EXPECT_TRUE(claims.is_holder(wide));
}

}  // namespace
}  // namespace larch::server
