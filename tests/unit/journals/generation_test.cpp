#include "journals/generation.h"

#include <gmock/gmock.h>

#include "storage/files/crc32c.h"
#include "unit/storage/scratch.h"

namespace larch::journals {
namespace {

constexpr uint32_t kFirstRecord = 64 << 10;
constexpr uint32_t kRecordBytes = 56;
constexpr uint8_t kBlockImage = 10;
constexpr uint8_t kEnd = 12;
constexpr uint8_t kCommit = 17;

std::string word(uint32_t value) { return {reinterpret_cast<const char*>(&value), sizeof value}; }

// An open journal, whose records are all of one size.
class GrowingJournal : public testing::TestWithParam<uint8_t> {
 protected:
  GrowingJournal() {
    file_.write(0, "GDSJNL28\1");
    file_.write(252, word(1));
  }

  // Its transaction is numbered as its place.
  void write(uint32_t place, uint8_t type, bool is_sound = true) const {
    const uint32_t offset = kFirstRecord + place * kRecordBytes;
    std::string record = word(kRecordBytes << 8 | type) + word(0) + word(0) + word(~0U) + word(place);
    record.resize(kRecordBytes - 4);
    record += word(0xebU << 24 | kRecordBytes);
    if (is_sound) record.replace(12, 4, word(~storage::crc32c(record + word(offset) + word(0))));
    file_.write(offset, record);
  }
  std::string path() const { return file_.path(); }

 private:
  storage::Scratch scratch_;
  storage::File file_{scratch_ / "site.mjl", O_RDWR | O_CREAT};
};

TEST_P(GrowingJournal, RecordsThatReplaceOldPaddingAreNotSkipped) {
  write(0, kCommit);
  write(1, kBlockImage, /*is_sound=*/false);
  write(2, GetParam(), /*is_sound=*/false);
  Generation generation(path());
  ASSERT_EQ(generation.next().value().number, 0);

  for (const uint32_t place : {1, 2, 3, 5}) write(place, kCommit);
  write(4, kBlockImage);
  std::vector<uint64_t> numbers;
  while (const std::optional<Record> record = generation.next()) numbers.push_back(record->number);
  EXPECT_THAT(numbers, testing::ElementsAre(1, 2, 3, 5));
}

INSTANTIATE_TEST_SUITE_P(Padding, GrowingJournal, testing::Values(kBlockImage, kEnd, kCommit));

}  // namespace
}  // namespace larch::journals
