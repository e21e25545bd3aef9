#include "fill/pieces.h"
#include "server/reads/read_job.h"
#include "tree/map_reader.h"
#include "unit/agent/agent_fixture.h"

namespace larch::agent {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

LogPoint point(uint64_t input, uint64_t term = 1) { return {{term}, {input}}; }

// The test plays the server that sends the news.
class Following : public AgentTest {
 protected:
  void SetUp() override {
    for (int patient = 1; patient <= 9; ++patient) {
      for (int number = 1; number <= 9; ++number) tree_[field(patient, number).bytes] = "old";
    }
    offers_news_ = true;
    start();
    follow(client_);
    accept_subscription();
  }

  void follow(wire::ConnectionId client) {
    receive(client, wire::WantCopies{.largest = 1 << 20, .follows = true});
  }
  wire::Subscribe accept_subscription(bool drops_all = false) {
    wire::Subscribe start = sent<wire::Subscribe>(uplink_).at(0);
    subscription_ = start.id;
    tell_news({.drops_all = drops_all, .is_first = true});
    return start;
  }
  void tell_news(wire::News news) {
    news.subscription = subscription_;
    news.position = position_ = std::max(position_, news.position);
    news.history = 1;
    receive(uplink_, std::move(news));
  }
  void ask(const Key& key, std::optional<wire::Floor> floor = wire::Floor{}, wire::ConnectionId client = {}) {
    receive(client ? client : client_, wire::Reads{.session = kSession,
                                                   .tag = ++last_reads_,
                                                   .allow_cached = true,
                                                   .reads = {Get{key}},
                                                   .floor = floor});
  }
  void answer(const wire::Reads& reads) {
    MapReader reader(tree_);
    wire::Answers answers{.route = reads.route,
                          .session = reads.session.id,
                          .tag = reads.tag,
                          .results = {evaluate(reader, reads.reads.at(0))},
                          .as_of = position_,
                          .floor = position_,
                          .subscription = reads.subscription};
    if (reads.fill) {
      server::add_fill(reader, reads, answers);
      answers.fill->id = last_range_ + 1;
      answers.fill->logged = position_;
      last_range_ = last_range_ + fill::ranges_of(*answers.fill).size();
    }
    receive(uplink_, answers);
  }
  // Nothing, unless the agent answers by itself.
  std::optional<std::string> cached(const Key& key, wire::Floor floor = {}) {
    ask(key, floor);
    const std::vector<wire::Answers> answers = sent<wire::Answers>(client_);
    for (const wire::Reads& reads : sent<wire::Reads>(uplink_)) answer(reads);
    sent<wire::Answers>(client_);
    if (answers.empty()) return std::nullopt;
    return answers.at(0).results.at(0).value.value_or("absent");
  }
  wire::Copy take_copy(int patient) {
    for (int number = 1; number <= 4; ++number) cached(field(patient, number));
    return sent<wire::Copy>(client_).back();
  }
  bool holds(const wire::Copy& copy) { return table_.generation(copy.slot) == copy.generation; }
  wire::Floor after_input() { return {table_.asked() + 1}; }
  void fail_over_to(uint64_t leader) {
    tell(leader, leader, leader);
    accept_attach(leader);
    receive(client_, wire::Resend{});
  }

  MapReader::Map tree_;
  wire::SubscriptionId subscription_;
  LogPoint position_ = point(10);
  wire::ReadsId last_reads_;
  wire::RangeId last_range_;
};

TEST_F(Following, ItTakesNoLease) {
  EXPECT_TRUE(take_copy(1).follows);
  EXPECT_EQ(cached(field(1, 9)), "old");
  run(300ms);
  for (const wire::Heartbeat& beat : sent<wire::Heartbeat>(uplink_)) EXPECT_FALSE(beat.wants_lease);
  EXPECT_EQ(table_.lease_end(), Instant{});
}

TEST_F(Following, AReadWithoutAFloorNeverSeesTheCopy) {
  take_copy(1);
  ask(field(1, 1), std::nullopt);
  EXPECT_THAT(sent<wire::Answers>(client_), IsEmpty());
  EXPECT_FALSE(sent<wire::Reads>(uplink_).at(0).subscription);
}

TEST_F(Following, NewsRevokesAndPatchesOnlyWhatItTouches) {
  const wire::Copy one = take_copy(1);
  const wire::Copy two = take_copy(2);
  tell_news({.position = point(11),
             .updates = {Set{field(1, 5), "a"}, Kill{Key::of("PAT", 1)}, Set{field(1, 6), "b"},
                         Set{field(1, 2), "c"}}});
  EXPECT_FALSE(holds(one));
  EXPECT_TRUE(holds(two));
  EXPECT_EQ(table_.position(), point(11));
  EXPECT_EQ(cached(field(1, 5)), "absent");
  EXPECT_EQ(cached(field(1, 6)), "b");
  EXPECT_EQ(cached(field(1, 2)), "c");
}

TEST_F(Following, ADroppedRangeIsFetchedAgain) {
  const wire::Copy copy = take_copy(1);
  tell_news({.dropped = {last_range_}});
  EXPECT_FALSE(holds(copy));
  EXPECT_EQ(cached(field(1, 1)), std::nullopt);
}

TEST_F(Following, ARangeThatIsWrittenAndNeverReadIsReleased) {
  take_copy(1);
  for (int write = 0; write < 100; ++write) tell_news({.updates = {Set{field(1, 1), "new"}}});
  const wire::Release release = sent<wire::Release>(uplink_).at(0);
  EXPECT_EQ(release.subscription, subscription_);
  EXPECT_THAT(release.ranges, ElementsAre(last_range_));
}

TEST_F(Following, ACrowdSharesOneRequestForAFreshPosition) {
  take_copy(1);
  const wire::Floor floor = after_input();
  std::vector<wire::ConnectionId> crowd;
  for (int client = 0; client < 100; ++client) ask(field(1, 1), floor, crowd.emplace_back(add_client()));
  const std::vector<wire::WantNews> wishes = sent<wire::WantNews>(uplink_);
  ASSERT_THAT(wishes, SizeIs(1));
  EXPECT_TRUE(wishes[0].is_fresh);
  EXPECT_THAT(sent<wire::Reads>(uplink_), IsEmpty());
  EXPECT_THAT(sent<wire::Answers>(crowd[0]), IsEmpty());

  tell_news({.position = point(11), .answers = wishes[0].tag, .updates = {Set{field(1, 1), "new"}}});
  EXPECT_TRUE(table_.has_reached(floor));
  for (const wire::ConnectionId client : crowd)
    EXPECT_EQ(sent<wire::Answers>(client).at(0).results.at(0).value, "new");
}

TEST_F(Following, ARequestThatLeftBeforeAnInputIsNotFreshForIt) {
  receive(client_, wire::CatchUp{after_input()});
  const wire::Floor floor = after_input();
  receive(client_, wire::CatchUp{floor});
  const std::vector<wire::WantNews> wishes = sent<wire::WantNews>(uplink_);
  ASSERT_THAT(wishes, SizeIs(2));
  tell_news({.answers = wishes[0].tag});
  EXPECT_FALSE(table_.has_reached(floor));
  tell_news({.answers = wishes[1].tag});
  EXPECT_TRUE(table_.has_reached(floor));
}

TEST_F(Following, ASilentServerGetsOnlyAFewRequests) {
  for (int input = 0; input < 100; ++input) receive(client_, wire::CatchUp{after_input()});
  const wire::Floor last = after_input();
  const std::vector<wire::WantNews> wishes = sent<wire::WantNews>(uplink_);
  EXPECT_THAT(wishes, SizeIs(8));
  tell_news({.answers = wishes.back().tag});
  EXPECT_FALSE(table_.has_reached(last));
  tell_news({.answers = sent<wire::WantNews>(uplink_).at(0).tag});
  EXPECT_TRUE(table_.has_reached(last));
}

TEST_F(Following, AMissDoesNotWaitForNewsFirst) {
  ask(field(1, 1), after_input());
  const wire::Reads reads = sent<wire::Reads>(uplink_).at(0);
  EXPECT_TRUE(reads.is_fresh && reads.fill);
  EXPECT_EQ(reads.at_least, position_);
}

TEST_F(Following, AMissWaitsForTheFetchThatIsOnItsWay) {
  const wire::ConnectionId other = add_client();
  ask(field(1, 1));
  ask(field(1, 2), wire::Floor{}, other);
  const std::vector<wire::Reads> forwarded = sent<wire::Reads>(uplink_);
  ASSERT_THAT(forwarded, SizeIs(1));
  answer(forwarded[0]);
  EXPECT_TRUE(sent<wire::Answers>(other).at(0).cached);
}

TEST_F(Following, AFloorThatCanNeverBeReachedHoldsUpNobody) {
  take_copy(1);
  ask(field(1, 1), wire::Floor{UINT64_MAX, point(1, 99)});
  const wire::WantNews wish = sent<wire::WantNews>(uplink_).at(0);
  EXPECT_TRUE(wish.is_fresh);
  EXPECT_LE(wish.floor, position_);
  tell_news({.answers = wish.tag});
  EXPECT_THAT(sent<wire::Answers>(client_), SizeIs(1));
}

TEST_F(Following, AWriterWaitsForNewsOfItsOwnWrite) {
  take_copy(1);
  request(client_, Update{Set{field(1, 1), "mine"}});
  receive(
      uplink_,
      wire::Reply{.route = {client_.value}, .session = kSession.id, .number = number_, .floor = point(12)});
  const wire::WantNews wish = sent<wire::WantNews>(uplink_).at(0);
  EXPECT_FALSE(wish.is_fresh);
  EXPECT_EQ(wish.floor, point(12));
  ask(field(1, 1), wire::Floor{.point = point(12)});
  EXPECT_THAT(sent<wire::Answers>(client_), IsEmpty());
  tell_news({.position = point(12), .answers = wish.tag, .updates = {Set{field(1, 1), "mine"}}});
  EXPECT_EQ(sent<wire::Answers>(client_).at(0).results.at(0).value, "mine");
}

TEST_F(Following, AnEndedSessionGetsNothingFromTheCache) {
  take_copy(1);
  tell_news({.ended = {kSession.id}});
  EXPECT_EQ(cached(field(1, 1)), std::nullopt);
}

TEST_F(Following, TheCacheSurvivesAChangeOfLeader) {
  const wire::Copy copy = take_copy(1);
  const wire::Floor floor = after_input();
  receive(client_, wire::CatchUp{floor});
  fail_over_to(2);
  position_ = point(1, 2);
  const wire::Subscribe start = accept_subscription();
  EXPECT_EQ(start.since, point(10));
  EXPECT_THAT(start.ranges, SizeIs(1));
  EXPECT_TRUE(holds(copy));
  EXPECT_FALSE(table_.has_reached(floor));
  tell_news({.answers = sent<wire::WantNews>(uplink_).at(0).tag});
  EXPECT_EQ(cached(field(1, 1), floor), "old");
}

TEST_F(Following, RangesThatAServerCannotResumeAreCheckedByChecksum) {
  const wire::Copy copy = take_copy(1);
  fail_over_to(2);
  accept_subscription(/*drops_all=*/true);
  EXPECT_FALSE(holds(copy));
  ask(field(1, 1));
  EXPECT_NE(sent<wire::Reads>(uplink_).at(0).fill.value().checksum, 0);
}

TEST_F(Following, TheLeaderAnswersWhatTheSubscriptionCannot) {
  ask(field(1, 1));
  const wire::Reads first = sent<wire::Reads>(uplink_).at(0);
  receive(uplink_, wire::Answers{.route = first.route,
                                 .session = kSession.id,
                                 .tag = first.tag,
                                 .status = Status::unavailable,
                                 .subscription = subscription_});
  EXPECT_THAT(sent<wire::Answers>(client_), IsEmpty());
  const wire::Reads second = sent<wire::Reads>(uplink_).at(0);
  EXPECT_FALSE(second.subscription || second.fill);
  answer(second);
  EXPECT_FALSE(sent<wire::Answers>(client_).at(0).is_unleased);
  EXPECT_EQ(core_->leftover(), "");
}

TEST_F(Following, WithoutNewsItFallsBackOnLeases) {
  const wire::Copy copy = take_copy(1);
  ask(field(1, 1), after_input());
  receive(uplink_, wire::Unsubscribed{subscription_});
  run(600ms);
  EXPECT_FALSE(table_.follows() || holds(copy));
  const wire::Reads reads = sent<wire::Reads>(uplink_).at(0);
  EXPECT_TRUE(reads.fill && !reads.subscription);
  EXPECT_THAT(accept_subscription().ranges, SizeIs(1));
  EXPECT_TRUE(table_.follows());
}

TEST_F(Following, SoItDoesIfTheOnlyServerFallsSilent) {
  take_copy(1);
  ask(field(1, 1), after_input());
  for (int beats = 0; beats < 40; ++beats, run(100ms)) {
    for (const wire::Heartbeat& beat : sent<wire::Heartbeat>(uplink_))
      receive(uplink_, wire::HeartbeatReply{beat.tag});
  }
  EXPECT_FALSE(table_.follows() || sent<wire::Reads>(uplink_).at(0).subscription);
}

TEST_F(Following, ItLeavesAServerThatHasBeenRemoved) {
  receive(uplink_,
          wire::News{.subscription = subscription_, .position = position_, .history = 1, .try_next = {3}});
  ASSERT_THAT(sent<wire::Subscribe>(server(3)), SizeIs(1));
  receive(uplink_, wire::Directory{{1}, {1}, {1}, {members_[0], members_[1]}});
  EXPECT_THAT(sent<wire::Subscribe>(uplink_), SizeIs(1));
}

TEST_F(AgentTest, UnderAnOldLeaderReadsWithAFloorAreLeased) {
  start();
  receive(client_, wire::WantCopies{.largest = 1 << 20, .follows = true});
  receive(
      client_,
      wire::Reads{
          .session = kSession, .allow_cached = true, .reads = {Get{field(1, 1)}}, .floor = wire::Floor{1}});
  EXPECT_THAT(sent<wire::Subscribe>(uplink_), IsEmpty());
  EXPECT_FALSE(table_.follows() || sent<wire::Reads>(uplink_).at(0).subscription);
}

}  // namespace
}  // namespace larch::agent
