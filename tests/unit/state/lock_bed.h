#pragma once

#include "driver.h"
#include "state/locks/lock_table.h"

namespace larch::state {

// A lock table by itself, over a store from which it can restart.
class LockBed {
 public:
  explicit LockBed(const Options& chosen = {}) : options(chosen) { restart(); }

  LockTable* operator->() { return &*table_; }
  void save() {
    table_->save();
    Changes changes;
    ledger_->write_into(changes);
    store.write(changes);
  }
  void restart() {
    if (ledger_) save();
    const Rows rows(store);
    table_.reset();
    ledger_.emplace(options, rows).raise_format(kNewestFormat);
    table_.emplace(options, *ledger_, shares_.emplace(*ledger_), LockRows::read(rows));
  }
  std::optional<Result> lock(SessionId session, const Lock& request) {
    return table_->lock(session, request, now, Limits::usual);
  }
  void begin_entry(ClusterTime elapsed) {
    now += elapsed;
    table_->begin_entry(elapsed);
    table_->remove_freed_holds(elapsed);
  }
  std::vector<Grant> take_grants() {
    std::vector<Grant> grants;
    while (std::optional<Grant> grant = table_->next_grant(now)) grants.push_back(*std::move(grant));
    return grants;
  }
  void follow(const Ruling& ruling) {
    if (table_->follow(ruling)) table_->drop_wait(ruling.wait.session);
  }

  Options options;
  MemoryStore store;
  ClusterTime now{};

 private:
  std::optional<Ledger> ledger_;
  std::optional<Shares> shares_;
  std::optional<LockTable> table_;
};

}  // namespace larch::state
