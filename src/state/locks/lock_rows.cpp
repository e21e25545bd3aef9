#include "state/locks/lock_rows.h"

namespace larch::state {
namespace {

template <class RowKey, class Value>
void read_table(const Rows& rows, Table table, std::vector<std::pair<RowKey, Value>>& all) {
  rows.for_each<RowKey, Value>(
      table, [&](RowKey key, Value value) { all.emplace_back(std::move(key), std::move(value)); });
}

}  // namespace

LockRows LockRows::read(const Rows& rows) {
  LockRows all{.counters = rows.only<LockCounters>(Table::lock_counters),
               .last_sequence = rows.only<Sequence>(Table::mark_counter)};
  read_table(rows, Table::holds, all.holds);
  read_table(rows, Table::ended_holders, all.endings);
  read_table(rows, Table::marks, all.marks);
  read_table(rows, Table::berths, all.berths);
  rows.for_each<SessionId, WaitRow>(
      Table::waits, [&](SessionId /*session*/, WaitRow wait) { all.waits.push_back(std::move(wait)); });
  return all;
}

void LockRows::write_the_rest(Ledger& ledger) const {
  for (const auto& [key, hold] : holds) ledger.insert(Table::holds, key, hold);
  for (const WaitRow& wait : waits) ledger.insert(Table::waits, wait.id.session, wait);
  ledger.put(Table::mark_counter, OnlyRow{}, last_sequence);
}

}  // namespace larch::state
