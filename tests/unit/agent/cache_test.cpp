#include <fmt/core.h>

#include <random>
#include <set>

#include "fill/pieces.h"
#include "server/reads/read_job.h"
#include "tree/map_reader.h"
#include "unit/agent/agent_fixture.h"

namespace larch::agent {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class AgentCache : public AgentTest {
 protected:
  void SetUp() override {
    for (int patient = 1; patient <= 200; ++patient) {
      for (int number = 1; number <= 100; ++number)
        tree_[field(patient, number).bytes] = std::string(100, 'x');
    }
    start();
  }

  // Plays the leader for whatever the agent forwards.
  Result read(const Read& read) {
    receive(client_,
            wire::Reads{.session = kSession, .tag = ++last_reads_, .allow_cached = true, .reads = {read}});
    answer_forwarded();
    renew();
    return sent<wire::Answers>(client_).at(0).results.at(0);
  }
  void answer_forwarded() {
    std::vector<wire::Reads> packet = sent<wire::Reads>(uplink_);
    round_trips_ += packet.empty() ? 0 : 1;
    for (wire::Reads& reads : packet) {
      MapReader reader(tree_);
      wire::Answers answers{
          reads.route, reads.session.id, reads.tag, Status::ok, false, {evaluate(reader, reads.reads.at(0))}};
      if (reads.fill) {
        server::add_fill(reader, reads, answers);
        const auto written = [&](const Span& span) {
          std::vector<Span> spans = being_written_;
          std::erase_if(spans, [&](const Span& each) { return !each.overlaps(span); });
          return spans;
        };
        server::trim_to_lease(*answers.fill, written);
        answers.fill->id = last_range_ + 1;
        wire::RangeId id = last_range_;
        for (const Span& piece : fill::pieces_of(*answers.fill)) spans_[++id] = piece;
        last_range_ = last_range_ + fill::ranges_of(*answers.fill).size();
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
  void recall_latest() { receive(uplink_, wire::Recall{.tag = ++last_recall_, .ranges = {last_range_}}); }
  void read_and_recall(const Key& key) {
    const wire::RangeId first = last_range_ + 1;
    read(Get{key});
    for (wire::RangeId id = first; id <= last_range_; ++id)
      receive(uplink_, wire::Recall{++last_recall_, false, {id}});
  }
  wire::Copy take_copy(int patient) {
    receive(client_, wire::WantCopies{1 << 20});
    round_trips_of_view(patient);
    return sent<wire::Copy>(client_).back();
  }
  void fail_over_to(uint64_t leader) {
    tell(leader, leader, leader);
    accept_attach(leader);
    receive(client_, wire::Resend{});
  }
  bool holds(const wire::Copy& copy) { return table_.generation(copy.slot) == copy.generation; }

  MapReader::Map tree_;
  std::vector<Span> being_written_;
  wire::ReadsId last_reads_;
  wire::RecallId last_recall_;
  wire::RangeId last_range_;
  std::map<wire::RangeId, Span> spans_;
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

TEST_F(AgentCache, AGrantWaitsForItsRangeButATimeoutDoesNot) {
  lock_brings_range(Key::of("PAT", 3));
  round_trips_of_view(3);
  sent<wire::Reply>(client_);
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
  EXPECT_EQ(sent<wire::Recalled>(uplink_).at(0).tag, last_recall_);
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

TEST_F(AgentCache, ABatchJobsCommitLeavesTheRangeCachedAndRight) {
  round_trips_of_view(3);
  Commit commit;
  for (int number = 2; number <= 100; number += 2) commit.updates.emplace_back(Kill{field(3, number)});
  for (int number = 3; number <= 120; number += 3)
    commit.updates.emplace_back(Set{field(3, number), std::to_string(number)});
  commit.updates.insert(commit.updates.end(), 2, Increment{field(3, 120), "1"});
  request(client_, commit);
  reply();
  const int before = round_trips_;
  for (int number = 1; number < 120; ++number) {
    std::optional<std::string> expected;
    if (number % 2 == 1 && number <= 100) expected = std::string(100, 'x');
    if (number % 3 == 0) expected = std::to_string(number);
    EXPECT_EQ(read(Get{field(3, number)}).value, expected) << number;
  }
  EXPECT_EQ(read(Get{field(3, 120)}).value, "122");
  EXPECT_EQ(round_trips_, before);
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

// Else a transaction's next try would have to ask the leader about every piece.
TEST_F(AgentCache, OnlyAWriteThatAppliesMakesALaterCopyNews) {
  const uint64_t first = take_copy(1).held_before;
  ASSERT_NE(first, 0U);
  request(client_, Commit{.updates = {Set{field(1, 2), "new"}}});
  reply({Status::conflict});
  EXPECT_EQ(take_copy(1).held_before, first);
  request(client_, Commit{.updates = {Set{field(1, 2), "new"}}});
  reply();
  EXPECT_EQ(take_copy(1).held_before, 0U);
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

TEST_F(AgentCache, AnActionOfManyRangesIsWarmSoonAfterEachFailover) {
  const auto key = [](int number) { return Key::of(fmt::format("G{}", number * 37 % 300), 1); };
  const auto round_trips_of_action = [&] {
    const int before = round_trips_;
    for (int number = 0; number < 300; ++number)
      EXPECT_EQ(read(Get{key(number)}).value, tree_[key(number).bytes]);
    return round_trips_ - before;
  };
  for (int number = 0; number < 300; ++number) tree_[key(number).bytes] = "first";
  EXPECT_EQ(round_trips_of_action(), 300);
  EXPECT_EQ(round_trips_of_action(), 0);
  for (const int leader : {2, 3}) {
    fail_over_to(leader);
    tree_[key(100).bytes] = std::to_string(leader);
    EXPECT_LE(round_trips_of_action(), 8);
  }
}

TEST_F(AgentCache, AfterAFailoverFewRangesAreCheckedThatNobodyReads) {
  const auto key = [](int number) { return Key::of(fmt::format("G{}", number), 1); };
  for (int number = 0; number < 2000; ++number, run(1ms)) read(Get{key(number / 2)});
  fail_over_to(2);
  for (int number = 0; number < 1000; number += 100) read(Get{key(number)});
  EXPECT_GT(core_->counters().revalidations, 10);
  EXPECT_LE(core_->counters().revalidations, 16 + 3 * 10);
}

TEST_F(AgentCache, AJobThatSweepsThroughAFileGetsWideFillsThoughItWritesThere) {
  for (int entry = 0; entry < 2000; ++entry) tree_[Key::of("FILE", entry, 0).bytes] = "record";
  const auto write_index = [this](int entries) {
    Atomic group;
    while (entries-- > 0) group.updates.emplace_back(Set{Key::of("FILE", "B", entries), ""});
    request(client_, group);
    reply();
  };
  write_index(2000);
  for (int entry = 0; entry < 2000; ++entry) {
    read(Get{Key::of("FILE", entry, 0)});
    if (entry % 5 == 0) write_index(10);
  }
  EXPECT_LE(round_trips_, 10);
}

TEST_F(AgentCache, MemoryIsBoundedAndEvictionsAreReleased) {
  for (int patient = 1; patient <= 200; ++patient) {
    run(50ms);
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

TEST_F(AgentCache, AViewsFewOrdersInALargeFileAreNotTakenForADictionary) {
  constexpr int kOrders = 200'000;
  for (int order = 0; order < kOrders; ++order)
    tree_[Key::of("ORDER", order, 0).bytes] = std::string(100, 'o');
  start(64 << 20);
  std::minstd_rand chance(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int view = 0; view < 200; ++view) {
    run(100ms);
    renew();
    for (int order = 0; order < 5; ++order) {
      const Key record = Key::of("ORDER", chance() % kOrders);
      read(Data{record});
      read(Get{record.child(0)});
    }
  }
  EXPECT_LT(core_->counters().cache_bytes, 1500 << 10);
}

class AgentDictionary : public AgentCache {
 protected:
  static constexpr int kEntries = 1000;

  void SetUp() override {
    AgentCache::SetUp();
    for (int entry = 0; entry < kEntries; ++entry) tree_[key(entry).bytes] = std::string(80, 'd');
    read_all();
    run(50ms);
  }
  static Key key(int entry) { return Key::of("DIC", entry); }
  int read_all() {
    const int before = round_trips_;
    for (int entry = 0; entry < kEntries; ++entry)
      EXPECT_EQ(read(Get{key(entry)}).value, tree_[key(entry).bytes]);
    return round_trips_ - before;
  }
  // Recalls the piece that has that entry. Returns what the leader would mend it with, if nothing changed.
  wire::Fill recall_piece_of(int entry) {
    const auto holds_it = [&](const auto& each) { return each.second.contains(key(entry).bytes); };
    const auto piece = std::find_if(spans_.rbegin(), spans_.rend(), holds_it);
    receive(uplink_, wire::Recall{++last_recall_, false, {piece->first}});
    return {.span = piece->second, .unchanged = true, .mends = piece->first};
  }
  bool is_taken(wire::Fill mend) {
    spans_[mend.id = ++last_range_] = mend.span;
    const uint64_t before = core_->counters().mends;
    receive(uplink_, wire::Answers{.fill = std::move(mend)});
    return core_->counters().mends > before;
  }
};

TEST_F(AgentDictionary, ARecalledPieceIsMendedAndNotFetchedAgain) {
  wire::Fill mend = recall_piece_of(500);
  const uint64_t fills = core_->counters().fills;
  EXPECT_EQ(round_trips_of_view(1), 1);
  EXPECT_EQ(core_->counters().fills, fills + 1);
  mend.updates = {Set{key(500), "first"}, Set{key(500), "last"}};
  tree_[key(500).bytes] = "last";
  EXPECT_TRUE(is_taken(mend));
  EXPECT_EQ(read_all(), 0);
}

TEST_F(AgentDictionary, AKillInAMendSparesTheOtherPieces) {
  wire::Fill mend = recall_piece_of(500);
  mend.updates = {Kill{Key::of("DIC")}};
  tree_.erase(tree_.lower_bound(mend.span.begin), tree_.lower_bound(mend.span.end));
  EXPECT_TRUE(is_taken(mend));
  EXPECT_EQ(read(Get{key(500)}).value, std::nullopt);
  EXPECT_EQ(read(Get{key(0)}).value, tree_[key(0).bytes]);
}

TEST_F(AgentDictionary, APieceThatHasMissedTheAgentsOwnWriteIsNotMended) {
  const wire::Fill mend = recall_piece_of(500);
  request(client_, Set{key(500), "mine"});
  reply();
  EXPECT_FALSE(is_taken(mend));
}

TEST_F(AgentDictionary, AKeyThatIsBeingWrittenCostsOnlyItsOwnReadsAndLeavesNoFragments) {
  run(400ms);
  const uint64_t ranges = core_->counters().cache_ranges;
  being_written_ = {Span::node(key(500))};
  receive(uplink_, wire::Recall{.tag = ++last_recall_, .all = true});
  run(200ms);
  renew();
  EXPECT_FALSE(is_cached(key(499)));
  EXPECT_TRUE(is_cached(key(499)));
  EXPECT_TRUE(is_cached(key(501)));
  EXPECT_FALSE(is_cached(key(500)));
  tree_[key(500).bytes] = "new";
  being_written_.clear();
  read_all();
  EXPECT_EQ(read_all(), 0);
  run(400ms);
  EXPECT_LE(core_->counters().cache_ranges, ranges + 1);
}

TEST_F(AgentDictionary, APieceThatNobodyReadsOrThatIsTwiceRecalledAtOnceIsNoLongerMended) {
  const auto mends_in_rounds = [&](Duration lease) {
    int mends = 0;
    for (; mends < 50; ++mends) {
      run(lease);
      renew();
      if (!is_taken(recall_piece_of(500))) break;
    }
    return mends;
  };
  EXPECT_EQ(mends_in_rounds(30ms), 16);
  read_all();
  EXPECT_EQ(mends_in_rounds(1ms), 1);
}

TEST_F(AgentDictionary, AMendFitsOnlyTheRangeThatItNames) {
  wire::Fill mend = recall_piece_of(500);
  wire::Fill other = mend;
  ++other.mends;
  EXPECT_FALSE(is_taken(other));
  receive(uplink_, wire::Recall{.tag = ++last_recall_, .all = true});
  sent<wire::Release>(uplink_);
  EXPECT_FALSE(is_taken(mend));
  is_cached(field(1, 1));
  EXPECT_THAT(sent<wire::Release>(uplink_).at(0).ranges, testing::Contains(last_range_ - 1));
}

TEST_F(AgentCache, ALongScanKeepsItsWideFills) {
  constexpr int kEntries = 4000;
  for (int entry = 1; entry <= kEntries; ++entry) tree_[Key::of("LOG", entry).bytes] = std::string(2000, 'x');
  Key at = Key::of("LOG", "");
  for (int entry = 1; entry <= kEntries; ++entry) at = read(Order{at}).key;
  EXPECT_EQ(at, Key::of("LOG", kEntries));
  EXPECT_LE(round_trips_, kEntries / 60 + 3);
}

TEST_F(AgentCache, RecordsCostTheSameAtAnyDepth) {
  for (const Key& file : {Key::of("PS", 55), Key::of("TIU", 8925, "TEXT")}) {
    for (int record = 1; record <= 400; ++record) {
      for (int number = 1; number <= 100; ++number)
        tree_[file.child(record, number).bytes] = std::string(100, 'x');
    }
    read(Get{file.child(200, 1)});
    for (const int record : {150, 3, 320, 41, 107, 390, 9, 177, 350, 64}) {  // None can be foreseen.
      run(50ms);
      renew();
      const int trips = round_trips_;
      const uint64_t bytes = core_->counters().fill_bytes;
      for (int number = 1; number <= 100; ++number) read(Get{file.child(record, number)});
      EXPECT_EQ(round_trips_ - trips, 1);
      EXPECT_LT(core_->counters().fill_bytes - bytes, 1000);
    }
  }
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
  receive(uplink_, wire::Recall{.tag = {1}, .ranges = {last_range_}});
  tree_[Key::of("DIC", 999).bytes] = "changed";
  EXPECT_EQ(read_all(), 1);
  EXPECT_LT(core_->counters().fill_bytes - warm_bytes, 4096);

  receive(uplink_, wire::Recall{.tag = {2}, .all = true});
  run(200ms);
  renew();
  EXPECT_EQ(read_all(), 1);
  EXPECT_EQ(core_->counters().revalidations, 1);
}

TEST_F(AgentCache, WastedFillsStopButAViewStillGetsOne) {
  for (int step = 0; step < 5000; ++step) read_and_recall(field(1 + step % 200, 1));
  EXPECT_LT(core_->counters().fills, 100);
  EXPECT_LE(round_trips_of_view(77), 4);
}

TEST_F(AgentCache, ChanceStreaksInTheHottestRecordAreNotFilledAgainAndAgain) {
  for (int step = 0; step < 1000; ++step) read_and_recall(field(1 + step % 200, 1));
  const uint64_t before = core_->counters().fills;
  for (int streak = 0; streak < 100; ++streak) {
    for (int number = 1; number <= 3; ++number) read_and_recall(field(7, number));
    read_and_recall(field(8, 1));
  }
  EXPECT_LE(core_->counters().fills - before, 2);
  EXPECT_LE(round_trips_of_view(7), 6);
}

TEST_F(AgentCache, AChartThatIsRecalledAfterEveryViewStillCostsOneRoundTrip) {
  for (int view = 0; view < 300; ++view) {
    ASSERT_EQ(round_trips_of_view(1), 1);
    recall_latest();
  }
}

// ^INDEX(n,order) leads all over ^ORDER, and a piece of each order leads all over ^DRUG.
class AgentAhead : public AgentCache {
 protected:
  static constexpr int kRecords = 5003;

  static int order_at(int n) { return 1000 + n * 1237 % kRecords; }
  static std::string drug_of(int order) { return fmt::format("d-{}", order * 733 % kRecords); }

  void SetUp() override {
    for (int n = 0; n < kRecords; ++n) {
      const int order = order_at(n);
      tree_[Key::of("INDEX", n + 100'000, order).bytes] = "";
      tree_[Key::of("ORDER", order, 0).bytes] = fmt::format("x^y^{};DRUG(^z", drug_of(order));
      tree_[Key::of("NOTE", order).bytes] = "note";
      tree_[Key::of("DRUG", drug_of(order)).bytes] = "drug";
    }
    start(64 << 20);
  }

  // Nothing is answered until the reader must wait.
  Result read_far(const Read& read) {
    receive(client_,
            wire::Reads{.session = kSession, .tag = ++last_reads_, .allow_cached = true, .reads = {read}});
    if (auto cached = sent<wire::Answers>(client_); !cached.empty()) return cached.at(0).results.at(0);
    ++waits_;
    wait();
    return sent<wire::Answers>(client_).at(0).results.at(0);
  }
  void wait() {
    const uint64_t queued = asked() - std::exchange(answered_, asked());
    most_queued_ = std::max(most_queued_, queued);
    now_ += 25ms + static_cast<int>(queued) * time_per_record_;
    answer_forwarded();
    renew();
  }
  void list(int n, bool in_full = false) {
    const int order = order_at(n);
    read_far(Order{Key::of("INDEX", n + 100'000 + (backwards_ ? 1 : -1)), backwards_});
    EXPECT_EQ(read_far(Get{Key::of("ORDER", order, 0)}).value, tree_[Key::of("ORDER", order, 0).bytes]);
    if (!in_full) return;
    EXPECT_EQ(read_far(Get{Key::of("NOTE", order)}).value, "note");
    EXPECT_EQ(read_far(Get{Key::of("DRUG", drug_of(order))}).value, "drug");
  }
  uint64_t asked() { return core_->counters().fetches_ahead; }

  Duration time_per_record_{};
  bool backwards_ = false;
  int waits_ = 0;
  uint64_t answered_ = 0;
  uint64_t most_queued_ = 0;
};

TEST_F(AgentAhead, FollowsAnIndexToSeveralFilesAndAPointerInEachRecord) {
  for (int n = 0; n < 2000; ++n) list(n, true);
  EXPECT_LT(waits_, 6000 / 100);
}

TEST_F(AgentAhead, FollowsAnIndexBackwardsPastEntriesThatAreNotWanted) {
  backwards_ = true;
  for (int n = 4000; n > 0; n -= 2) list(n);
  EXPECT_LT(waits_, 2000 / 50);
}

TEST_F(AgentAhead, FetchesNothingForReadsThatFollowNoOrder) {
  for (int n = 1; n < 300; ++n) list(n * n * 911 % kRecords);
  EXPECT_EQ(asked(), 0);
}

TEST_F(AgentAhead, ADictionaryComesInAFewWideFillsThoughEachMissTakesLong) {
  for (int n = 1; n < 300; ++n) read_far(Get{Key::of("ORDER", order_at(n * n * 911 % kRecords), 0)});
  EXPECT_LT(waits_, 10);
}

TEST_F(AgentAhead, AShortListWastesLittle) {
  for (int n = 0; n < 5; ++n) list(n);
  EXPECT_GT(asked(), 0);
  EXPECT_LE(asked(), 16);
  wait();
  EXPECT_EQ(core_->leftover(), "");
}

TEST_F(AgentAhead, AReadThatIsRefusedDoesNotCompeteWithItsOwnFetches) {
  list(0);
  const Get next{Key::of("ORDER", order_at(1), 0)};
  for (int tries = 0; tries < 5; ++tries) {
    receive(client_,
            wire::Reads{.session = kSession, .tag = ++last_reads_, .allow_cached = true, .reads = {next}});
    const std::vector<wire::Reads> packet = sent<wire::Reads>(uplink_);
    EXPECT_TRUE(packet.at(0).route);
    EXPECT_EQ(packet.size(), tries == 0 ? 2 : 1);
    for (const wire::Reads& reads : packet)
      receive(uplink_, wire::Answers{reads.route, reads.session.id, reads.tag, Status::retry});
  }
}

TEST_F(AgentAhead, BuildsNoLongQueueOnAThinLink) {
  for (int n = 0; n < kRecords; ++n) tree_[Key::of("ORDER", order_at(n), 1).bytes] = std::string(2000, 'x');
  time_per_record_ = 4ms;
  for (int n = 0; n < 1000; ++n) list(n);
  EXPECT_GT(asked(), 900);
  EXPECT_LE(most_queued_, 16);
}

TEST_F(AgentAhead, RecordsThatOutgrowTheFirstOnesStayWithinTheLimitAndAreThenExpected) {
  for (int n = 30; n < 600; ++n) tree_[Key::of("ORDER", order_at(n), 0).bytes] = std::string(10'000, 'x');
  for (int n = 0; n < 30; ++n) list(n);
  wait();
  const uint64_t fetched = asked();
  EXPECT_GT(fetched, 50);
  EXPECT_LT(core_->counters().cache_bytes, 10'000 * (fetched - 30) / 2);
  for (int n = 30; n < 400; ++n) list(n);
  waits_ = 0;
  for (int n = 400; n < 600; ++n) list(n);
  EXPECT_LT(waits_, 20);
}

TEST_F(AgentAhead, AReaderWhoSkipsNothingGetsMostRecordsWithoutAsking) {
  receive(client_, wire::WantCopies{1 << 20});
  std::set<std::string> copied;
  int calls = 0;
  for (int n = 0; n < 4000; ++n) {
    if (n == 400) {
      EXPECT_LT(calls, n / 4);
    }
    if (copied.contains(Key::of("ORDER", order_at(n)).bytes)) continue;
    ++calls;
    list(n);
    for (const wire::Copy& copy : sent<wire::Copy>(client_)) copied.insert(copy.span.begin);
  }
  EXPECT_LT(calls, 4000 / 6);
  EXPECT_LT(waits_, 40);
}

TEST_F(AgentAhead, OneWhoThenSkipsMostIsNotSentTheRest) {
  receive(client_, wire::WantCopies{1 << 20});
  std::set<std::string> copied;
  for (int n = 0; n < 4000; n += n < 100 ? 1 : 37) {
    if (!copied.contains(Key::of("ORDER", order_at(n)).bytes)) list(n);
    for (const wire::Copy& copy : sent<wire::Copy>(client_)) copied.insert(copy.span.begin);
  }
  EXPECT_LT(asked(), 1500);
}

TEST_F(AgentAhead, AWalkFetchesAgainWhatWasLeftOutThoughItsSourcesAreReadUnseen) {
  receive(client_, wire::WantCopies{1 << 20});
  std::set<std::string> copied;
  const auto get = [&](const Key& key) {
    if (!copied.contains(std::string(ancestor_of(key.bytes, 1)))) read_far(Get{key});
    for (const wire::Copy& copy : sent<wire::Copy>(client_)) copied.insert(copy.span.begin);
  };
  for (int n = 0; n < 3000; ++n) {
    if (n < 3 || n % 50 == 0) read_far(Order{Key::of("INDEX", n + 100'000 - 1)});
    get(Key::of("ORDER", order_at(n), 0));
    get(Key::of("DRUG", drug_of(order_at(n))));
    if (n != 1000) continue;
    being_written_ = {Span::subtree(Key::of("DRUG"))};
    while (asked() == answered_) get(Key::of("ORDER", order_at(++n), 0));
    wait();
    being_written_.clear();
    waits_ = 0;
  }
  EXPECT_LT(waits_, 45);
}

TEST_F(AgentAhead, OnlyTheHeadsOfLargeRecordsComeUntilMoreOfThemIsRead) {
  for (int n = 0; n < 1200; ++n) {
    for (int node = 1; node <= 100; ++node)
      tree_[Key::of("ORDER", order_at(n), node).bytes] = std::string(200, 'x');
  }
  for (int n = 0; n < 400; ++n) list(n);
  EXPECT_LT(waits_, 20);
  EXPECT_LT(core_->counters().cache_bytes, 400 * 20'000 / 2);
  waits_ = 0;
  for (int n = 400; n < 1200; ++n) {
    list(n);
    EXPECT_EQ(read_far(Get{Key::of("ORDER", order_at(n), 100)}).value, std::string(200, 'x'));
  }
  EXPECT_LT(waits_, 800 / 10);
}

TEST_F(AgentAhead, ARecallEndsWhatWasFetchedAheadAndPausesTheFetching) {
  list(0);
  const wire::RangeId before = last_range_;
  list(1);
  for (wire::RangeId id = before + 1; id <= last_range_; ++id)
    receive(uplink_, wire::Recall{++last_recall_, false, {id}});
  tree_[Key::of("ORDER", order_at(4), 0).bytes] = "changed";
  const uint64_t until_then = asked();
  for (int n = 2; n < 17; ++n) list(n);
  EXPECT_EQ(asked(), until_then);
  for (int n = 17; n < 400; ++n) list(n);
  EXPECT_LT(waits_, 120);
}

// Its files are too large to be taken for dictionaries.
class AgentViews : public AgentCache {
 protected:
  static constexpr int kCharts = 40'000;

  void SetUp() override { start(64 << 20); }
  static int scrambled(int number, int salt) { return 1000 + (number * 7919 + salt * 613) % kCharts; }
  void put(const Key& key, const std::string& value = "") {
    tree_[key.bytes] = value + "^" + std::string(90, 'x');
  }
  std::string piece(const Key& key, const std::string& delimiter, int number) {
    std::string value = read(Get{key}).value.value_or("");
    EXPECT_EQ(value, tree_[key.bytes]);
    while (--number > 0) value.erase(0, value.find(delimiter) + 1);
    return value.substr(0, value.find(delimiter));
  }
  // Round trips beyond one for each view, after the first few.
  int second_trips_of(const std::function<void(int)>& view, int views = 100) {
    int extra = 0;
    for (int number = 0; number < views; ++number) {
      run(100ms);
      renew();
      const int before = round_trips_;
      view(number * number * 31 % kCharts);
      if (number >= 3) extra += std::max(round_trips_ - before - 1, 0);
    }
    return extra;
  }
};

TEST_F(AgentViews, OneFetchFollowsANameANumberAPieceAndACode) {
  for (int n = 0; n < kCharts; ++n) {
    put(Key::of("NAME", fmt::format("DOE,JO {}", n), scrambled(n, 1)));
    put(Key::of("PAT", scrambled(n, 1), 0));
    put(Key::of("LAB", fmt::format("{};PAT(", scrambled(n, 1)), "LAST"),
        fmt::format("a^{};TEST(", scrambled(n, 2)));
    put(Key::of("TEST", scrambled(n, 2), 0), fmt::format("a|b|LOINC {}|c", scrambled(n, 3)));
    put(Key::of("CODE", fmt::format("LOINC {}", scrambled(n, 3))));
  }
  const auto view = [&](int n) {
    const std::string patient =
        read(Order{Key::of("NAME", fmt::format("DOE,JO {}", n), "")}).key.last_subscript();
    piece(Key::of("PAT", patient, 0), "^", 1);
    const int test = std::stoi(piece(Key::of("LAB", patient + ";PAT(", "LAST"), "^", 2));
    piece(Key::of("CODE", piece(Key::of("TEST", test, 0), "|", 3)), "^", 1);
  };
  EXPECT_EQ(second_trips_of(view), 0);
}

TEST_F(AgentViews, OnlyTheEndOfAListThatIsReadIsFollowed) {
  for (int n = 0; n < kCharts; ++n) {
    put(Key::of("ORDER", 1000 + n, 0));
    put(Key::of("PAT", n % 1000, "ORDERS", scrambled(n, 1)));
  }
  const auto view = [&](int n) {
    Key entry = Key::of("PAT", (n + n / 1000) % 1000, "ORDERS", "");
    for (int shown = 0; shown < 5; ++shown) {
      entry = read(Order{entry, true}).key;
      piece(Key::of("ORDER", entry.last_subscript(), 0), "^", 1);
    }
  };
  EXPECT_LE(second_trips_of(view, 200), 1);  // For the order at the edge of the sample.
  EXPECT_LT(core_->counters().records_followed, 200 * 6);
}

TEST_F(AgentViews, ARuleRestsOnceItsRecordsGoUnreadAndReturnsWhenTheyAreMissed) {
  for (int n = 0; n < kCharts; ++n) {
    put(Key::of("PAT", 1000 + n, 0), std::to_string(scrambled(n, 1)));
    put(Key::of("KIN", 1000 + n, 0));
  }
  int next = 0;
  const auto name = [&](int /*any*/) { return piece(Key::of("PAT", scrambled(++next, 2), 0), "^", 1); };
  const auto with_kin = [&](int any) { piece(Key::of("KIN", name(any), 0), "^", 1); };
  EXPECT_EQ(second_trips_of(with_kin, 10), 0);
  second_trips_of(name, 1000);
  EXPECT_LT(core_->counters().records_followed, 100);
  EXPECT_EQ(second_trips_of(with_kin), 0);
}

}  // namespace
}  // namespace larch::agent
