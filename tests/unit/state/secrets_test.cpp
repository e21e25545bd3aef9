#include "state/ledger.h"
#include "unit/state/driver.h"

namespace larch::state {
namespace {

constexpr uint64_t kSecret = 0xfedc'ba98'7654'3210;

Client open_with_secret(Driver& driver, uint64_t nonce) {
  return {{driver.ask<wire::Opened>(wire::Open{{}, nonce, kSecret, {}}).session, kSecret}};
}

bool is_stored(Driver& driver) {
  const Rows rows(driver.memory());
  return std::ranges::any_of(rows.all(), [](const Rows::Row& row) {
    return row.second.find(codec::encode(kSecret)) != std::string::npos;
  });
}

TEST(Secrets, AreNotStoredAndTheirDigestsOpenNothing) {
  Driver driver;
  driver.apply({{kAttachment, RaiseFormat{kFormat5}}});
  Client client = open_with_secret(driver, 1);
  EXPECT_FALSE(is_stored(driver));
  driver.restart();
  Client reader{{client.id(), digest_of(kSecret)}};
  EXPECT_EQ(driver.status(reader, UnlockAll{}), Status::unknown_session);
  EXPECT_EQ(driver.status(client, UnlockAll{}), Status::ok);
  EXPECT_EQ(open_with_secret(driver, 1).id(), client.id());
}

TEST(Secrets, OfAnEarlierFormatStillOpenAndGoWithTheirSessions) {
  Driver driver;
  driver.apply({{kAttachment, RaiseFormat{kFormat4}}});
  Client client = open_with_secret(driver, 1);
  ASSERT_TRUE(is_stored(driver));
  driver.apply({{kAttachment, RaiseFormat{kFormat5}}});
  driver.restart();
  EXPECT_EQ(open_with_secret(driver, 1).id(), client.id());
  EXPECT_EQ(driver.status(client, CloseSession{}), Status::ok);
  for (Duration passed{}; passed <= Options{}.keep_closed; passed += kMaxTick) driver.apply({}, kMaxTick);
  EXPECT_FALSE(is_stored(driver));
}

}  // namespace
}  // namespace larch::state
