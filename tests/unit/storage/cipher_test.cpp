#include "storage/files/cipher.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

#include "storage/files/chunks.h"
#include "storage/files/encrypted_disk.h"
#include "storage/files/sealed.h"
#include "storage/rocks/rocks_store.h"
#include "unit/storage/scratch.h"

namespace larch::storage {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::Not;

constexpr uint64_t kStoredChunk = Chunks::kChunkBytes + Cipher::kAddedBytes;

class UnderAKey : public testing::Test {
 protected:
  UnderAKey() { encrypt_under(scratch_.path(), {random_secret()}); }

  // Two chunks and a half.
  std::string write_file(const Path& path, char filling = 'x', std::string_view label = {}) {
    File(path, O_WRONLY | O_CREAT, label).write(0, std::string(Chunks::kChunkBytes * 5 / 2, filling));
    return read_file(path);
  }
  void expect_refusal_of(const std::string& stored) {
    File::raw(path_, O_WRONLY | O_TRUNC).write(0, stored);
    const File file(path_, O_RDONLY);
    EXPECT_THROW(file.read(0, file.size()), Damaged);
  }

  const Scratch scratch_;
  const Path path_ = scratch_ / "file";
};

TEST_F(UnderAKey, AFileGivesBackAnyPartOfWhatWasAddedInAnySteps) {
  std::mt19937 random(1);
  std::string whole;
  for (const size_t step : {0, 1, 16383, 16384, 0, 5, 40000, 9147, 1}) {
    std::string bytes(step, '\0');
    std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
    const File file(path_, O_WRONLY | O_CREAT);
    file.write(whole.size(), bytes);
    whole += bytes;
    ASSERT_EQ(file.size(), whole.size());
    ASSERT_EQ(size_of_file(path_), whole.size());
    for (int reads = 0; reads < 50; ++reads) {
      const size_t offset = random() % (whole.size() + 9);
      const size_t size = random() % 50000;
      ASSERT_EQ(file.read(offset, size), whole.substr(std::min(offset, whole.size()), size));
    }
  }
}

TEST_F(UnderAKey, TheSameBytesAreNeverStoredAlike) {
  const std::string label(Chunks::kLabelBytes, 'a');
  const std::string stored = write_file(path_, 'x', label);
  EXPECT_THAT(stored, Not(HasSubstr("xxxxxxxx")));
  EXPECT_THAT(write_file(scratch_ / "other", 'x', label), Not(HasSubstr(stored.substr(100, 16))));
}

TEST_F(UnderAKey, AChangeOfAnyByteIsRefused) {
  const std::string stored = write_file(path_);
  for (size_t at = 0; at < stored.size(); at += at < 100 ? 1 : 97) {
    std::string changed = stored;
    changed[at] ^= 1;
    expect_refusal_of(changed);
  }
}

TEST_F(UnderAKey, ChunksThatAreCutMovedOrAnothersAreRefused) {
  const std::string stored = write_file(path_);
  const std::string label = stored.substr(0, Chunks::kLabelBytes);
  const auto chunk = [](const std::string& file, size_t number) {
    return file.substr(Chunks::kLabelBytes + number * kStoredChunk, kStoredChunk);
  };
  for (const size_t kept : {1, 28, 29, 5000})
    expect_refusal_of(label + chunk(stored, 0) + chunk(stored, 1).substr(0, kept));
  expect_refusal_of(stored + "more");
  expect_refusal_of(label + chunk(stored, 1) + chunk(stored, 0));
  expect_refusal_of(label + chunk(stored, 0) + chunk(write_file(scratch_ / "other"), 1));
}

TEST_F(UnderAKey, NothingIsWrittenButAtTheEnd) {
  const std::string stored = write_file(path_);
  EXPECT_THROW(File(path_, O_WRONLY).write(5, "y"), Damaged);
  EXPECT_EQ(read_file(path_), stored);
}

TEST_F(UnderAKey, ASealedFileOpensOnlyUnderItsNameAndKey) {
  write_sealed(path_, "a secret");
  EXPECT_THAT(read_file(path_), Not(HasSubstr("secret")));
  EXPECT_EQ(read_sealed(scratch_ / "./file"), "a secret");
  fs::copy(path_, scratch_ / "copy");
  EXPECT_THROW(read_sealed(scratch_ / "copy"), Damaged);
  encrypt_under(scratch_ / "", {random_secret()});
  EXPECT_THROW(read_sealed(path_), Damaged);
}

TEST_F(UnderAKey, AFolderWhoseNameOnlyBeginsAlikeIsNot) {
  EXPECT_TRUE(is_under_a_key(scratch_ / "deep/down"));
  EXPECT_FALSE(is_under_a_key(scratch_.path().string() + "2/file"));
  EXPECT_FALSE(is_under_a_key(scratch_ / "../file"));
}

TEST_F(UnderAKey, AStoreLeavesNoKeyOrValueInTheClear) {
  for (int round = 0; round < 3; ++round) {
    RocksStore store(scratch_ / "store", {.create = true});
    state::Changes changes;
    for (int node = 0; node < 5000; ++node)
      changes.nodes[fmt::format("patient {} {}", node, round)] = "diagnosis";
    store.write(changes);
    EXPECT_EQ(store.get("patient 4000 0"), "diagnosis");
  }
  ASSERT_FALSE(files_ending(scratch_.path(), ".sst").empty());
  for (const Path& file : fs::directory_iterator(scratch_ / "store")) {
    for (const char* word : {"patient", "diagnosis", "rocksdb"})
      EXPECT_THAT(read_file(file), Not(HasSubstr(word)));
  }
}

// Folders as /sys has them.
TEST(DmCrypt, EveryWayToADiskMustLeadThroughIt) {
  const Scratch sys;
  const auto device = [&](const std::string& name, const std::string& id, const std::vector<Path>& below) {
    fs::create_directories(sys / name / "slaves");
    if (!id.empty()) {
      fs::create_directory(sys / name / "dm");
      replace_file(sys / name / "dm/uuid", id + '\n');
    }
    for (const Path& each : below) fs::create_symlink(each, sys / name / "slaves" / each.filename());
    return sys / name;
  };
  const Path disk = device("sda", "", {});
  const Path luks = device("dm-0", "CRYPT-LUKS2-5c1f-larch", {disk});
  EXPECT_FALSE(passes_through_dm_crypt(disk));
  EXPECT_FALSE(passes_through_dm_crypt(sys / "none"));
  EXPECT_TRUE(passes_through_dm_crypt(luks));
  EXPECT_TRUE(passes_through_dm_crypt(device("dm-1", "LVM-8Hq2", {luks})));
  EXPECT_FALSE(passes_through_dm_crypt(device("dm-2", "LVM-8Hq3", {luks, disk})));
  EXPECT_FALSE(passes_through_dm_crypt(device("dm-3", "CRYPT-INTEGRITY-larch", {disk})));
  const Path part = device("md0", "", {luks}) / "md0p1";
  fs::create_directory(part);
  replace_file(part / "partition", "1\n");
  EXPECT_TRUE(passes_through_dm_crypt(part));
}

}  // namespace
}  // namespace larch::storage
