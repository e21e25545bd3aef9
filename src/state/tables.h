#pragma once

#include "state/data/tree_writer.h"
#include "state/ledger.h"
#include "state/locks/locks.h"
#include "state/merges/merges.h"
#include "state/notebook.h"
#include "state/sessions/session_table.h"
#include "state/transactions/staged_parts.h"
#include "state/views/views.h"

namespace larch::state {

// Everything that is replicated, as the applying thread has it.
struct Tables {
  Tables(Store& backing, const Options& chosen, const Rows& rows)
      : store(backing),
        options(chosen),
        ledger(options, rows),
        now(rows.only<ClusterTime>(Table::clock)),
        sessions(options, ledger, shares, rows),
        locks(Locks::load(options, ledger, shares, rows)),
        tree(store, options, ledger, rows),
        merges(options, ledger, rows, tree),
        views(options, ledger, shares, rows, tree.recorder().position()),
        parts(options, ledger, rows, tree.pending(), merges),
        notebook(ledger, rows) {}

  Store& store;
  const Options options;
  Ledger ledger;
  ClusterTime now;
  Shares shares{ledger};
  SessionTable sessions;
  std::unique_ptr<Locks> locks;
  TreeWriter tree;
  Merges merges;
  Views views;
  StagedParts parts;
  Notebook notebook;
};

}  // namespace larch::state
