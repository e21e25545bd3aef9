#include <gtest/gtest.h>

#include "gtm/library/host.h"
#include "gtm/library/runs/ledger.h"

namespace larch::gtm {
namespace {

Duration work_so_far{};

// A retry that keeps others waiting until it falls due.
void take_turn(Ledger& ledger, Duration work, Duration trip) {
  ledger.before_checkpoint();
  ledger.begin_try();
  work_so_far += work;
  ledger.on_commit(trip);
  ledger.on_claim();
  ledger.begin_try();
  ledger.on_call();
  ledger.on_spared_wait();
  work_so_far += work;
  ledger.on_commit(trip);
  ledger.on_applied(/*held_up_others=*/true, /*fell_due=*/true);
}

TEST(RunLedger, ASlowSignOnPausesNothing) {
  Ledger ledger;
  for (int turn = 0; turn < 3; ++turn) take_turn(ledger, 2ms, 500ms);
  EXPECT_FALSE(ledger.awaits_call({}));
}

TEST(RunLedger, AJobPausesAtItsSecondLongTurn) {
  Ledger ledger;
  take_turn(ledger, 50ms, 2ms);
  EXPECT_FALSE(ledger.awaits_call({}));
  take_turn(ledger, 50ms, 2ms);
  EXPECT_TRUE(ledger.awaits_call({}));
}

}  // namespace

Duration processor_time() { return work_so_far; }

}  // namespace larch::gtm
