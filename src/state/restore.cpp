#include "state/restore.h"

#include "state/ledger.h"

namespace larch::state {
namespace {

bool outlives_sessions(Table table) {
  return table == Table::clock || table == Table::key_extents || table == Table::merges ||
         table == Table::lock_counters || table == Table::view_counter;
}

}  // namespace

void forget_sessions(Store& store, const Bookmark& bookmark) {
  const Options options;
  const Rows rows(store);
  Ledger ledger(options, rows);
  for (const auto& [key, value] : rows.all()) {
    if (!outlives_sessions(static_cast<Table>(key[0]))) ledger.erase_row(key);
  }
  Changes changes{.bookmark = bookmark};
  ledger.write_into(changes);
  store.write(changes);
}

}  // namespace larch::state
