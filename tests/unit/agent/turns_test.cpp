#include "agent_fixture.h"
#include "fill/packing.h"

namespace larch::agent {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr wire::RangeId kRange{9};

class AgentTurns : public AgentTest {
 protected:
  void SetUp() override {
    start(1 << 20);
    receive(client_, wire::WantCopies{1 << 20});
    request(client_, Lock{{header_}});
    lock_ = number_;
    receive(uplink_, wire::Bringing{kSession.id, lock_});
  }

  void reply(Result result = {}) {
    receive(uplink_, wire::Reply{{client_.value}, kSession.id, number_, false, std::move(result)});
  }
  void bring() {
    Nodes nodes;
    nodes.add({header_.bytes, true, "1"});
    const wire::Fill fill{.id = kRange, .span = Span::node(header_), .packed = fill::pack(nodes)};
    receive(uplink_, wire::Brought{kSession.id, lock_, {fill}});
  }
  void begin_turn() {
    reply();
    bring();
    for (auto beats = sent<wire::Heartbeat>(uplink_); !beats.empty(); beats = sent<wire::Heartbeat>(uplink_))
      receive(uplink_, wire::HeartbeatReply{beats.back().tag, 500ms});
  }
  // None if it is forwarded.
  std::optional<std::string> get(const Key& key) {
    receive(client_, wire::Reads{.session = kSession, .allow_cached = true, .reads = {Get{key}}});
    const std::vector<wire::Answers> answers = sent<wire::Answers>(client_);
    return answers.empty() ? std::nullopt : answers[0].results.at(0).value;
  }

  const Key header_ = Key::of("F", 0);
  RequestNumber lock_;
};

TEST_F(AgentTurns, AGrantWaitsForWhatItBrings) {
  reply();
  EXPECT_THAT(sent<wire::Reply>(client_), IsEmpty());
  bring();
  EXPECT_THAT(sent<wire::Reply>(client_), SizeIs(1));
}

TEST_F(AgentTurns, ItsClientWakesMeanwhile) {
  EXPECT_THAT(sent<wire::Soon>(client_), IsEmpty());
  reply();
  EXPECT_THAT(sent<wire::Soon>(client_), SizeIs(1));
}

TEST_F(AgentTurns, ATurnThatIsNeverUnlockedIsForgotten) {
  begin_turn();
  EXPECT_EQ(core_->leftover(), "a turn under a lock");
  for (int step = 0; step < 80; ++step) {
    run(100ms);
    for (const auto& beat : sent<wire::Heartbeat>(uplink_))
      receive(uplink_, wire::HeartbeatReply{beat.tag, 500ms});
  }
  EXPECT_EQ(core_->counters().silences, 0);
  EXPECT_EQ(core_->leftover(), "");
}

TEST_F(AgentTurns, ATimeoutDoesNotWaitAndItsRangesGoBack) {
  reply({Status::lock_timeout});
  EXPECT_THAT(sent<wire::Reply>(client_), SizeIs(1));
  bring();
  request(client_, Lock{{header_}});
  EXPECT_THAT(sent<wire::Release>(uplink_).at(0).ranges, ElementsAre(kRange));
}

TEST_F(AgentTurns, ARangeFollowsTheHoldersWritesAndGoesBackWithTheUnlock) {
  begin_turn();
  for (int read = 0; read < 20; ++read) ASSERT_EQ(get(header_), "1");
  EXPECT_THAT(sent<wire::Copy>(client_), IsEmpty());  // Reads of a copy would go unreported.
  request(client_, Update(Set{header_, "2"}));
  reply();
  EXPECT_EQ(get(header_), "2");
  request(client_, Unlock{{header_}});
  EXPECT_THAT(sent<wire::Release>(uplink_).at(0).ranges, ElementsAre(kRange));
  EXPECT_EQ(get(header_), std::nullopt);
}

TEST_F(AgentTurns, HitsAndMissesAreReportedOnceThoughAnInnerLockIsHeld) {
  begin_turn();
  get(header_);
  request(client_, Lock{{Key::of("F", 7)}});
  reply();
  get(header_);
  get(Key::of("G", 1));
  request(client_, UnlockAll{});
  const std::vector<wire::TurnReport> reports = sent<wire::TurnReport>(uplink_);
  ASSERT_THAT(reports, SizeIs(1));
  EXPECT_EQ(reports[0].lock, lock_);
  EXPECT_THAT(reports[0].reads, SizeIs(2));
}

TEST_F(AgentTurns, ARangeIsRecalledAsAnyOther) {
  begin_turn();
  receive(uplink_, wire::Recall{.tag = {1}, .ranges = {kRange}});
  EXPECT_EQ(get(header_), std::nullopt);
}

TEST_F(AgentTest, WithoutACacheItGivesBackWhatAGrantBrings) {
  start(0);
  receive(uplink_, wire::Brought{kSession.id, {1}, {wire::Fill{.id = kRange}}});
  EXPECT_THAT(sent<wire::Release>(uplink_).at(0).ranges, ElementsAre(kRange));
}

}  // namespace
}  // namespace larch::agent
