#include "tree/transaction/forecast.h"

#include <gtest/gtest.h>

namespace larch {
namespace {

TEST(Forecast, TakesTheSameStepsFromAnyValueOfTheSameShape) {
  const Forecast add = Forecast::between({}, "VITALS^120.5^25^9", "VITALS^120.5^26^10").value();
  EXPECT_EQ(add.applied_to("VITALS^120.5^999^40"), "VITALS^120.5^1000^41");
  EXPECT_EQ(add.applied_to("VITALS^120.5"), std::nullopt);

  const Forecast dispense = Forecast::between({}, "007^5", "007^3").value();
  EXPECT_EQ(dispense.applied_to("007^2"), "007^0");
  EXPECT_EQ(dispense.applied_to("007^1"), std::nullopt);
}

TEST(Forecast, ThereIsNoneForAnyOtherChange) {
  for (const char* after : {"a1", "b2", "a1^1", "a5000", ""})
    EXPECT_FALSE(Forecast::between({}, "a1", after)) << after;
}

TEST(Forecast, NoStepOrNumberOverflows) {
  const std::string nines(40, '9');
  EXPECT_TRUE((Forecast{{}, {1, 1, 1}}.applied_to(nines)));
  EXPECT_FALSE((Forecast{{}, {INT64_MAX, 0, 0}}.applied_to(nines)));
  EXPECT_FALSE((Forecast{{}, {0, 0, INT64_MIN}}.applied_to(nines)));
}

}  // namespace
}  // namespace larch
