// Folders that hold more than one history of a cluster, or backups out of order.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "admin/times.h"
#include "base/codec.h"
#include "base/file.h"
#include "recovery/log/replay.h"
#include "storage/files/sealed.h"
#include "unit/storage/scratch.h"

namespace larch::recovery {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct History {
  History& timed(uint64_t term, state::WallTime time) {
    const state::Entry contents{.elapsed = std::chrono::floor<state::WallTime>(state::kMaxTick),
                                .inputs = {{{}, state::Note{state::Stamp{time}}}}};
    log.push_back({time, {{log.size() + 1}, {term}, consensus::Payload(codec::encode(contents))}});
    return *this;
  }
  History& elected(uint64_t term) {
    log.push_back({log.back().time, {{log.size() + 1}, {term}}});
    return *this;
  }
  std::optional<Fingerprint> at(uint64_t index) const {
    return fingerprint_at({index}, [&](Index wanted) { return log.at(wanted.value - 1).entry; });
  }

  std::vector<DatedEntry> log;
};

class Histories : public testing::Test {
 protected:
  Histories() {
    storage::make_folder(archive_.files_folder());
    LogWriter(log_folder()).append(archived_.log, {}, *archived_.at(archived_.log.size()));
  }

  storage::Path log_folder() const { return archive_.log_folder("c"); }
  Backup back_up(const History& history, uint64_t index, bool may_be_stale = false) {
    Backup backup{.began = admin::format_time(1s),
                  .cluster = "c",
                  .listing = {.index = {index}},
                  .fingerprint = history.at(index),
                  .may_be_stale = may_be_stale};
    archive_.add(backup);
    return archive_.read(backup.number);
  }
  std::vector<uint64_t> order() const {
    std::vector<uint64_t> numbers;
    for (const Backup& backup : archive_.backups_of("c")) numbers.push_back(backup.number);
    return numbers;
  }
  void put_in_format_one(const Backup& backup) const {
    const storage::Path path = archive_.folder() / fmt::format("backup-{:06}", backup.number);
    auto manifest = nlohmann::json::parse(storage::read_sealed(path));
    manifest["format"] = 1;
    manifest.erase("fingerprint");
    manifest.erase("may_be_stale");
    storage::write_sealed(path, manifest.dump() + '\n');
  }
  void put_head_in_format_one() const {
    LogHead head = read_log_head(log_folder());
    head.format = 1;
    const std::string bytes = codec::encode(head);
    const size_t newer =
        codec::size_of(head.fingerprint) + codec::size_of(head.gaps) + codec::size_of(head.place);
    storage::write_sealed(log_folder() / "head", bytes.substr(0, bytes.size() - newer));
  }
  // Entry N is made at N seconds. Returns the whole history.
  History archive_after_a_gap(uint64_t first, uint64_t last) const {
    History history = archived_;
    while (history.log.size() < last) history.timed(3, (history.log.size() + 1) * 1s);
    LogWriter(log_folder())
        .append({history.log.begin() + static_cast<ptrdiff_t>(first - 1), history.log.end()}, {},
                *history.at(last));
    return history;
  }
  // The first and last entry of each.
  std::vector<uint64_t> replays_up_to(const Moment& moment) const {
    std::vector<uint64_t> ends;
    for (const Point& point :
         points_up_to(archive_, stretches_from(archive_, archive_.backups_of("c")), moment))
      ends.insert(ends.end(), {point.backup.listing.index.value, point.last.value});
    return ends;
  }
  void expect_refusal(const Backup& backup) {
    for (const Moment& moment : {Moment(Latest{}), Moment(Index{5}), Moment(state::WallTime(5500ms))}) {
      EXPECT_THAT([&] { find_point(archive_, {backup}, moment); },
                  ThrowsMessage<std::runtime_error>(HasSubstr("different histories")));
    }
  }

  const storage::Scratch scratch_;
  const Archive archive_{scratch_ / "backups"};
  const History archived_ =
      History().timed(1, 1s).timed(1, 2s).elected(2).elected(3).timed(3, 5s).timed(3, 6s);
};

TEST_F(Histories, EveryBackupOfTheArchivedHistoryJoinsItsLog) {
  for (uint64_t index = 1; index <= 6; ++index)
    EXPECT_EQ(find_point(archive_, {back_up(archived_, index)}, Latest{}).last, Index{6});
}

TEST_F(Histories, TheSameIndexAndTermAreNotEnough) {
  const History other = History().timed(1, 1s).timed(1, 2s + 1us).elected(2).elected(3);
  for (uint64_t index = 2; index <= 4; ++index) expect_refusal(back_up(other, index));
}

TEST_F(Histories, AnEntryOfRaftsOwnIsNotTakenForAnother) {
  expect_refusal(back_up(History().timed(1, 1s).elected(2), 2));
  expect_refusal(back_up(History().timed(1, 1s).timed(1, 2s).elected(7), 3));
}

TEST_F(Histories, ABackupWithoutAFingerprintMustHaveTheLogsTerm) {
  const Backup old{.cluster = "c", .listing = {.index = {2}}};
  const auto replay_on = [&](uint64_t term) {
    storage::RocksStore store(scratch_ / std::to_string(term), {.create = true});
    store.write({.bookmark = {{2}, codec::encode(consensus::SnapshotPosition{{2}, {term}})}});
    Replay(store).run_to(archive_, find_point(archive_, {old}, Latest{}));
    return store.bookmark().index;
  };
  EXPECT_EQ(replay_on(1), Index{6});
  EXPECT_THAT([&] { replay_on(2); }, ThrowsMessage<std::runtime_error>(HasSubstr("different histories")));
}

TEST_F(Histories, AHeadInFormatOneGetsItsFingerprintFromTheLog) {
  const LogHead head = read_log_head(log_folder());
  put_head_in_format_one();
  EXPECT_EQ(read_log_head(log_folder()).last, head.last);
  EXPECT_EQ(LogWriter(log_folder()).head().fingerprint, archived_.at(6));
}

TEST_F(Histories, AreReplayedOnBothSidesOfEachGap) {
  archive_after_a_gap(10, 13);
  const History whole = archive_after_a_gap(20, 23);
  for (const uint64_t index : {2, 8, 11, 12, 21}) back_up(whole, index);
  EXPECT_THAT(replays_up_to(Latest{}), ElementsAre(2, 6, 11, 13, 21, 23));
  EXPECT_THAT(replays_up_to(state::WallTime(5500ms)), ElementsAre(2, 5));
  EXPECT_THAT(replays_up_to(state::WallTime(15s)), ElementsAre(2, 6, 11, 13));
  EXPECT_THAT(replays_up_to(state::WallTime(22500ms)), ElementsAre(2, 6, 11, 13, 21, 22));
  std::filesystem::remove(log_folder() / "0000000000000010.log");
  EXPECT_THROW(replays_up_to(Latest{}), storage::Damaged) << "a lost file is no gap";
}

TEST_F(Histories, ABackupInAGapIsNoDamage) {
  const Backup backup = back_up(archive_after_a_gap(10, 13), 8);
  EXPECT_NO_THROW(check_that_log_leads_to(archive_, backup));
  EXPECT_THAT([&] { find_point(archive_, {backup}, Latest{}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("has a gap: entries 7 to 9")));
}

TEST_F(Histories, AHeadInFormatOneTellsOfItsLastGap) {
  const History whole = archive_after_a_gap(10, 13);
  for (const uint64_t index : {2, 11}) back_up(whole, index);
  put_head_in_format_one();
  EXPECT_THAT(replays_up_to(Latest{}), ElementsAre(2, 6, 11, 13));
}

TEST_F(Histories, ItsEarlierGapsAreToldByFilesThatEndShort) {
  archive_after_a_gap(10, 13);
  const History whole = archive_after_a_gap(20, 23);
  for (const uint64_t index : {2, 11, 21}) back_up(whole, index);
  put_head_in_format_one();
  EXPECT_THAT(replays_up_to(Latest{}), ElementsAre(2, 6, 11, 13, 21, 23));
}

TEST_F(Histories, ABackupIsDatedByTheServersClocks) {
  Backup backup = back_up(archived_, 2);
  backup.began = admin::format_time(1h);
  EXPECT_EQ(find_point(archive_, {backup}, state::WallTime(5500ms)).last, Index{5});
  backup.fingerprint.reset();
  EXPECT_EQ(find_point(archive_, {backup}, state::WallTime(5500ms)).last, Index{5});
}

TEST_F(Histories, ADamagedManifestBlocksNothingUnlessItMayBeTheNewest) {
  for (const uint64_t index : {1, 2, 5}) back_up(archived_, index);
  const storage::Path named = archive_.files_folder() / std::string(32, 'a');
  replace_file(named, "a table");
  replace_file(archive_.folder() / "backup-000001", "garbled " + named.filename().string());
  EXPECT_EQ(archive_.backups_of_one("").size(), 2);
  archive_.keep_newest("c", 1);
  EXPECT_THAT(archive_.numbers(), ElementsAre(1, 3));
  EXPECT_TRUE(exists(named));
  replace_file(archive_.folder() / "backup-000004", "garbled");
  EXPECT_THROW(archive_.backups_of_one(""), storage::Damaged);
}

TEST_F(Histories, AStaleBackupNeitherHidesNorDeletesOneThatIsFurtherAlong) {
  back_up(archived_, 1);
  back_up(archived_, 6);
  back_up(archived_, 5, /*may_be_stale=*/true);
  EXPECT_THAT(order(), ElementsAre(1, 3, 2));
  archive_.keep_newest("c", 1);
  EXPECT_THAT(order(), ElementsAre(3, 2));
  back_up(archived_, 6);
  archive_.keep_newest("c", 1);
  EXPECT_THAT(order(), ElementsAre(4));
}

TEST_F(Histories, ABackupAfterALossIsTheNewestThoughItsEntryIsLower) {
  back_up(archived_, 6);
  back_up(History().timed(1, 1s).timed(9, 8s), 2, /*may_be_stale=*/true);
  EXPECT_THAT(order(), ElementsAre(1, 2));
  back_up(History().timed(1, 9s), 1);
  EXPECT_THAT(order(), ElementsAre(1, 2, 3));
}

TEST_F(Histories, AStaleBackupWithLaterWritesIsTheNewestWhateverItsTerm) {
  back_up(archived_, 6);
  back_up(History().timed(1, 1s).timed(3, 8s), 2, /*may_be_stale=*/true);
  back_up(History().timed(1, 9s), 1, /*may_be_stale=*/true);
  EXPECT_THAT(order(), ElementsAre(1, 2, 3));
}

TEST_F(Histories, ClocksThatWentBackDoNotPutAStaleBackupAhead) {
  History history = archived_;
  history.timed(3, 3s);
  LogWriter(log_folder()).append({history.log.back()}, {}, *history.at(7));
  back_up(history, 7);
  back_up(history, 6, /*may_be_stale=*/true);
  EXPECT_THAT(order(), ElementsAre(2, 1));
}

TEST_F(Histories, BackupsInFormatOneStayInTheirOrderWithAWarning) {
  put_in_format_one(back_up(archived_, 6));
  put_in_format_one(back_up(History().timed(1, 1s).timed(1, 8s), 2));
  testing::internal::CaptureStderr();
  EXPECT_EQ(archive_.backups_of_one("c").back().number, 2);
  EXPECT_THAT(testing::internal::GetCapturedStderr(), HasSubstr("backup 1 has entry 6"));
}

TEST_F(Histories, OneInFormatOneThatMayBeStaleIsNotRestoredAsTheNewest) {
  put_in_format_one(back_up(archived_, 6));
  put_in_format_one(back_up(archived_, 2));
  EXPECT_THAT([&] { check_that_newest_is_known(archive_.backups_of("c")); },
              ThrowsMessage<std::runtime_error>(HasSubstr("choose with --backup")));
  put_in_format_one(back_up(archived_, 6));
  EXPECT_NO_THROW(check_that_newest_is_known(archive_.backups_of("c")));
}

TEST_F(Histories, AStaleBackupIsComparedWithWhenOneInFormatOneBegan) {
  put_in_format_one(back_up(archived_, 6));
  back_up(archived_, 5, /*may_be_stale=*/true);
  back_up(History().timed(1, 1s).timed(9, 1h), 2, /*may_be_stale=*/true);
  EXPECT_THAT(order(), ElementsAre(2, 1, 3));
}

TEST_F(Histories, AStaleBackupFromBeforeTheKeptLogIsNoDamage) {
  History history = archived_;
  history.timed(3, 7s).timed(3, 8s);
  LogWriter(log_folder(), /*segment_bytes=*/1).append({history.log[6], history.log[7]}, {}, *history.at(8));
  back_up(history, 7);
  archive_.keep_newest("c", 1);
  back_up(history, 2, /*may_be_stale=*/true);
  EXPECT_THAT(replays_up_to(Latest{}), ElementsAre(7, 8));
}

TEST_F(Histories, ALostFirstFileIsDamage) {
  back_up(archived_, 2);
  back_up(archive_after_a_gap(10, 13), 11);
  std::filesystem::remove(log_folder() / "0000000000000001.log");
  EXPECT_THROW(replays_up_to(Latest{}), storage::Damaged);
}

TEST_F(Histories, AReplayStartsFromNoBackupOfALostHistory) {
  History lost;
  while (lost.log.size() < 9) lost.timed(1, 500ms);
  back_up(lost, 5);
  back_up(lost, 9);  // Beyond the log's end.
  back_up(archived_, 2);
  EXPECT_THAT(replays_up_to(Latest{}), ElementsAre(2, 6));
  std::filesystem::remove(archive_.folder() / "backup-000001");
  EXPECT_THAT(replays_up_to(Latest{}), ElementsAre(2, 6));
}

TEST_F(Histories, ALogThatHasPartedLeadsToNoBackupBeyondItsEnd) {
  const Backup within = back_up(archived_, 2);
  const Backup beyond = back_up(History(archived_).timed(3, 7s), 7);
  EXPECT_NO_THROW(check_that_log_leads_to(archive_, beyond));
  LogWriter(log_folder()).note_parting();
  EXPECT_NO_THROW(check_that_log_leads_to(archive_, within));
  EXPECT_THAT([&] { check_that_log_leads_to(archive_, beyond); },
              ThrowsMessage<std::runtime_error>(HasSubstr("different histories")));
}

}  // namespace
}  // namespace larch::recovery
