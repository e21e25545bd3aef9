#include "recovery/log/access_record.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "admin/times.h"
#include "state/clock_jump.h"
#include "unit/storage/scratch.h"

namespace larch::recovery {
namespace {

namespace fs = std::filesystem;
using std::chrono::days;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

// Entry N is logged on day N, and each link has a file of its own.
class AccessRecord : public testing::Test {
 protected:
  state::WallTime day(uint64_t number) const { return start_ + days(number); }
  void open(std::optional<days> keep = {}) {
    writer_.reset();
    writer_.emplace(folder_, /*is_wanted=*/true, keep, /*segment_bytes=*/1);
  }
  void log_encoded(uint64_t entry, std::vector<std::string> visits) {
    writer_->take({entry}, day(entry), {.inputs = {{{}, wire::Ping{.visits = {{std::move(visits)}}}}}});
    writer_->append({entry}, {entry}, day(entry));
  }
  static std::string visit_of(uint64_t number, Duration ago = {}, std::string label = "ada") {
    return codec::encode(
        usage::Visit{{1}, number, {}, ago, ago, {{.label = std::move(label), .first = Key::of("PAT", 7)}}});
  }
  void log_days(uint64_t first, uint64_t last) {
    for (uint64_t entry = first; entry <= last; ++entry) log_encoded(entry, {visit_of(entry)});
  }
  std::vector<uint64_t> read(const AccessQuestion& question = {}) {
    std::vector<uint64_t> numbers;
    summary_ =
        read_accesses(folder_, question, [&](const Access& each) { numbers.push_back(each.noted.number); });
    return numbers;
  }
  void expect_damage(const std::string& words) {
    EXPECT_THAT([&] { read(); }, ThrowsMessage<storage::Damaged>(HasSubstr(words)));
  }
  storage::Path file(uint64_t link) const { return folder_ / fmt::format("{:016}.log", link); }

  const state::WallTime start_ = admin::wall_time() - days(100);
  const storage::Scratch scratch_;
  const storage::Path folder_ = scratch_ / "access";
  std::optional<AccessWriter> writer_;
  AccessSummary summary_;
};

TEST_F(AccessRecord, NeitherARepeatedEntryNorARepeatedVisitIsListedTwice) {
  open();
  log_days(1, 3);
  open();
  log_days(2, 4);
  log_encoded(5, {visit_of(4), visit_of(5)});
  EXPECT_THAT(read(), ElementsAre(1, 2, 3, 4, 5));
  EXPECT_EQ(summary_.gaps, 0U);
  log_days(7, 7);
  read();
  EXPECT_EQ(summary_.gaps, 1U);
}

TEST_F(AccessRecord, NoNoteHidesAnotherOfItsSessionAndNumber) {
  open();
  log_encoded(1, {visit_of(99, {}, "eve"), visit_of(2, {}, "eve")});
  log_days(2, 3);
  EXPECT_THAT(read(), ElementsAre(99, 2, 2, 3));
}

TEST_F(AccessRecord, AVisitIsFoundAtItsOwnTimeHoweverLateItWasLogged) {
  open();
  log_days(1, 4);
  for (uint64_t entry = 5; entry < 9; ++entry) log_encoded(entry, {});
  log_encoded(9, {visit_of(5, days(4))});
  log_days(10, 20);
  fs::resize_file(file(1), fs::file_size(file(1)) + 1);  // Neither end is read through.
  fs::resize_file(file(19), 1);
  EXPECT_THAT(read({.since = day(4), .until = day(5)}), ElementsAre(4, 5));
}

TEST_F(AccessRecord, WhatLiesBeforeADamagedEndIsStillListed) {
  open();
  log_days(1, 4);
  fs::resize_file(file(4), 1);
  size_t listed = 0;
  EXPECT_THAT([&] { read_accesses(folder_, {.until = day(2)}, [&](const Access& /*any*/) { ++listed; }); },
              ThrowsMessage<storage::Damaged>(HasSubstr("damaged after " + admin::format_time(day(3)))));
  EXPECT_EQ(listed, 2U);
}

TEST_F(AccessRecord, OnlyItsOwnRetentionMayDelete) {
  open(days(5));
  log_days(1, 20);
  EXPECT_EQ(read().front(), 13U);
  EXPECT_EQ(summary_.begins, day(13));
  fs::remove(file(13));
  expect_damage("deleted before their time");
}

TEST_F(AccessRecord, AClockThatLeapsAheadDeletesNothing) {
  open(days(200));
  log_days(1, 3);
  log_days(1000, 1003);
  EXPECT_EQ(read().size(), 7U);
}

TEST_F(AccessRecord, ALinkThatIsRewrittenWithSoundChecksumsShows) {
  open();
  log_days(1, 4);
  read();
  const std::string seal = summary_.seal;
  writer_.reset();
  const auto rewrite = [&](Index emptied) {
    fs::rename(folder_, scratch_ / "old");
    LogReader old(scratch_ / "old", {1});
    LogWriter forger(folder_);
    while (std::optional<DatedEntry> stored = old.next()) {
      auto link = codec::decode<AccessLink>(stored->entry.payload.view());
      if (stored->entry.index == emptied) link.accesses.clear();
      stored->entry.payload = consensus::Payload(codec::encode(link));
      forger.append({*stored});
    }
    fs::remove_all(scratch_ / "old");
  };
  rewrite({});
  read({.seals = {seal}});
  EXPECT_THAT(summary_.seals_found, ElementsAre(seal));
  rewrite({4});
  read({.seals = {seal}});
  EXPECT_THAT(summary_.seals_found, ElementsAre());
  rewrite({2});
  expect_damage("link 3");
}

TEST_F(AccessRecord, NoClientsBytesStopIt) {
  open();
  const std::string no_key = codec::encode(usage::Visit{{1}, 1, {}, {}, {}, {{.first = {"\xff"}}}});
  log_encoded(1, {"\xff\xff\xff", no_key, visit_of(2, Duration::max(), std::string(state::kActOfClockJump))});
  EXPECT_THAT(read(), ElementsAre(2));
}

}  // namespace
}  // namespace larch::recovery
