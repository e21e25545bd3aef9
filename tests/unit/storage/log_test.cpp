#include "storage/log/log.h"

#include <gtest/gtest.h>

#include <random>

#include "storage/files/stop.h"
#include "unit/storage/scratch.h"

namespace larch::storage {
namespace {

namespace fs = std::filesystem;
using consensus::Entry;
using consensus::Payload;
using consensus::WriteBatch;

constexpr LogOptions kSmall{.segment_bytes = 32 << 10, .frame_bytes = 8 << 10};

Entry entry_of(uint64_t index, size_t bytes = 100, uint64_t term = 1) {
  return {Index{index}, Term{term},
          Payload(std::string(bytes, static_cast<char>('a' + (index + term) % 26)))};
}

class LogTest : public testing::Test {
 protected:
  LogTest() {
    Log::create(folder(), {}, kSmall);
    reopen();
  }

  Path folder() const { return scratch_ / "log"; }
  std::vector<Path> segments() const { return files_ending(folder(), ".log"); }
  void reopen() {
    log_.reset();
    recovered_ = {};
    log_ = std::make_unique<Log>(folder(), kSmall, nullptr, recovered_);
  }
  void write(const WriteBatch& batch) { log_->write({&batch, 1}); }
  // One frame each.
  void append(size_t count, size_t bytes = 100) {
    for (; count > 0; --count) write({.entries = {entry_of(++last_, bytes)}});
  }
  void fill_segments(size_t count) {
    while (segments().size() < count) append(1, 3000);
  }
  static uint64_t place_of(uint64_t index, const Path& segment, size_t bytes = 100) {
    return read_file(segment).find(entry_of(index, bytes).payload.view());
  }

  Scratch scratch_;
  consensus::Recovered recovered_;
  std::unique_ptr<Log> log_;
  uint64_t last_ = 0;
};

// The log as a plain list, and random batches that keep Raft's rules.
struct Model {
  WriteBatch change() {
    WriteBatch batch;
    if (random() % 5 == 0) batch.hard_state = hard_state = {hard_state.term + 1, ServerId{random() % 4}};
    if (random() % 3 == 0) batch.deposits = change_deposits();
    if (random() % 60 == 0) {
      batch.restart_after = start = {start.index + random() % 50, hard_state.term};
      entries.clear();
    }
    const uint64_t count = random() % 5;
    if (count > 0 && random() % 6 == 0) entries.resize(random() % (entries.size() + 1));
    for (uint64_t i = 0; i < count; ++i) {
      Entry entry =
          entry_of(last().value + 1, random() % (random() % 30 == 0 ? 50000 : 2000), hard_state.term.value);
      if (random() % 10 == 0) entry.membership = {{{ServerId{random()}, "address"}}};
      entries.push_back(entry);
      batch.entries.push_back(entry);
    }
    if (random() % 12 == 0 && !entries.empty()) {
      const auto through = entries.begin() + static_cast<ptrdiff_t>(random() % entries.size());
      batch.discard_through = start = through->id();
      for (auto each = entries.begin(); each <= through; ++each) discarded[each->index] = *each;
      entries.erase(entries.begin(), through + 1);
    }
    return batch;
  }
  consensus::Deposits change_deposits() {
    if (!deposits.last.escrow || random() % 40 == 0)
      deposits = {{{hard_state.term, deposits.last.escrow.number + 1}}};
    std::erase_if(deposits.kept, [&](const consensus::Deposit& /*any*/) { return random() % 8 == 0; });
    for (uint64_t count = random() % 3; count > 0; --count) {
      deposits.kept.push_back(
          {{random()}, {random()}, Payload(std::to_string(random())), ++deposits.last.serial});
    }
    return deposits;
  }
  Index last() const { return start.index + entries.size(); }

  std::mt19937_64 random{1};
  consensus::HardState hard_state;
  consensus::Deposits deposits;
  consensus::EntryId start;
  std::vector<Entry> entries;
  std::map<Index, Entry> discarded;
};

TEST_F(LogTest, AgreesWithAListThroughTruncationsDiscardsAndRestarts) {
  Model model;
  for (int step = 0; step < 1000; ++step) {
    std::vector<WriteBatch> group(1 + model.random() % 4);
    for (WriteBatch& batch : group) batch = model.change();
    log_->write(group);
    ASSERT_EQ(log_->read(model.start.index + 1, model.last() + 5), model.entries) << step;
    ASSERT_TRUE(log_->read(model.start.index, model.last()).empty());
    if (model.random() % 10 != 0) continue;

    reopen();
    consensus::Recovered expected{.start = model.start};
    for (const Entry& entry : model.entries) expected.add(entry);
    ASSERT_EQ(recovered_.hard_state, model.hard_state);
    ASSERT_EQ(recovered_.deposits, model.deposits);
    ASSERT_EQ(recovered_.start, model.start);
    ASSERT_EQ(recovered_.memberships, expected.memberships);
    ASSERT_TRUE(std::ranges::equal(recovered_.entries, expected.entries, [](auto one, auto other) {
      return one.term == other.term && one.payload_bytes == other.payload_bytes;
    }));
  }
}

TEST_F(LogTest, WhatIsKeptIsWhatWasDiscardedAndNeverWhatWasVoided) {
  Model model;
  size_t found = 0;
  for (int step = 0; step < 400; ++step) {
    std::vector<WriteBatch> group(1 + model.random() % 4);
    for (WriteBatch& batch : group) batch = model.change();
    log_->write(group);
    if (model.random() % 10 == 0) reopen();
    if (!model.start.index) continue;
    Index index = model.start.index - model.random() % std::min<uint64_t>(model.start.index.value, 200);
    for (const Entry& entry : log_->read_with_kept(index, model.start.index, 5000)) {
      ASSERT_EQ(entry, model.discarded.at(std::exchange(index, index + 1))) << step;
      ++found;
    }
  }
  EXPECT_GT(found, 200);
}

TEST_F(LogTest, KeptSegmentsOutliveAStartUntilTheyRotOrAreTooOldOrTooMany) {
  fill_segments(8);
  write({.discard_through = entry_of(last_ - 1).id()});
  const auto kept = [&](size_t count) {
    while (files_ending(folder(), ".kept").size() != count) std::this_thread::sleep_for(1ms);
    return files_ending(folder(), ".kept");
  };
  const auto count_readable = [&] {
    uint64_t count = 0;
    for (uint64_t index = 1; index <= last_; ++index)
      count += std::ranges::count(log_->read_with_kept({index}, {index}, 1), entry_of(index, 3000));
    return count;
  };
  const std::vector<Path> files = kept(7);
  fs::last_write_time(files[0], fs::last_write_time(files[0]) - KeptLog::kLongest);
  reopen();
  EXPECT_EQ(count_readable(), last_);

  flip_byte(files[2], kBlockBytes + 100);
  reopen();
  fs::remove(files[4]);  // Which is no sign of a bad disk.
  EXPECT_LT(count_readable(), last_);
  EXPECT_GT(count_readable(), 0);
  EXPECT_EQ(log_->kept().rotten(), 1);
  log_->trim_kept(UINT64_MAX);
  ASSERT_TRUE(log_->kept().find({1})) << "the time of day may be what is wrong";
  log_->trim_kept(log_->kept().bytes() - 1);
  EXPECT_EQ(kept(4).front(), files[1]);
  log_->trim_kept(log_->kept().bytes() - 1);
  EXPECT_EQ(kept(3).front(), files[3]);
  const uint64_t bytes = log_->kept().bytes();
  log_->kept().trim(UINT64_MAX, 0, BootClock::now() + KeptLog::kLongest - 1h);
  EXPECT_EQ(log_->kept().bytes(), bytes);
  log_->kept().trim(UINT64_MAX, 0, BootClock::now() + KeptLog::kLongest);
  EXPECT_EQ(log_->kept().bytes(), 0);
}

TEST_F(LogTest, DiscardedSegmentsLeaveTheDisk) {
  fill_segments(6);
  write({.discard_through = entry_of(last_).id()});
  EXPECT_LE(log_->bytes_on_disk(), kSmall.segment_bytes);
}

TEST_F(LogTest, ALogThatOutrunsItsZerosDoesNotWriteEverythingTwice) {
  constexpr uint64_t kHugeSegment = 1 << 30;
  make_folder(scratch_ / "other");
  Spare spare(scratch_ / "other", kHugeSegment);
  spare.prepare(kHugeSegment);
  spare.hurry();
  spare.wait_until_idle();
  EXPECT_LT(std::filesystem::file_size(spare.take().value()), kHugeSegment / 2);
}

TEST_F(LogTest, SegmentsThatWereTakenPartlyFilledReadBackWhole) {
  log_.reset();
  log_ = std::make_unique<Log>(folder(), LogOptions{.segment_bytes = 4 << 20}, nullptr, recovered_);
  append(40, 1 << 20);
  reopen();
  EXPECT_EQ(recovered_.entries.size(), 40);
  EXPECT_EQ(log_->read(Index{40}, Index{40}), std::vector{entry_of(40, 1 << 20)});
}

TEST_F(LogTest, SegmentsThatRetireTogetherAreAllReusedAlsoAfterARestart) {
  make_folder(scratch_ / "other");
  {
    Spare spare(scratch_ / "other", 4096);
    for (const std::string name : {"1.log", "2.log", "3.log", "4.log"}) {
      File(scratch_ / "other" / name, O_WRONLY | O_CREAT).write(0, std::string(4096, name[0]));
      spare.retire(scratch_ / "other" / name, 3);
    }
    spare.wait_until_idle();
  }
  Spare spare(scratch_ / "other", 4096);
  std::string reused;
  for (int segment = 0; segment < 4; ++segment) {
    spare.prepare(4096);
    spare.wait_until_idle();
    const Path taken = spare.take().value();
    reused += read_file(taken).front();
    std::filesystem::remove(taken);
  }
  std::ranges::sort(reused);
  EXPECT_EQ(reused, std::string(1, '\0') + "234");
}

TEST_F(LogTest, ALongReadReturnsAPrefix) {
  append(20, 1000);
  const std::vector<Entry> entries = log_->read(Index{3}, Index{20}, 3000);
  ASSERT_FALSE(entries.empty());
  EXPECT_LT(entries.size(), 6);
  EXPECT_EQ(entries[0], entry_of(3, 1000));
}

TEST_F(LogTest, ALastRecordThatLostAnySectorIsRepaired) {
  append(3);
  for (const uint64_t lost : {0, 2000, 5500}) {
    write({.entries = {entry_of(4, 6000)}});
    File(segments().back(), O_RDWR)
        .write(place_of(4, segments().back(), 6000) + lost, std::string(500, '\0'));
    reopen();
    EXPECT_EQ(recovered_.entries.size(), 3);
  }
  append(2);
  reopen();
  EXPECT_EQ(log_->read(Index{4}, Index{9}), (std::vector{entry_of(4), entry_of(5)}));
}

TEST_F(LogTest, AFlippedByteAnywhereBeforeTheLastRecordIsDamage) {
  append(3, 10);
  log_.reset();
  const Path segment = segments().back();
  for (uint64_t offset = kBlockBytes; offset < place_of(2, segment, 10) + 10; ++offset) {
    flip_byte(segment, offset);
    EXPECT_THROW(reopen(), Damaged) << offset;
    flip_byte(segment, offset);
  }
  flip_byte(segment, 9);
  EXPECT_THROW(reopen(), Damaged);
}

TEST_F(LogTest, ABadLastRecordOfAnOlderSegmentIsDamage) {
  fill_segments(2);
  flip_byte(segments()[0], read_file(segments()[0]).rfind(entry_of(last_ - 1, 3000).payload.view()));
  EXPECT_THROW(reopen(), Damaged);
}

TEST_F(LogTest, AMissingMiddleSegmentIsDamage) {
  fill_segments(3);
  fs::remove(segments()[1]);
  EXPECT_THROW(reopen(), Damaged);
}

TEST_F(LogTest, AMissingFirstSegmentIsDamage) {
  fill_segments(3);
  fs::remove(segments()[0]);
  EXPECT_THROW(reopen(), Damaged);
}

TEST_F(LogTest, AReaderRacingWithTheReuseOfSegmentsGetsRightEntriesOrNone) {
  std::atomic<uint64_t> oldest = 1;
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      for (const Entry& entry : log_->read(Index{oldest}, Index{oldest + 20})) {
        EXPECT_EQ(entry, entry_of(entry.index.value, 3000));
      }
    }
  });
  for (int round = 0; round < 50; ++round) {
    append(20, 3000);
    write({.discard_through = entry_of(last_ - 1).id()});
    oldest = last_;
  }
}

TEST(LogDeathTest, DamageFoundWhileRunningIsNeverServed) {
  const DeathScratch scratch;
  consensus::Recovered recovered;
  const auto read_damage = [&] {
    Log::create(scratch / "log", {.entries = {entry_of(1)}});
    Log log(scratch / "log", {}, nullptr, recovered);
    flip_byte(files_ending(scratch / "log", ".log").at(0), kBlockBytes + 50);
    log.read(Index{1}, Index{1});
  };
  EXPECT_EXIT(read_damage(), testing::ExitedWithCode(kDiskFailureExitCode), "damaged");
  EXPECT_THROW(Log(scratch / "log", {}, nullptr, recovered), Damaged);
}

}  // namespace
}  // namespace larch::storage
