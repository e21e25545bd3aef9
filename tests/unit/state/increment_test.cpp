#include "unit/state/driver.h"

namespace larch::state {
namespace {

TEST(Increments, AnOldLogReplaysToItsOldAnswersAndFormat4DropsFractions) {
  Driver driver;
  Client client = driver.open();
  const Increment third{Key::of("S"), "3.33333333333333333"};
  driver.call(client, Set{third.key, "100"});
  driver.apply({{kAttachment, RaiseFormat{kFormatWithEscrow}}});
  EXPECT_EQ(driver.status(client, third), Status::limit);
  EXPECT_EQ(driver.status(client, Atomic{{}, {third}}), Status::limit);

  driver.apply({{kAttachment, RaiseFormat{kFormat4}}});
  EXPECT_EQ(driver.call(client, third).value, "103.333333333333333");
  EXPECT_EQ((*driver.call(client, Atomic{{}, {third}}).nodes.begin()).value, "106.666666666666666");
}

}  // namespace
}  // namespace larch::state
