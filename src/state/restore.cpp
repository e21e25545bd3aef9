#include "state/restore.h"

#include "state/tables.h"

namespace larch::state {
namespace {

bool outlives_sessions(Table table) {
  return table == Table::clock || table == Table::key_extents || table == Table::merges ||
         table == Table::merge_detours || table == Table::running_kills || table == Table::lock_counters ||
         table == Table::view_counter || table == Table::marks || table == Table::mark_counter ||
         table == Table::acts || table == Table::rights || table == Table::purges ||
         table == Table::staged_updates;
}

void let_sessions_expire(Store& store, const Bookmark& bookmark) {
  Machine machine(store, {.most_reprieves = 0});
  do {
    machine.apply({.elapsed = std::chrono::floor<ClusterTime>(kMaxTick)}, bookmark);
  } while (machine.commit().next_timeout);
}

}  // namespace

void begin_anew(Store& store, const Bookmark& bookmark, uint64_t origin) {
  let_sessions_expire(store, bookmark);
  const Rows rows(store);
  Tables tables(store, {}, rows);
  for (const auto& [key, value] : rows.all()) {
    if (!outlives_sessions(static_cast<Table>(key[0]))) tables.ledger.erase_row(key);
  }
  for (const auto& [name, text] : *tables.notebook.standing()->rights) {
    if (text.empty()) {
      tables.ledger.erase(Table::rights, name);
    } else if (!text.starts_with(kAtMost) && text != "watch") {  // No operator has less than that.
      tables.ledger.put(Table::rights, name, std::string(kAtMost) + text);
    }
  }
  tables.sessions.begin_anew();
  tables.ledger.put(Table::origin, OnlyRow{}, origin);
  tables.locks->save();
  Changes changes{.bookmark = bookmark};
  tables.ledger.write_into(changes);
  store.write(changes);
}

}  // namespace larch::state
