// What one release writes, the releases on either side of it can read.
#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/parts.h"

namespace larch::codec {
namespace {

struct Released {
  uint32_t number = 0;
  std::string text;
  LARCH_FIELDS(number, text)
};
struct Prepared : Released {
  LARCH_ADDED_FIELDS()
};
struct Next : Released {
  std::string site;
  LARCH_ADDED_FIELDS(site)
};
struct AfterNext : Released {
  std::string site;
  std::vector<uint32_t> rights;
  LARCH_ADDED_FIELDS(site, rights)
};

const Released kFirst{128, "first"};  // Its first byte is also the mark's.

TEST(AddedFields, ChangeNoByteWhileTheyAreUnset) {
  EXPECT_EQ(encode(Prepared{kFirst}), encode(kFirst));
  EXPECT_EQ(encode(AfterNext{kFirst}), encode(kFirst));
  EXPECT_EQ(encode(AfterNext{kFirst, "east"}), encode(Next{kFirst, "east"}));
  EXPECT_EQ(decode<AfterNext>(encode(kFirst)).number, 128);
}

TEST(AddedFields, AreSkippedByAnEarlierReleaseAndDefaultInALaterOne) {
  const std::vector<AfterNext> written = {{kFirst, std::string(300, 's'), {1, 2}}, {{7, "second"}, "", {3}}};
  const std::string bytes = encode(written);
  EXPECT_EQ(size_of(written), bytes.size());
  EXPECT_EQ(encode(decode<std::vector<AfterNext>>(bytes)), bytes);
  EXPECT_EQ(encode(decode<std::vector<Prepared>>(bytes)),
            encode(std::vector<Released>{kFirst, {7, "second"}}));
  const auto between = decode<std::vector<Next>>(bytes);
  EXPECT_EQ(between.at(0).site, written[0].site);
  EXPECT_EQ(between.at(1).text, "second");
  EXPECT_TRUE(decode<AfterNext>(encode(between[0])).rights.empty());
}

TEST(AddedFields, CutShortAreMalformed) {
  const std::string bytes = encode(AfterNext{kFirst, "east", {1}});
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_THROW(decode<AfterNext>(bytes.substr(0, size)), Malformed) << size;
}

TEST(AddedFields, AreAmongARecordsParts) {
  const AfterNext record{kFirst, "east", {1, 2}};
  uint32_t sum = 0;
  for_each_part<uint32_t>(record, [&](uint32_t number) { sum += number; });
  EXPECT_EQ(sum, 131);
}

}  // namespace
}  // namespace larch::codec
