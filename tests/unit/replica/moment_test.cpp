#include "replica/log/moment.h"

#include <gmock/gmock.h>

#include "admin/times.h"
#include "replica/log/log_archive.h"
#include "server/applier.h"
#include "support/known_issue.h"
#include "unit/storage/scratch.h"

namespace larch::replica {
namespace {

using state::Stamp;
using state::WallTime;
using testing::HasSubstr;
using testing::ThrowsMessage;

// The first entry is made at 10 s, and there is a backup as of it.
class Moments : public testing::Test {
 protected:
  Moments() {
    storage::make_folder(archive_.folder());
    tick({10s});
    back_up(1);
  }

  void tick(Stamp stamp) { log_.push_back({.inputs = {{{}, state::Note{stamp}}}}); }
  void write(Stamp stamp) {
    tick(stamp);
    log_.back().inputs.insert(log_.back().inputs.begin(), {state::AttachmentId{1}, kWrite});
  }
  void recover(std::initializer_list<Stamp> deposits) {
    state::Entry& entry = log_.emplace_back();
    for (const Stamp& stamp : deposits)
      entry.inputs.insert(entry.inputs.end(), {{{}, kWrite}, {{}, state::Note{stamp}}});
  }
  void back_up(uint64_t entry) {
    backups_.push_back({backups_.size() + 1, admin::format_time(10s), "c", {}, {.index = {entry}}});
  }

  void archive() {
    LogWriter writer(archive_.log_folder("c"));
    for (Index index = writer.head().last.index + 1; index.value <= log_.size(); ++index) {
      const state::Entry& contents = log_[index.value - 1];
      Setbacks setbacks = writer.head().setbacks;
      const DatedRun last = runs_of(contents, {}).back();
      setbacks.add(index, last);
      writer.append({{last.stamp.time, {index, term_, consensus::Payload(codec::encode(contents))}}},
                    setbacks);
    }
  }
  void change_leader() {
    archive();
    term_ = term_ + 1;
  }
  Point at(WallTime time) {
    archive();
    return find_point(archive_, backups_, time);
  }
  uint64_t backup_for_all_since(WallTime time) {
    archive();
    return newest_before(archive_, backups_, time).value().number;
  }
  void expect_doubt(WallTime time) {
    SCOPED_TRACE(time / 1ms);
    expect_refusal(time, "went back");
    EXPECT_THAT([&] { backup_for_all_since(time); },
                ThrowsMessage<std::runtime_error>(HasSubstr("went back")));
  }
  void write_from(WallTime first, WallTime last) {
    for (WallTime time = first; time <= last; time += 1s) write({time});
  }
  void expect_refusal(WallTime time, const std::string& words) {
    EXPECT_THAT([&] { at(time); }, ThrowsMessage<std::runtime_error>(HasSubstr(words)));
  }

  static inline const wire::Request kWrite{.command = Update{Set{}}};
  const storage::Scratch scratch_;
  const Archive archive_{scratch_ / "backups"};
  std::vector<state::Entry> log_;
  std::vector<Backup> backups_;
  Term term_{1};
};

TEST_F(Moments, RecoveredRequestsCountUpToTheFirstThatIsLater) {
  write({12s});
  recover({{11s}, {14s}, {16s}, {13s}});  // The first is a repeat, and the last is a second keeper's.
  tick({20s});
  back_up(3);
  EXPECT_EQ(at(11s).last, Index{1});
  EXPECT_EQ(at(13s).inputs, 2);
  const Point among = at(15s);
  EXPECT_EQ(among.backup.number, 1);
  EXPECT_EQ(
      server::contents_of(among.cut({{3}, {1}, consensus::Payload(codec::encode(log_[2]))})).inputs.size(),
      4);
  EXPECT_EQ(at(17s).backup.number, 2);
  EXPECT_FALSE(at(17s).inputs);
}

TEST_F(Moments, DoubtEndsAtTheNextSureStamp) {
  write({12s, 1h});
  write({14s, 1h});
  write({16s});
  tick({18s});
  EXPECT_EQ(at(11s).last, Index{1});
  expect_refusal(15s, "entries 2 to 3");
  EXPECT_EQ(at(17s).last, Index{4});
}

TEST_F(Moments, DoubtWithoutWritesIsHarmless) {
  tick({12s, 1h});
  write({16s});
  EXPECT_EQ(at(14s).last, Index{1});
}

TEST_F(Moments, ASureDepositDoesNotVouchForAnotherKeepers) {
  recover({{12s, 1h}, {14s, 1h}, {12s}, {14s}});
  tick({20s});
  expect_refusal(13s, "not known");
}

TEST_F(Moments, ABackupThatEndsInDoubtIsNotTakenForAnEarlierOne) {
  write({12s, 1h});
  back_up(2);
  tick({20s});
  expect_refusal(13s, "not known");
}

TEST_F(Moments, ASilenceIsAnOutageUnlessTheClocksLaterWentBack) {
  write({100s});
  write({101s});
  write({102s});
  EXPECT_EQ(at(50s).last, Index{1});
  write({101s});
  write({103s});
  expect_refusal(50s, "ahead since entry 2");
  EXPECT_EQ(at(100500ms).last, Index{2});
  expect_refusal(101500ms, "went back");
  EXPECT_EQ(at(102500ms).last, Index{5});
}

TEST_F(Moments, NoBackupHidesThatATimeCameTwice) {
  write_from(11s, 20s);
  write({12s});
  back_up(log_.size());
  write_from(13s, 22s);
  expect_doubt(15s);
  EXPECT_EQ(at(11s).last, Index{2});
  EXPECT_EQ(at(21s).backup.number, 2);
}

TEST_F(Moments, ClocksThatWereBehindLeaveDoubtUntilTheyAreCorrected) {
  write_from(11s, 20s);
  write_from(12s, 22s);
  back_up(log_.size());
  write_from(23s, 25s);
  write_from(33s, 35s);
  for (const WallTime time : {15s, 21s, 24s, 30s}) expect_doubt(time);
  EXPECT_EQ(at(11s).last, Index{2});
  EXPECT_EQ(at(34s).time, 34s);
}

TEST_F(Moments, ACorrectionMayComeInSteps) {
  write_from(11s, 22s);
  for (const WallTime time : {12s, 13s, 18s, 19s, 24s, 25s}) write({time});
  expect_doubt(23s);
  EXPECT_EQ(at(24s).time, 24s);
}

TEST_F(Moments, ClocksThatWereAheadLeaveDoubtSinceTheyLeapt) {
  write_from(11s, 12s);
  write_from(20s, 32s);
  write_from(24s, 34s);
  expect_doubt(22s);
  EXPECT_EQ(at(11s).last, Index{2});
  EXPECT_EQ(at(33s).time, 33s);
}

TEST_F(Moments, ClocksThatWereAheadMayBePutRightInSteps) {
  write_from(11s, 12s);
  write_from(24s, 50s);
  for (const WallTime time : {46s, 47s, 43s, 44s}) write({time});
  write_from(40s, 52s);
  expect_doubt(30s);
  EXPECT_EQ(at(11s).last, Index{2});
  EXPECT_EQ(at(51s).time, 51s);
}

TEST_F(Moments, ServersThatAreStoppedMayHideMostOfACorrection) {
  write_from(11s, 12s);
  write_from(33s, 60s);
  change_leader();
  write_from(55s, 62s);
  expect_doubt(38s);
  EXPECT_EQ(at(11s).last, Index{2});
  EXPECT_EQ(at(61s).time, 61s);
}

TEST_F(Moments, EvenOfAJumpThatCameInAnOutage) {
  write_from(11s, 12s);
  change_leader();
  write_from(33s, 60s);
  change_leader();
  write_from(55s, 62s);
  expect_doubt(38s);
  EXPECT_EQ(at(11s).last, Index{2});
}

TEST_F(Moments, ServersThatAreStoppedMayHideAllOfACorrection) {
  write_from(11s, 12s);
  write_from(33s, 60s);
  EXPECT_EQ(at(38s).time, 38s);
  change_leader();
  write_from(70s, 72s);
  expect_doubt(38s);
  EXPECT_EQ(at(11s).last, Index{2});
  EXPECT_EQ(at(71s).time, 71s);
}

TEST_F(Moments, AStallBeforeAFailoverIsNoJumpOfTheClocks) {
  write_from(11s, 12s);
  write({33s});
  log_.back().elapsed = std::chrono::floor<WallTime>(state::kMaxTick);
  write_from(34s, 60s);
  change_leader();
  write_from(70s, 72s);
  EXPECT_EQ(at(38s).time, 38s);
}

TEST_F(Moments, ClocksMayHaveGotAheadInSteps) {
  for (const WallTime time : {11s, 12s, 18s, 19s}) write({time});
  write_from(25s, 50s);
  write_from(38s, 52s);
  expect_doubt(30s);
  EXPECT_EQ(at(11s).last, Index{2});
  EXPECT_EQ(at(51s).time, 51s);
}

TEST_F(Moments, ANewBackupSettlesTheTimesThatFastClocksHadSkipped) {
  write_from(1h, 1h + 2s);
  write({13s});
  back_up(log_.size());
  write_from(14s, 16s);
  EXPECT_EQ(at(15s).time, 15s);
  EXPECT_EQ(backup_for_all_since(15s), 2);
}

TEST_F(Moments, EvenIfTheDatesWaveredOnTheirWayBack) {
  write_from(1h, 1h + 2s);
  write({13s});
  write({1h + 4s});
  write({15s});
  back_up(log_.size());
  write_from(16s, 18s);
  EXPECT_EQ(at(17s).time, 17s);
  expect_doubt(14s);
}

TEST_F(Moments, ButNotIfTheTimeHasSinceComeTwice) {
  write_from(1h, 1h + 2s);
  write_from(13s, 30s);
  write({22s});
  back_up(log_.size());
  write_from(23s, 32s);
  expect_doubt(26s);
  EXPECT_EQ(at(31s).time, 31s);
}

TEST_F(Moments, ACorrectionOfSlowClocksMayOvershoot) {
  write_from(1s, 3s);
  write_from(17s, 30s);
  write_from(25s, 32s);
  expect_doubt(20s);
  EXPECT_EQ(at(31s).time, 31s);
}

TEST_F(Moments, ClocksMayComeUpAheadAfterALongOutage) {
  write_from(11s, 12s);
  change_leader();
  write_from(82s, 100s);
  write_from(95s, 102s);
  expect_doubt(88s);
  EXPECT_EQ(at(11s).last, Index{2});
  EXPECT_EQ(at(101s).time, 101s);
}

// The clocks come up 20 s ahead at 14 s, and are put right at 61 s.
TEST_F(Moments, ALaterOutageDoesNotPassForTheirJump) {
  write_from(11s, 12s);
  change_leader();
  write_from(34s, 50s);
  change_leader();
  write_from(75s, 80s);
  write_from(61s, 82s);
  expect_doubt(55s);
  expect_doubt(40s);  // What is dated 50 s was made at 30 s.
}

// The clocks jump 2 s ahead at 13 s, and are put right at 21 s.
TEST_F(Moments, KnownIssueNorDoesASmallJumpGoUnnoticed) {
  write_from(11s, 12s);
  write_from(15s, 22s);
  write({20100ms});
  write_from(21s, 25s);
  expect_doubt(21s);
  expect_broken(at(17s).time == 19s);  // What is dated 19 s was made at 17 s. A refusal ends this issue too.
}

TEST_F(Moments, AnOutageIsNotTakenForTheCorrectionOfASmallSetback) {
  for (const WallTime time : {11000ms, 10600ms, 12000ms, 13000ms, 60000ms}) write({time});
  EXPECT_EQ(at(12s).time, 12s);
}

TEST_F(Moments, ABackupWithADoubtfulDateHidesNoEarlierWrite) {
  write_from(11s, 14s);
  tick({5s, 10s});
  back_up(log_.size());
  write_from(16s, 18s);
  EXPECT_EQ(backup_for_all_since(12s), 1);
  EXPECT_EQ(at(12s).last, Index{3});
  EXPECT_EQ(backup_for_all_since(17s), 2);
}

TEST_F(Moments, NorDoesOneThatEndsWithAnOldDeposit) {
  write_from(11s, 14s);
  recover({{11s}});
  back_up(log_.size());
  write({16s});
  EXPECT_EQ(backup_for_all_since(12s), 1);
  EXPECT_EQ(at(12s).last, Index{3});
}

TEST_F(Moments, ABadHeadIsMentionedOnceAndBarsNoEarlierTime) {
  write({11s});
  write({13s});
  ASSERT_EQ(at(12s).last, Index{2});
  storage::flip_byte(archive_.log_folder("c") / "head", 1);
  testing::internal::CaptureStderr();
  const Point point = find_point(archive_, backups_, WallTime(12s));
  warn_of_setbacks(point);
  const std::string warnings = testing::internal::GetCapturedStderr();
  EXPECT_EQ(point.last, Index{2});
  EXPECT_THAT(warnings, HasSubstr("can't tell"));
  EXPECT_EQ(std::ranges::count(warnings, '\n'), 1);
}

TEST(Setbacks, ForgetNoTimeThatWasRepeated) {
  Setbacks setbacks;
  for (uint64_t index = 1; index <= 200; ++index) setbacks.add({index}, {.stamp = {201min - 1min * index}});
  EXPECT_EQ(setbacks.all.size(), Setbacks::kMost);
  for (WallTime time = 90s; time < 200min; time += 1min)
    EXPECT_TRUE(std::ranges::any_of(setbacks.all, [&](const Setback& one) { return one.repeats(time); }));
}

}  // namespace
}  // namespace larch::replica
