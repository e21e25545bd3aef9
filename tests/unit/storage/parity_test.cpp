#include "storage/scrub/parity.h"

#include <gtest/gtest.h>

#include <random>

#include "storage/files/direct.h"
#include "unit/storage/scratch.h"

namespace larch::storage {
namespace {

namespace fs = std::filesystem;

class ParityTest : public testing::Test {
 protected:
  void make(size_t size) {
    whole_.resize(size);
    std::generate(whole_.begin(), whole_.end(), std::ref(random_));
    File(table_, O_WRONLY | O_CREAT | O_TRUNC).write(0, whole_);
    Parity parity;
    for (std::string_view rest = whole_; !rest.empty();) {
      const std::string_view piece = rest.substr(0, random_() % 20'000);
      parity.add(piece);
      rest.remove_prefix(piece.size());
    }
    parity.write_beside(table_);
  }
  void scrub() const {
    scrub_table(table_, Checksum::of(std::string_view(whole_)), [](uint64_t /*bytes*/) {});
  }
  bool is_whole() const { return read_file(table_) == whole_; }

  const Scratch scratch_;
  const Path table_ = scratch_ / "000007.sst";
  std::mt19937_64 random_{1};
  std::string whole_;
};

TEST_F(ParityTest, MendsAnyOneBlockOfATableOfAnySize) {
  for (const size_t size : {1, 4095, 4096, 4097, 70'000, 1 << 20, (1 << 20) + 1}) {
    make(size);
    for (const size_t offset : {size_t{0}, size / 2, size - 1}) {
      flip_byte(table_, offset);
      EXPECT_EQ(has_bad_end(table_), offset + 2 * kBlockBytes >= round_up(size));
      mend_table(table_);
      ASSERT_TRUE(is_whole()) << size << " " << offset;
    }
  }
}

TEST_F(ParityTest, MendsScatteredBlocksAStretchAndAWrongLength) {
  make(4'000'000);
  for (size_t block = 3; block < 900; block += 47) flip_byte(table_, block * kBlockBytes);
  scrub();
  EXPECT_TRUE(is_whole());
  File(table_, O_WRONLY).write(100 * kBlockBytes, std::string(32 * kBlockBytes, '\0'));
  scrub();
  EXPECT_TRUE(is_whole());
  for (const size_t size : {3'950'000, 4'000'001}) {
    fs::resize_file(table_, size);
    scrub();
    EXPECT_TRUE(is_whole());
  }
}

TEST_F(ParityTest, WritesNothingUnlessTheWholeComesRight) {
  make(1 << 20);
  File(table_, O_WRONLY).write(0, std::string(500'000, '\0'));
  const std::string damaged = read_file(table_);
  EXPECT_THROW(scrub(), Damaged);
  EXPECT_TRUE(read_file(table_) == damaged);
}

TEST_F(ParityTest, AnotherTablesParityDoesNotFoolTheScrub) {
  make(1000);
  const std::string other = read_file(parity_path(table_));
  make(1000);
  replace_file(parity_path(table_), other);
  flip_byte(table_, 5);
  EXPECT_THROW(scrub(), Damaged);
}

TEST_F(ParityTest, DamagedParityMendsRightOrNotAtAllAndIsWrittenAgain) {
  make(300'000);
  const std::string sound = read_file(parity_path(table_));
  for (size_t offset = 0; offset < sound.size(); offset += offset < 400 ? 7 : 30'001) {
    flip_byte(parity_path(table_), offset);
    flip_byte(table_, 5000);
    try {
      mend_table(table_);
    } catch (const Damaged&) {
      flip_byte(table_, 5000);
    }
    ASSERT_TRUE(is_whole());
    scrub();
    ASSERT_TRUE(read_file(parity_path(table_)) == sound);
  }
}

}  // namespace
}  // namespace larch::storage
