#include <random>

#include "client_fixture.h"
#include "tree/zwr.h"
#include "wire/flow/lanes.h"

namespace larch::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Trails : ClientTest {
  Trails() {
    start();
    receive(wire::Greeting{"cluster", {Key::of("PAT")}});
    sent<wire::Ping>();
  }
  void ask(const Read& read, Result result = {}) {
    session_->read(read, record());
    answer(sent<wire::Reads>().back(), {std::move(result)});
  }
  void read_chart(int chart) { ask(Get{Key::of("PAT", chart, "name")}); }
  static void describe(const wire::Visits& visits, std::vector<std::string>& words) {
    for (const std::string& encoded : visits.encoded) {
      for (const usage::Touch& touch : codec::decode<usage::Visit>(encoded).touches) {
        words.push_back(touch.label + (touch.is_write ? "=" : "") + format_reference(touch.first) +
                        format_reference(touch.last));
      }
    }
  }
  std::vector<std::string> pinged(bool is_logged = true) {
    run(1s);
    std::vector<std::string> words;
    for (const wire::Ping& ping : sent<wire::Ping>()) {
      describe(ping.visits.value, words);
      if (is_logged) receive(wire::Pong{.tag = ping.tag});
    }
    return words;
  }
};

TEST_F(Trails, ANoteIsSentUntilItIsLoggedAndNeedsNoMessageOfItsOwn) {
  read_chart(1);
  read_chart(1);
  EXPECT_THAT(pinged(/*is_logged=*/false), ElementsAre("^PAT(1)"));
  read_chart(2);
  EXPECT_THAT(pinged(), IsEmpty());
  receive(wire::Resend{});
  EXPECT_THAT(pinged(/*is_logged=*/false), ElementsAre("^PAT(1)", "^PAT(2)"));
  run(2s);
  EXPECT_THAT(pinged(), ElementsAre("^PAT(1)", "^PAT(2)"));
  EXPECT_THAT(pinged(), IsEmpty());
  EXPECT_THAT(numbers_sent(), IsEmpty());
}

TEST_F(Trails, EachCopyOfACloseBringsAllThatIsNotLogged) {
  read_chart(1);
  pinged(/*is_logged=*/false);
  read_chart(2);
  session_.reset();
  for (int copy = 0; copy < 2; ++copy) {
    std::vector<std::string> words;
    describe(sent<wire::Request>().at(0).visits.value, words);
    EXPECT_THAT(words, ElementsAre("^PAT(1)", "^PAT(2)"));
    receive(wire::Resend{});
  }
  sent<wire::Ping>();
  reply(1);
  EXPECT_THAT(pinged(), IsEmpty());
}

TEST_F(Trails, AnAbandonedSessionStillTells) {
  read_chart(1);
  session_->abandon();
  EXPECT_THAT(pinged(), ElementsAre("^PAT(1)"));
}

TEST_F(Trails, ASessionThatEndsWithoutACloseTellsAsItGoes) {
  read_chart(1);
  session_->abandon();
  session_.reset();
  EXPECT_THAT(pinged(), ElementsAre("^PAT(1)"));
}

TEST_F(Trails, OnlyWhatTookEffectIsNotedAndUnderTheLabelOfItsCall) {
  session_->set_label("ada");
  session_->execute(Set{Key::of("PAT", 1), "x"}, record());
  session_->set_label("grace");
  session_->execute(Set{Key::of("PAT", 2), "x"}, record());
  session_->execute(Atomic{{{Key::of("PAT", 3), larch::Test::equals, "x"}}, {Kill{Key::of("PAT", 4)}}},
                    record());
  session_->set_label("later");
  run();
  reply(1);
  reply(2, {Status::denied});
  reply(3, {Status::condition_failed});
  ask(Get{Key::of("PAT", 5)}, {Status::denied});
  EXPECT_THAT(pinged(), ElementsAre("ada=^PAT(1)", "grace^PAT(3)"));
}

TEST_F(Trails, PagesGuessesAndTheAnswersOfAClaimCount) {
  Result page;
  for (const Key& key : {Key::of("PB"), Key::of("PAT", 9, 1), Key::of("PAT", 3), Key::of("PAT")})
    page.nodes.add({key.bytes});
  ask(Page{.reverse = true}, page);
  ask(Page{.root = Key::of("PAT"), .scope = Scope::children, .values = false}, page);
  ask(Guess{Get{Key::of("PAT", 20)}});
  ReadList questions;
  questions.add(Query{Key::of("PAT", 29)});
  ask(Claim{.questions = questions.packed()},
      {.value = codec::encode(wire::Claimed{{{.key = Key::of("PAT", 30, 1)}}})});
  EXPECT_THAT(pinged(), ElementsAre("^PAT(3)^PAT(9)", "^PAT(20)", "^PAT(29)", "^PAT(30)"));
}

TEST_F(Trails, SoDoesAWalkThatFindsNothing) {
  ask(Page{.root = Key::of("PAT", 7, "allergy")});
  EXPECT_THAT(pinged(), ElementsAre("^PAT(7)"));
}

TEST_F(Trails, ManyNotesGoApartFromTheRenewalAndOnceOnASlowLink) {
  for (int chart = 1; chart <= 10'000; ++chart) read_chart(chart);
  run(20s);
  std::vector<wire::Ping> pings = sent<wire::Ping>();
  std::erase_if(pings, [](const wire::Ping& ping) { return ping.visits.value.encoded.empty(); });
  ASSERT_EQ(pings.size(), 1U);
  EXPECT_NE(wire::lane_of(pings.front()), wire::lane_of(wire::Ping{.sessions = {{kSession}}}));
  receive(wire::Pong{.tag = pings.front().tag});
  run(usage::Trail::kLongestPatience);
  EXPECT_THAT(pinged(), IsEmpty());
}

TEST(Trail, AnOutageMovesNoVisitsDate) {
  const usage::ChartRoots roots{Key::of("PAT")};
  const std::atomic<const usage::ChartRoots*> named = &roots;
  const Instant start;
  usage::Trail trail(named, start);
  trail.on_opened({1}, {});
  trail.on_dated(1000s, start, start + 10ms);
  for (int second = 1; second <= 30; ++second) {
    if (second <= 2) trail.on_read(Get{Key::of("PAT", second, "name")}, {});
    trail.on_tick(start + second * 1s);
  }
  trail.on_dated(1030s, start + 1s, start + 30s);
  wire::Visits visits;
  trail.send(start + 30s, /*is_last=*/false, visits);
  ASSERT_EQ(visits.encoded.size(), 2U);
  const auto later = codec::decode<usage::Visit>(visits.encoded.back());
  EXPECT_EQ(later.sent_from - later.began_ago, 1001s - 10ms);
  EXPECT_EQ(later.sent_by - later.ended_ago, 1002s);
}

TEST(Trail, AFloodIsCoveredWithinABound) {
  const usage::ChartRoots roots{Key::of("A"), Key::of("Z")};
  const std::atomic<const usage::ChartRoots*> named = &roots;
  usage::Trail trail(named, {});
  trail.on_opened({1}, {});
  std::mt19937 random(1);
  std::vector<std::pair<std::string, Key>> reads;
  for (int count = 0; count < 200'000; ++count) {
    reads.emplace_back(std::to_string(count / 5), roots.at(random() % 2).child(random() % 1'000'000));
    trail.set_label(reads.back().first);
    trail.on_read(Get{reads.back().second}, {});
  }
  wire::Visits visits;
  trail.on_tick({});
  trail.send({}, /*is_last=*/false, visits);
  EXPECT_LT(visits.encoded.at(0).size(), 2 * usage::Trail::kExactBytes);
  std::multimap<std::string, Span> noted;
  for (const usage::Touch& touch : codec::decode<usage::Visit>(visits.encoded.at(0)).touches) {
    EXPECT_FALSE(touch.span().contains(Key::of("M").bytes));
    noted.emplace(touch.label, touch.span());
  }
  const auto covers = [&](const std::string& label, const Key& chart) {
    const auto [first, end] = noted.equal_range(label);
    return std::any_of(first, end, [&](const auto& each) { return each.second.contains(chart.bytes); });
  };
  for (const auto& [label, chart] : reads) ASSERT_TRUE(covers(label, chart) || covers("", chart));
}

}  // namespace
}  // namespace larch::client
