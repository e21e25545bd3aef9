#include "state/locks/locks.h"

#include "state/entry.h"
#include "state/frozen/locks/lock_table.h"
#include "state/locks/lock_table.h"

namespace larch::state {

std::unique_ptr<Locks> Locks::load(const Options& options, Ledger& ledger, Shares& shares, const Rows& rows) {
  if (ledger.format() < kFormat6) return std::make_unique<old::LockTable>(options, ledger, rows);
  return std::make_unique<LockTable>(options, ledger, shares, LockRows::read(rows));
}

void Locks::raise_format(std::unique_ptr<Locks>& locks, const Options& options, Ledger& ledger,
                         Shares& shares, uint32_t to) {
  const uint32_t from = ledger.format();
  ledger.raise_format(to);
  auto* old = dynamic_cast<old::LockTable*>(locks.get());
  if (old == nullptr) return;
  if (from < kFormat5 && to >= kFormat5) old->begin_format_5();
  if (to < kFormat6) return;
  LockRows rows = old->hand_over();
  locks.reset();
  rows.write_the_rest(ledger);
  locks = std::make_unique<LockTable>(options, ledger, shares, std::move(rows));
}

Result Locks::timed_out() {
  return Result::failure(Status::lock_timeout, "another session holds or awaits the lock");
}

}  // namespace larch::state
