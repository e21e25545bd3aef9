#include "recovery/log/moment.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "admin/times.h"
#include "recovery/log/log_archive.h"
#include "server/applier.h"
#include "unit/storage/scratch.h"

namespace larch::recovery {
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

  // As after a stall, so that no silence passes for a step of the clocks.
  void tick(Stamp stamp) {
    log_.push_back(
        {.elapsed = std::chrono::floor<WallTime>(state::kMaxTick), .inputs = {{{}, state::Note{stamp}}}});
  }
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

// Servers that make five entries a second, and whose clocks are right unless they have been stepped.
class SteppedClocks : public Moments {
 protected:
  static constexpr WallTime kTick = 200ms;

  void run(WallTime length) {
    for (const WallTime end = now + length; now < end;) {
      now += kTick;
      write({now + ahead});
      log_.back().elapsed = kTick;
      made.push_back(now);
    }
  }
  void stop_for(WallTime length) {
    change_leader();
    now += length;
  }
  Index last_made_by(WallTime time) const {
    return {static_cast<uint64_t>(std::ranges::upper_bound(made, time) - made.begin())};
  }
  void expect_right(WallTime time) { EXPECT_EQ(at(time).last, last_made_by(time)) << time / 1ms; }
  void expect_never_wrong() {
    for (WallTime time = 10500ms; time < now; time += 1s) {
      try {
        const Index found = at(time).last;
        EXPECT_GE(found, last_made_by(time - Setback::kLeast)) << time / 1ms;
        EXPECT_LE(found, last_made_by(time + Setback::kLeast)) << time / 1ms;
      } catch (const std::runtime_error& error) {
        EXPECT_THAT(error.what(), testing::AnyOf(HasSubstr("may be as early as"), HasSubstr("ends before")));
      }
    }
  }

  WallTime now = 10s;
  WallTime ahead{};
  std::vector<WallTime> made{now};  // The true time of each entry.
};

TEST_F(SteppedClocks, OutagesAndStallsAloneLeaveNoDoubt) {
  run(2s);
  stop_for(20s);
  run(2s);
  now += 5s;
  run(kTick);
  log_.back().elapsed = std::chrono::floor<WallTime>(state::kMaxTick);
  stop_for(1s);
  run(2s);
  for (WallTime time = 10500ms; time < now; time += 1s) expect_right(time);
}

TEST_F(SteppedClocks, NorDoesALeaderThatIsPausedAsItBeginsOrAsItDatesAnEntry) {
  run(2s);
  now += 400ms;
  run(kTick);
  log_.back().elapsed = {};
  run(1s);
  now += 400ms;
  run(2 * kTick);
  log_.back().elapsed = std::chrono::floor<WallTime>(state::kMaxTick);
  run(2s);
  for (WallTime time = 10500ms; time < now; time += 1s) expect_right(time);
}

TEST_F(SteppedClocks, ARefusalNamesBothEntries) {
  run(2s);
  ahead = 2s;
  run(8s);
  ahead = 0s;
  run(4s);
  expect_doubt(17s);
  expect_refusal(17s, fmt::format("as early as entry {}, or as late as entry {}", last_made_by(15s).value,
                                  last_made_by(17s).value));
}

class SteppedBy : public SteppedClocks, public testing::WithParamInterface<WallTime> {};
INSTANTIATE_TEST_SUITE_P(Sizes, SteppedBy, testing::Values(600ms, -600ms, 2s, -2s, 8s, -8s));

TEST_P(SteppedBy, AnErrorAndItsCorrectionLeaveDoubtOnlyAroundThem) {
  run(12s);
  ahead = GetParam();
  run(12s);
  ahead = 0s;
  run(12s);
  back_up(log_.size());
  run(2s);
  expect_never_wrong();
  expect_right(11s);
  expect_right(now - 3s);
  EXPECT_EQ(backup_for_all_since(now - 1s), 2);
}

TEST_P(SteppedBy, EitherMayComeInSteps) {
  for (const int times : {0, 1, 2, 3, 2, -1, 0}) {
    ahead = GetParam() * times;
    run(12s);
  }
  expect_never_wrong();
  expect_right(11s);
}

TEST_P(SteppedBy, TheErrorMayComeInAnOutage) {
  run(2s);
  stop_for(10s);
  ahead = GetParam();
  run(12s);
  stop_for(10s);
  run(2s);
  ahead = 0s;
  run(12s);
  expect_never_wrong();
  expect_right(now - 1s);
}

TEST_P(SteppedBy, AnOutageMayHideSomeOrAllOfTheCorrection) {
  run(12s);
  ahead = GetParam();
  run(12s);
  stop_for(4s);
  ahead = 0s;
  run(12s);
  expect_never_wrong();
}

TEST_F(SteppedClocks, NoBackupHidesThatATimeCameTwice) {
  run(10s);
  ahead = -8s;
  run(1s);
  back_up(log_.size());
  run(10s);
  expect_doubt(15s);
  EXPECT_EQ(at(21s).backup.number, 2);
}

TEST_F(SteppedClocks, ANewBackupSettlesTheTimesThatFastClocksHadSkipped) {
  for (const WallTime error : {0s, 3600s, 0s, 3600s, 0s}) {
    ahead = error;
    run(1s);
  }
  run(2s);
  expect_refusal(16s, "went back");
  back_up(last_made_by(15s).value);
  expect_right(16s);
  EXPECT_EQ(backup_for_all_since(16s), 2);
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
}  // namespace larch::recovery
