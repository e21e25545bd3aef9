#include "state/restore.h"

#include "state/tables.h"

namespace larch::state {
namespace {

constexpr uint64_t kFencesSkippedWithoutAClock = uint64_t{1} << 40;
// The old cluster went on giving out session ids after the point, as it did fences, and programs may still
// have them. So they leap with the fences, by about a million for each second.
constexpr uint64_t kFencesPerSessionId = 64;

bool outlives_sessions(Table table) {
  return table == Table::clock || table == Table::key_extents || table == Table::merges ||
         table == Table::merge_detours || table == Table::running_kills || table == Table::lock_counters ||
         table == Table::view_counter || table == Table::abandoned_locks || table == Table::acts;
}

void let_sessions_expire(Store& store, const Bookmark& bookmark) {
  Machine machine(store);
  do {
    machine.apply({.elapsed = std::chrono::floor<ClusterTime>(kMaxTick)}, bookmark);
  } while (machine.commit().next_timeout);
}

}  // namespace

void begin_anew(Store& store, const Bookmark& bookmark, const Beginning& beginning) {
  let_sessions_expire(store, bookmark);
  const Rows rows(store);
  Tables tables(store, {}, rows);
  for (const auto& [key, value] : rows.all()) {
    if (!outlives_sessions(static_cast<Table>(key[0]))) tables.ledger.erase_row(key);
  }
  const Fence last = tables.locks.last_fence();
  tables.locks.use_fences_through(beginning.least_fence > last ? beginning.least_fence
                                                               : last + kFencesSkippedWithoutAClock);
  tables.sessions.begin_anew(SessionId{tables.locks.last_fence().value / kFencesPerSessionId});
  tables.ledger.put(Table::origin, OnlyRow{}, beginning.origin);
  Changes changes{.bookmark = bookmark};
  tables.ledger.write_into(changes);
  store.write(changes);
}

}  // namespace larch::state
