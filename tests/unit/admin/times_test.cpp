#include "admin/times.h"

#include <gmock/gmock.h>

#include <cstdlib>

namespace larch::admin {
namespace {

using testing::HasSubstr;

// The zone is a rule, so it needs no zone file.
class EasternTime : public testing::Test {
 protected:
  EasternTime() { setenv("TZ", "EST5EDT,M3.2.0,M11.1.0", 1); }
  ~EasternTime() override { unsetenv("TZ"); }

  static std::string read(const std::string& text) {
    try {
      return format_time(parse_time(text));
    } catch (const std::invalid_argument& refusal) {
      return refusal.what();
    }
  }
};

TEST_F(EasternTime, ALocalTimeFollowsTheRuleInTz) {
  EXPECT_EQ(read("2027-01-06 16:04"), "2027-01-06T21:04:00.000000Z");
  EXPECT_EQ(read("2027-07-06T16:04:05.25"), "2027-07-06T20:04:05.250000Z");
  EXPECT_EQ(read("2027-01-06 16:04+01:00"), "2027-01-06T15:04:00.000000Z");
}

TEST_F(EasternTime, ALocalTimeThatCameTwiceOrNeverIsRefused) {
  EXPECT_THAT(read("2027-11-07 01:30"),
              HasSubstr("give 2027-11-07T05:30:00.000000Z or 2027-11-07T06:30:00.000000Z"));
  EXPECT_THAT(read("2027-03-14 02:30"), HasSubstr("skipped"));
  EXPECT_EQ(read("2027-11-07 00:59:59"), "2027-11-07T04:59:59.000000Z");
  EXPECT_EQ(read("2027-11-07 02:00"), "2027-11-07T07:00:00.000000Z");
  EXPECT_EQ(read("2027-03-14 03:00"), "2027-03-14T07:00:00.000000Z");
  EXPECT_EQ(read("2027-11-07 01:30-05:00"), "2027-11-07T06:30:00.000000Z");
}

TEST_F(EasternTime, AWordIsNoTime) { EXPECT_THAT(read("infinite-future"), HasSubstr("is not a time")); }

}  // namespace
}  // namespace larch::admin
