#include "server/reads/read_job.h"
#include "tree/map_reader.h"
#include "unit/agent/agent_fixture.h"

namespace larch::agent {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

Key field(int patient, int number) { return Key::of("PAT", patient, number); }

class AgentCache : public AgentTest {
 protected:
  void SetUp() override {
    for (int patient = 1; patient <= 200; ++patient) {
      for (int number = 1; number <= 100; ++number)
        tree_[field(patient, number).bytes] = std::string(100, 'x');
    }
    start(1 << 20, reach_);
  }

  // Plays the leader for whatever the agent forwards.
  Result read(const Read& read) {
    receive(client_, wire::Reads{.session = kSession, .tag = ++tag_, .allow_cached = true, .reads = {read}});
    answer_forwarded();
    renew();
    return sent<wire::Answers>(client_).at(0).results.at(0);
  }
  void answer_forwarded() {
    for (wire::Reads& reads : sent<wire::Reads>(uplink_)) {
      ++round_trips_;
      MapReader reader(tree_);
      wire::Answers answers{
          reads.route, reads.session.id, reads.tag, Status::ok, false, {evaluate(reader, reads.reads.at(0))}};
      if (reads.fill) {
        if (leader_is_old_) reads.fill->checksum = 0;
        answers.fill = server::read_fill(reader, *reads.fill);
        answers.fill->id = last_range_ + 1;
        last_range_ = answers.fill->id + answers.fill->cuts.size();
      }
      receive(uplink_, answers);
    }
  }
  bool is_cached(const Key& key) {
    const int before = round_trips_;
    read(Get{key});
    return round_trips_ == before;
  }
  int round_trips_of_view(int patient) {
    const int before = round_trips_;
    for (int number = 1; number <= 50; ++number) read(Get{field(patient, number)});
    return round_trips_ - before;
  }
  void renew() {
    for (auto beats = sent<wire::Heartbeat>(uplink_); !beats.empty();
         beats = sent<wire::Heartbeat>(uplink_)) {
      for (const wire::Heartbeat& beat : beats)
        receive(uplink_, wire::HeartbeatReply{beat.tag, beat.wants_lease ? 500ms : 0ms});
    }
  }
  void reply(Result result = {}, bool repeat = false) {
    receive(uplink_, wire::Reply{{client_.value}, kSession.id, number_, repeat, std::move(result)});
  }
  bool lock_brings_range(const Key& name) {
    const int before = round_trips_;
    request(client_, Lock{{name}});
    answer_forwarded();
    renew();
    reply();
    EXPECT_THAT(sent<wire::Answers>(client_), IsEmpty());
    return round_trips_ > before;
  }
  void recall_latest() { receive(uplink_, wire::Recall{.tag = ++tag_, .ranges = {last_range_}}); }
  wire::Copy take_copy(int patient) {
    receive(client_, wire::WantCopies{1 << 20});
    round_trips_of_view(patient);
    return sent<wire::Copy>(client_).back();
  }
  bool holds(const wire::Copy& copy) { return table_.generation(copy.slot) == copy.generation; }

  Reach::Options reach_{.least_nodes = 100};  // So charts stay whole.
  MapReader::Map tree_;
  bool leader_is_old_ = false;
  uint64_t tag_ = 0;
  wire::RangeId last_range_;
  int round_trips_ = 0;
};

TEST_F(AgentCache, AChartCostsOneRoundTrip) {
  read(Get{field(1, 50)});
  EXPECT_EQ(read(Order{field(1, 1), true}).key, Key());
  EXPECT_EQ(read(Data{field(1, 101)}).number, 0);
  EXPECT_EQ(read(Order{field(1, 99)}).key, field(1, 100));
  EXPECT_EQ(round_trips_, 1);
}

TEST_F(AgentCache, OnceChartsAreReadUnderTheirLocksALockBringsItsChart) {
  const auto lock_chart = [&](int patient) { return lock_brings_range(Key::of("PAT", patient)); };
  lock_chart(1);
  EXPECT_EQ(round_trips_of_view(1), 1);
  EXPECT_TRUE(lock_chart(2));
  EXPECT_EQ(round_trips_of_view(2), 0);
  EXPECT_FALSE(lock_chart(2));

  // One field is not worth a whole chart.
  for (int patient = 3; patient < 10; ++patient) {
    lock_chart(patient);
    read(Get{field(patient, 1)});
  }
  EXPECT_FALSE(lock_chart(10));
}

TEST_F(AgentCache, ALockedCounterIsBorrowedUntilItIsWritten) {
  const Key counter = field(1, 1);
  for (int turn = 0; turn < 20; ++turn) {
    ASSERT_TRUE(lock_brings_range(counter));
    EXPECT_TRUE(is_cached(counter));
    request(client_, Update{Set{counter, "1"}});
    EXPECT_THAT(sent<wire::Release>(uplink_).at(0).ranges, testing::ElementsAre(last_range_));
    reply();
  }
}

TEST_F(AgentCache, AGrantWaitsForItsRangeButATimeoutDoesNot) {
  request(client_, Lock{{field(1, 1)}});
  reply();
  EXPECT_THAT(sent<wire::Reply>(client_), IsEmpty());
  answer_forwarded();
  EXPECT_THAT(sent<wire::Reply>(client_), SizeIs(1));
  renew();
  read(Get{field(1, 1)});

  request(client_, Lock{{field(2, 1)}});
  ASSERT_THAT(sent<wire::Reads>(uplink_), SizeIs(1));
  reply({Status::lock_timeout});
  EXPECT_THAT(sent<wire::Reply>(client_), SizeIs(1));
}

TEST_F(AgentCache, ARecallRevokesCopiesAndIsAnswered) {
  const wire::Copy copy = take_copy(1);
  EXPECT_TRUE(holds(copy));
  recall_latest();
  EXPECT_FALSE(holds(copy));
  EXPECT_EQ(sent<wire::Recalled>(uplink_).at(0).tag, tag_);
  EXPECT_FALSE(is_cached(field(1, 1)));
}

TEST_F(AgentCache, ALeaseCountsFromTheSendingOfItsHeartbeat) {
  read(Get{field(1, 1)});
  const Instant asked = core_->poll(now_);
  run(asked - now_);
  run(400ms);
  receive(uplink_, wire::HeartbeatReply{sent<wire::Heartbeat>(uplink_).at(0).tag, 500ms});
  EXPECT_EQ(table_.lease_end(), asked + 500ms);
  run(100ms);
  EXPECT_FALSE(is_cached(field(1, 1)));
  EXPECT_TRUE(is_cached(field(1, 1)));  // A lapse loses no range.
}

TEST_F(AgentCache, HeartbeatsDoNotStayInStepWithOtherAgents) {
  read(Get{field(1, 1)});
  std::set<Duration> gaps;
  for (int beat = 0; beat < 10; ++beat) {
    const Duration gap = core_->poll(now_) - now_;
    EXPECT_LE(gap, 400ms);
    gaps.insert(gap);
    run(gap);
    renew();
  }
  EXPECT_THAT(gaps, SizeIs(10));
}

TEST_F(AgentCache, AHeartbeatLeavesEarlyToShareAClientsPacket) {
  read(Get{field(1, 1)});
  run(200ms);
  EXPECT_THAT(sent<wire::Heartbeat>(uplink_), IsEmpty());
  request(client_, Set{field(2, 1), "new"});
  EXPECT_THAT(sent<wire::Heartbeat>(uplink_), SizeIs(1));
}

TEST_F(AgentCache, OwnWritesHideTheirKeysUntilAnsweredAndThenPatchTheRange) {
  const wire::Copy copy = take_copy(1);
  request(client_, SetExtract{field(1, 2), "new", 1, 100});
  EXPECT_FALSE(holds(copy));
  EXPECT_FALSE(is_cached(field(1, 2)));
  EXPECT_TRUE(is_cached(field(1, 3)));
  EXPECT_THAT(sent<wire::Copy>(client_), IsEmpty());
  reply();
  EXPECT_TRUE(is_cached(field(1, 2)));
  EXPECT_EQ(read(Get{field(1, 2)}).value, "new");
}

TEST_F(AgentCache, AWriteIsFollowedEvenIfItsClientHasGone) {
  read(Get{field(1, 1)});
  const wire::ConnectionId writer = add_client();
  request(writer, Kill{field(1, 2)});
  core_->on_close(now_, writer, "gone");
  EXPECT_FALSE(is_cached(field(1, 2)));
  receive(uplink_, wire::Reply{{writer.value}, kSession.id, number_});
  EXPECT_EQ(read(Get{field(1, 2)}).value, std::nullopt);
}

TEST_F(AgentCache, AFailedWriteChangesNothing) {
  const Result before = read(Get{field(1, 1)});
  request(client_, Atomic{{{field(1, 1), larch::Test::absent}}, {Kill{field(1, 1)}}});
  reply({Status::condition_failed});
  EXPECT_EQ(read(Get{field(1, 1)}), before);
  EXPECT_EQ(round_trips_, 1);
}

TEST_F(AgentCache, ARepeatedReplyOrAMergeDropsTheRange) {
  read(Get{field(1, 1)});
  request(client_, Increment{field(1, 1)});
  reply({}, true);
  EXPECT_FALSE(is_cached(field(1, 5)));
  request(client_, Merge{field(1, 1), field(2, 1)});
  reply();
  EXPECT_FALSE(is_cached(field(1, 5)));
  EXPECT_THAT(sent<wire::Release>(uplink_), SizeIs(2));
}

TEST_F(AgentCache, AfterAFailoverRangesAreCheckedBeforeUse) {
  const wire::Copy copy = take_copy(1);
  read(Get{field(2, 1)});
  tell(2, 2, 2);
  EXPECT_FALSE(holds(copy));
  EXPECT_LE(table_.lease_end(), now_);
  accept_attach(2);
  receive(client_, wire::Resend{});
  tree_[field(2, 9).bytes] = "changed";

  EXPECT_EQ(round_trips_of_view(1), 1);
  EXPECT_EQ(round_trips_of_view(2), 1);
  EXPECT_EQ(read(Get{field(2, 9)}).value, "changed");
  EXPECT_EQ(core_->counters().revalidations, 1);
}

TEST_F(AgentCache, MemoryIsBoundedAndEvictionsAreReleased) {
  for (int patient = 1; patient <= 200; ++patient) {
    round_trips_of_view(patient);
    ASSERT_LE(core_->counters().cache_bytes, 1 << 20);
  }
  run(400ms);
  size_t released = 0;
  for (const wire::Release& release : sent<wire::Release>(uplink_)) released += release.ranges.size();
  EXPECT_EQ(released + core_->counters().cache_ranges, 200);
}

TEST_F(AgentCache, ADictionaryIsWarmAfterAFewRoundTrips) {
  for (int entry = 0; entry < 1000; ++entry) tree_[Key::of("DIC", entry, 0).bytes] = "definition";
  for (int entry = 0; entry < 1000; ++entry) read(Get{Key::of("DIC", entry * 37 % 1000, 0)});
  EXPECT_LE(round_trips_, 6);
}

TEST_F(AgentCache, SmallChartsReadOneAtATimeAreNotTakenForADictionary) {
  for (int patient = 0; patient < 100; ++patient) tree_[Key::of("SMALL", patient, 0).bytes] = "chart";
  for (int patient = 0; patient < 100; ++patient) {
    run(50ms);
    ASSERT_FALSE(is_cached(Key::of("SMALL", patient, 0)));
  }
}

TEST_F(AgentCache, ARecalledPartOfADictionaryIsFetchedBeforeItIsMissed) {
  for (int entry = 0; entry < 100; ++entry) tree_[Key::of("DIC", entry).bytes] = "old";
  for (int entry = 0; entry < 100; ++entry) read(Get{Key::of("DIC", entry)});
  recall_latest();
  tree_[Key::of("DIC", 50).bytes] = "new";
  run(10ms);
  EXPECT_THAT(sent<wire::Reads>(uplink_), IsEmpty());  // It waits for the next packet, here a heartbeat.
  run(390ms);
  answer_forwarded();
  EXPECT_TRUE(is_cached(Key::of("DIC", 50)));
  EXPECT_EQ(read(Get{Key::of("DIC", 50)}).value, "new");
}

TEST_F(AgentCache, AChangeToADictionaryCostsOneSmallPieceAndAFailoverOneRoundTrip) {
  const auto read_all = [&] {
    const int before = round_trips_;
    for (int entry = 0; entry < 1000; ++entry) {
      EXPECT_EQ(read(Get{Key::of("DIC", entry)}).value, tree_[Key::of("DIC", entry).bytes]);
    }
    return round_trips_ - before;
  };
  for (int entry = 0; entry < 1000; ++entry) tree_[Key::of("DIC", entry).bytes] = std::string(80, 'd');
  read_all();
  const uint64_t warm_bytes = core_->counters().fill_bytes;
  receive(uplink_, wire::Recall{.tag = 1, .ranges = {last_range_ - 5}});
  EXPECT_EQ(read_all(), 1);
  EXPECT_LT(core_->counters().fill_bytes - warm_bytes, 4096);

  receive(uplink_, wire::Recall{.tag = 2, .all = true});
  run(200ms);
  renew();
  EXPECT_EQ(read_all(), 1);
  EXPECT_EQ(core_->counters().revalidations, 1);
}

TEST_F(AgentCache, WastedFillsStopButAViewStillGetsOne) {
  for (int step = 0; step < 5000; ++step) {
    read(Get{field(1 + step % 200, 1)});
    recall_latest();
  }
  EXPECT_LT(core_->counters().fills, 100);
  EXPECT_LE(round_trips_of_view(77), 4);
}

TEST_F(AgentCache, AChartThatIsRecalledAfterEveryViewStillCostsOneRoundTrip) {
  for (int view = 0; view < 300; ++view) {
    ASSERT_EQ(round_trips_of_view(1), 1);
    recall_latest();
  }
}

class AgentLists : public AgentCache {
 protected:
  AgentLists() { reach_ = {}; }

  // Reads a new chart's header and newest entries.
  int round_trips_of_newest(int count) {
    const int before = round_trips_;
    run(50ms);
    renew();
    read(Get{field(++patient_, 1)});
    Key key = Key::of("PAT", patient_, "");
    for (int number = 100; number > 100 - count; --number) {
      key = read(Order{key, true}).key;
      EXPECT_EQ(key, field(patient_, number));
    }
    return round_trips_ - before;
  }
  void learn() {
    while (core_->counters().fills_with_gaps == 0) ASSERT_EQ(round_trips_of_newest(10), 1);
  }

  int patient_ = 0;
};

TEST_F(AgentLists, UnreadMiddlesAreLeftOutAndLearningThatCostsNoRoundTrip) {
  learn();
  EXPECT_LT(patient_, 25);
  EXPECT_EQ(round_trips_of_newest(20), 1);  // There is a margin.
  EXPECT_EQ(read(Get{field(patient_, 50)}).value, std::string(100, 'x'));
  EXPECT_EQ(core_->counters().gap_misses, 1);
}

TEST_F(AgentLists, ChartsThatAreReadWholeAreFetchedWhole) {
  for (int view = 0; view < 40; ++view) ASSERT_EQ(round_trips_of_newest(100), 1);
  EXPECT_EQ(core_->counters().fills_with_gaps, 0);
}

TEST_F(AgentLists, AChangeOfHabitCostsOneRoundTrip) {
  learn();
  EXPECT_EQ(round_trips_of_newest(100), 2);
  for (int view = 0; view < 80; ++view) ASSERT_EQ(round_trips_of_newest(100), 1);
}

TEST_F(AgentLists, ALeaderOfAnEarlierReleaseSendsWholeCharts) {
  leader_is_old_ = true;
  for (int view = 0; view < 40; ++view) ASSERT_EQ(round_trips_of_newest(10), 1);
  EXPECT_TRUE(is_cached(field(patient_, 50)));
}

TEST_F(AgentLists, BothEndsAreCopiedTogetherButNotAMiddleOnTrial) {
  receive(client_, wire::WantCopies{1 << 20});
  read(Get{field(1, 1)});
  read(Get{field(1, 2)});
  const std::vector<wire::Copy> copies = sent<wire::Copy>(client_);
  ASSERT_THAT(copies, SizeIs(2));
  EXPECT_EQ(copies[0].span.end, field(1, 5).bytes);
  EXPECT_TRUE(copies[1].span.contains(field(1, 97).bytes));
}

TEST_F(AgentLists, ReadsOfAPartTooLargeToCopyDoNotSendTheOthersAgain) {
  receive(client_, wire::WantCopies{4 << 10});
  for (int number = 1; number <= 4; ++number) read(Get{field(1, number)});
  ASSERT_THAT(sent<wire::Copy>(client_), testing::Not(IsEmpty()));
  for (int number = 5; number <= 50; ++number) read(Get{field(1, number)});
  EXPECT_EQ(sent<wire::Copy>(client_).size(), 0);
}

TEST_F(AgentLists, OneRecallEndsEveryPart) {
  receive(client_, wire::WantCopies{1 << 20});
  learn();
  sent<wire::Copy>(client_);
  round_trips_of_newest(10);
  const std::vector<wire::Copy> copies = sent<wire::Copy>(client_);
  ASSERT_TRUE(std::ranges::any_of(
      copies, [&](const auto& copy) { return copy.span.contains(field(patient_, 100).bytes); }));
  recall_latest();
  for (const wire::Copy& copy : copies) EXPECT_FALSE(holds(copy));
  EXPECT_FALSE(is_cached(field(patient_, 1)));
}

TEST_F(AgentLists, TheLeaseIsReleasedOnlyWithItsLastPart) {
  learn();
  const auto drop = [&](int number) {
    request(client_, Merge{field(patient_, number), field(200, 1)});
    reply();
    run(400ms);
    renew();
    return sent<wire::Release>(uplink_);
  };
  EXPECT_THAT(drop(1), IsEmpty());
  EXPECT_TRUE(is_cached(field(patient_, 100)));
  EXPECT_THAT(drop(100).at(0).ranges, testing::ElementsAre(last_range_));
}

TEST_F(AgentLists, AfterAFailoverAChartInPartsTakesOneRoundTrip) {
  learn();
  tell(2, 2, 2);
  accept_attach(2);
  receive(client_, wire::Resend{});
  --patient_;
  EXPECT_EQ(round_trips_of_newest(10), 1);
}

TEST(Reach, LearnsAnewSoThatOneReportDoesNotWidenEveryChartForGood) {
  Reach reach({.least_nodes = 4, .trial_fills = 0, .fills_per_lesson = 10});
  const Reach::Cut first = reach.next_cut();
  for (int chart = 0; chart < 3; ++chart) reach.on_read_between(first, {"aa", "bb"}, "ba");
  for (int fill = 1; fill < 10; ++fill) ASSERT_EQ(reach.next_cut().ends, (fill::Ends{4, 8}));
  EXPECT_EQ(reach.next_cut().ends, first.ends);
}

}  // namespace
}  // namespace larch::agent
