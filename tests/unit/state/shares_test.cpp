#include "unit/state/driver.h"

// Each shared table, with greedy agents and a modest one.
namespace larch::state {
namespace {

constexpr wire::CertificateHash kModest = 100;
constexpr size_t kRoom = 48;

struct Greed {
  const char* table;
  Options options;
  std::function<Command(int64_t)> command;  // Takes a little more. None if a session is enough.
};

Command lock_numbered(int64_t number) { return exclusive(Key::of("TMP", 1000 + number)); }
Command wait_in_long_list(int64_t number) {
  Lock lock = exclusive(Key::of("HELD"));
  for (int64_t name = 0; name < 16; ++name) lock.names.push_back(Key::of("TMP", number, name));
  return lock;
}

class SharedTable : public testing::TestWithParam<Greed> {
 protected:
  void begin(uint32_t format) {
    driver.apply({{kAttachment, RaiseFormat{format}}});
    holder = driver.open(kModest + 1);
    driver.call(holder, exclusive(Key::of("HELD")));
  }
  bool takes_more(wire::CertificateHash certificate) {
    Client client = driver.open(certificate);
    if (!client.id()) return false;
    clients.push_back(client);
    if (!GetParam().command) return true;
    const auto result = driver.send(clients.back(), GetParam().command(++calls));
    return !result || result->ok();
  }
  size_t hoard(wire::CertificateHash certificate) {
    size_t taken = 0;
    while (taken < 10 * kRoom && takes_more(certificate)) ++taken;
    return taken;
  }

  Driver driver{GetParam().options};
  Client holder;
  std::vector<Client> clients;
  int64_t calls = 0;
};

INSTANTIATE_TEST_SUITE_P(
    Each, SharedTable,
    testing::Values(Greed{"sessions", {.max_sessions = kRoom}},
                    Greed{"locks", {.max_locks = kRoom}, lock_numbered},
                    Greed{"bytes_of_locks", {.max_lock_name_bytes = 12 * kRoom}, lock_numbered},
                    Greed{"ancestors", {.max_lock_nodes = 2 * kRoom}, lock_numbered},
                    Greed{"long_waits", {.max_names_in_long_waits = kRoom}, wait_in_long_list},
                    Greed{"views", {.max_views = kRoom}, [](int64_t) { return OpenView{}; }}),
    [](const auto& each) { return each.param.table; });

TEST_P(SharedTable, GreedyAgentsLeaveRoomForAModestOne) {
  begin(kFormat9);
  EXPECT_NEAR(hoard(1), kRoom, kRoom / 2.0);
  EXPECT_LE(hoard(2), 2 * kRoom / 3);
  driver.restart();
  EXPECT_EQ(hoard(1) + hoard(2), 0U);
  EXPECT_TRUE(takes_more(kModest));
}

TEST_P(SharedTable, WhatIsGivenBackCountsNoLonger) {
  begin(kFormat9);
  const size_t at_first = hoard(1);
  driver.pass(2 * kSessionLease, {holder});
  hoard(2);
  EXPECT_TRUE(takes_more(1));
  driver.pass(2 * kSessionLease, {holder});
  EXPECT_NEAR(hoard(1), at_first, 1);
}

TEST_P(SharedTable, AnOlderSessionIsChargedToTheCertificateThatRenewsIt) {
  begin(kFormat8);
  hoard(0);
  driver.apply({{kAttachment, RaiseFormat{kFormat9}}});
  wire::Ping ping{.certificate = {1}};
  for (const Client& client : clients) ping.sessions.push_back(client.credentials);
  driver.apply({{kAttachment, ping}});
  for (int start = 0; start < 2; ++start, driver.restart()) {
    EXPECT_FALSE(takes_more(1));
    EXPECT_TRUE(takes_more(0));
  }
}

TEST_P(SharedTable, OldEntriesFindNoReserve) {
  begin(kFormat8);
  hoard(1);
  EXPECT_FALSE(takes_more(kModest));
}

}  // namespace
}  // namespace larch::state
