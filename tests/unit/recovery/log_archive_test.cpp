#include "recovery/log/log_archive.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>

#include "recovery/log/secrets.h"
#include "unit/storage/scratch.h"

namespace larch::recovery {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

class LogArchive : public testing::Test {
 protected:
  // Two entries a frame, and two frames a file.
  void append(uint64_t first, uint64_t last) {
    LogWriter writer(folder_, /*segment_bytes=*/100);
    for (uint64_t index = first; index < last; index += 2) writer.append({entry(index), entry(index + 1)});
  }
  static DatedEntry entry(uint64_t index) {
    return {state::WallTime(index), {{index}, {1}, consensus::Payload(std::to_string(index))}};
  }
  uint64_t read_to_end(uint64_t first) {
    LogReader reader(folder_, {first});
    while (const auto dated = reader.next()) EXPECT_EQ(dated->entry, entry(first++).entry);
    return first - 1;
  }
  void expect_damage(uint64_t first, const std::string& words) {
    EXPECT_THAT([&] { read_to_end(first); }, ThrowsMessage<storage::Damaged>(HasSubstr(words)));
  }
  storage::Path file(uint64_t first) const { return folder_ / fmt::format("{:016}.log", first); }

  const storage::Scratch scratch_;
  const storage::Path folder_ = scratch_ / "log";
};

TEST_F(LogArchive, UnderAKeyAFrameWithASoundChecksumIsNotEnough) {
  append(1, 4);
  fs::rename(folder_, scratch_ / "plain");
  storage::encrypt_under(folder_, {storage::random_secret()});
  append(1, 8);
  EXPECT_EQ(read_to_end(1), 8);
  fs::copy(scratch_ / "plain" / file(1).filename(), file(1), fs::copy_options::overwrite_existing);
  expect_damage(1, "fails its authentication");
}

TEST_F(LogArchive, IsReadFromAnyEntry) {
  append(1, 12);
  for (uint64_t first = 1; first <= 13; ++first) EXPECT_EQ(read_to_end(first), 12);
}

TEST_F(LogArchive, AFileThatACrashLeftBeyondTheHeadDoesNotReplaceTheOneBefore) {
  append(1, 8);
  const std::string head = read_file(folder_ / "head");
  append(9, 10);
  replace_file(folder_ / "head", head);
  drop_log_before(folder_, {20});
  append(9, 12);
  EXPECT_EQ(read_to_end(5), 12);
}

TEST_F(LogArchive, ACopyIsAnotherArchiveToTheServers) {
  append(1, 4);
  const uint64_t id = read_log_head(folder_).archive;
  fs::copy(folder_, scratch_ / "copy");
  const uint64_t copys = LogWriter(scratch_ / "copy").head().archive;
  EXPECT_NE(copys, id);
  EXPECT_EQ(LogWriter(scratch_ / "copy").head().archive, copys);
  EXPECT_EQ(LogWriter(folder_ / ".").head().archive, id);
}

TEST_F(LogArchive, WhatACrashLeftBeyondTheHeadIsDropped) {
  append(1, 6);
  const std::string head = read_file(folder_ / "head");
  append(7, 12);
  replace_file(folder_ / "head", head);
  fs::resize_file(file(5), fs::file_size(file(5)) - 3);
  EXPECT_EQ(read_to_end(1), 6);
  append(7, 14);
  EXPECT_EQ(read_to_end(1), 14);
}

TEST_F(LogArchive, EveryFlippedByteAndEveryCutIsNamed) {
  append(1, 12);
  for (const uint64_t first : {1, 5, 9}) {
    const std::string intact = read_file(file(first));
    for (size_t offset = 0; offset < intact.size(); ++offset) {
      std::string flipped = intact;
      flipped[offset] = static_cast<char>(flipped[offset] ^ 1);
      for (const std::string& damaged : {flipped, intact.substr(0, offset)}) {
        std::ofstream(file(first)) << damaged;
        expect_damage(1, file(first).filename());
      }
    }
    std::ofstream(file(first)) << intact;
  }
}

TEST_F(LogArchive, AMissingFileIsNamedEvenIfItWasTheLast) {
  append(1, 12);
  fs::remove(file(9));
  expect_damage(1, "entries 9 to 12 are missing");
  EXPECT_THROW(append(13, 14), storage::Damaged);
  fs::remove(file(5));
  expect_damage(1, file(5).filename());
}

TEST_F(LogArchive, WithoutItsHeadItHasNoEnd) {
  append(1, 4);
  fs::remove(folder_ / "head");
  EXPECT_TRUE(LogReader(folder_, {4}).next());
  expect_damage(1, "head is missing");
}

TEST_F(LogArchive, AGapIsNeverCrossed) {
  append(1, 2);
  append(7, 8);
  expect_damage(1, "entries 3 to 6 are missing");
  EXPECT_EQ(read_to_end(7), 8);
  EXPECT_EQ(read_log_head(folder_).unbroken_from, Index{7});
}

TEST_F(LogArchive, DroppingKeepsTheFileThatHoldsTheEntry) {
  append(1, 12);
  drop_log_before(folder_, {8});
  EXPECT_FALSE(fs::exists(file(1)));
  EXPECT_EQ(read_to_end(5), 12);
  drop_log_before(folder_, {99});
  EXPECT_EQ(read_to_end(9), 12);
}

TEST(Secrets, NoKindOfInputKeepsOne) {
  const wire::Credentials session{{7}, 0x1234'5678'9abc'def0};
  state::Entry entry{.inputs = {{{}, wire::Open{.secret = session.secret}},
                                {{}, wire::Request{.session = session}},
                                {{}, wire::Ping{.sessions = {session, session}}},
                                {{}, wire::Cancel{session}},
                                {{}, state::Fenced{{.session = session}}}}};
  EXPECT_THAT(codec::encode(entry), HasSubstr(codec::encode(session.secret)));
  mask_secrets(entry);
  EXPECT_THAT(codec::encode(entry), testing::Not(HasSubstr(codec::encode(session.secret))));
  EXPECT_EQ(std::get<wire::Open>(entry.inputs[0].what).secret,
            std::get<wire::Request>(entry.inputs[1].what).session.secret);
}

}  // namespace
}  // namespace larch::recovery
