#include "server/transactions/busy_counters.h"

#include <gtest/gtest.h>

namespace larch::server {
namespace {

class BusyCountersTest : public testing::Test {
 protected:
  void claim(const Key& counter, int times, bool has_rivals) {
    for (; times > 0; --times) busy.on_claimed(now, counter.bytes, has_rivals);
  }
  wire::BusyCounters refusal_at(const Key& counter) {
    wire::BusyCounters list = busy.list(now, {});
    busy.on_refused(now, counter, list);
    return list;
  }

  const Key header = Key::of("FILE", 0);
  const wire::BusyCounters only_header{wire::hash_of_counter(header.bytes)};
  Instant now{1h};
  BusyCounters busy;
};

TEST_F(BusyCountersTest, ACounterIsBusyOnlyWhileMostOfItsClaimsMeetOthers) {
  claim(header, 1, true);
  EXPECT_TRUE(busy.list(now, {}).empty());
  claim(header, 1000, true);
  EXPECT_EQ(busy.list(now, {}), only_header);
  claim(header, 8, false);
  EXPECT_TRUE(busy.list(now, {}).empty());
  claim(header, 8, true);
  EXPECT_TRUE(busy.list(now + 1s, {}).empty());
}

TEST_F(BusyCountersTest, ChanceMeetingsElsewhereDontPushItOut) {
  claim(header, 8, true);
  for (int64_t patient = 1; patient <= 100; ++patient) claim(Key::of("PAT", patient, 0), 1, true);
  EXPECT_EQ(busy.list(now, {}), only_header);
}

TEST_F(BusyCountersTest, AnAgentHearsOnlyOfThoseThatItMayWrite) {
  claim(header, 8, true);
  EXPECT_EQ(busy.list(now, Rights::parse("write ^FILE")), only_header);
  EXPECT_TRUE(busy.list(now, Rights::parse("write ^OTHER")).empty());
}

TEST_F(BusyCountersTest, OnlyALoneLoserIsLeftToTryAgainWithoutAClaim) {
  EXPECT_TRUE(refusal_at(header).empty());
  EXPECT_EQ(refusal_at(header), only_header);
  now += 10ms;
  EXPECT_TRUE(refusal_at(header).empty());
  claim(header, 1, false);
  now += 100ms;
  EXPECT_EQ(refusal_at(header), only_header);
}

TEST_F(BusyCountersTest, AFullListMakesRoomForTheCulprit) {
  for (int64_t file = 1; file <= 40; ++file) claim(Key::of("FILES", file, 0), 8, true);
  refusal_at(header);
  const wire::BusyCounters list = refusal_at(header);
  ASSERT_EQ(list.size(), wire::kMostBusyCounters);
  EXPECT_EQ(list.back(), only_header.front());
}

}  // namespace
}  // namespace larch::server
