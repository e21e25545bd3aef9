#include "state/ledger.h"

#include "driver.h"

namespace larch::state {
namespace {

size_t own_records_in(Reader& store) {
  size_t count = 0;
  const auto cursor = store.cursor({std::string(1, '\0'), "\1"});
  for (bool found = cursor->seek(""); found; found = cursor->next()) ++count;
  return count;
}

TEST(Ledger, ARestartAtAnyPointOfAFoldFindsTheSameRowsAndNoLitter) {
  const Options options = shrunken();
  Dice dice(1);
  MemoryStore store;
  std::optional<Ledger> ledger(std::in_place, options, Rows(store));
  std::map<uint64_t, uint64_t> model;
  for (uint64_t commit = 0; commit < 5000; ++commit) {
    while (!dice.one_in(4)) {
      const uint64_t key = dice.below(20);
      if (!model.insert_or_assign(key, commit).second && dice.one_in(2)) {
        ledger->put(Table::holds, key, commit);
        continue;
      }
      ledger->erase(Table::holds, key);
      ledger->insert(Table::holds, key, commit);
      if (dice.one_in(2) && model.erase(key) == 1) ledger->erase(Table::holds, key);
    }
    Changes changes;
    ledger->write_into(changes);
    store.write(changes);

    const Rows rows(store);
    std::map<uint64_t, uint64_t> found;
    rows.for_each<uint64_t, uint64_t>(Table::holds,
                                      [&](uint64_t key, uint64_t value) { found[key] = value; });
    ASSERT_EQ(found, model) << "commit " << commit;
    ASSERT_LT(own_records_in(store), 100U);
    if (dice.one_in(100)) ledger.emplace(options, rows);
  }
}

TEST(Ledger, FoldsKeepUpWithAFloodOfNewRows) {
  constexpr uint64_t kRows = 500'000;
  const Options options;
  MemoryStore store;
  Ledger ledger(options, Rows(store));
  for (uint64_t row = 1; row <= kRows; ++row) {
    ledger.insert(Table::holds, row, row);
    if (row % 1000 != 0) continue;
    Changes changes;
    ledger.write_into(changes);
    ASSERT_LT(changes.nodes.size(), 3000U);
    store.write(changes);
  }
  EXPECT_GT(own_records_in(store), kRows - 200'000);
  EXPECT_EQ(Rows(store).all().size(), kRows);
}

TEST(Ledger, ACommitOfManyRenewalsWritesOneRecord) {
  Driver driver;
  std::vector<Client> clients;
  while (clients.size() < 100) clients.push_back(driver.open());
  const size_t before = own_records_in(driver.memory());
  driver.pass(kMaxTick, clients);
  EXPECT_EQ(own_records_in(driver.memory()), before + 1);
}

TEST(Ledger, AnotherFormatOrAMissingRecordIsRefused) {
  using namespace std::string_literals;
  const auto start_after_writing = [](const std::string& key, const std::optional<std::string>& value) {
    Driver driver;
    driver.pass(1s);
    driver.memory().write({.nodes = {{key, value}}});
    driver.restart();
  };
  EXPECT_NO_THROW(start_after_writing("\0v"s, "1"));
  EXPECT_THROW(start_after_writing("\0v"s, std::to_string(kNewestFormat + 1)), std::runtime_error);
  EXPECT_THROW(start_after_writing("\0j0000000000000001"s, std::nullopt), std::runtime_error);
}

}  // namespace
}  // namespace larch::state
