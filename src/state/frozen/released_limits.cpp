// These limits decide what a logged command does, and the log names them by its format alone. A release with
// other values would part from the one before it, and replay old archives wrongly. So to change a limit,
// leave it as it is here, add another, and choose between the two by the state's format.

#include "state/entry.h"
#include "state/options.h"
#include "state/transactions/blind_updates.h"
#include "tree/job_locks.h"
#include "wire/escrow.h"

namespace larch::state {
namespace {

constexpr Options kOptions;

static_assert(kOptions.max_sessions == 250'000);
static_assert(kOptions.max_ended_sessions == 250'000);
static_assert(kOptions.keep_expired == 1h);
static_assert(kOptions.keep_closed == 1min);
static_assert(kOptions.expiries_per_entry == 256);
static_assert(kOptions.expiries_per_millisecond == 64);
static_assert(kOptions.most_expiries_per_entry == 4096);
static_assert(kOptions.sessions_forgotten_at_once == 1024);
static_assert(kOptions.most_reprieves == 92);
static_assert(kOptions.max_locks == 2'000'000);
static_assert(kOptions.max_lock_name_bytes == 128 << 20);
static_assert(kOptions.max_lock_nodes == 6'000'000);
static_assert(kOptions.max_session_locks == 20'000);
static_assert(kMostJobLocks == 4);
static_assert(kOptions.max_names_in_long_waits == 16'384);
static_assert(kOptions.max_lock_count == kMaxLockCount);
static_assert(kOptions.max_abandoned_locks == 100'000);
static_assert(kOptions.marks_erased_at_once == 64);
static_assert(kOptions.lock_work_per_entry == 4096);
static_assert(kOptions.lock_work_per_millisecond == 512);
static_assert(kOptions.least_work_on_waits == 256);
static_assert(kOptions.max_names_passed == 1024);
static_assert(kOptions.freeing_per_entry == 1024);
static_assert(kOptions.freeing_per_millisecond == 128);
static_assert(kOptions.freeing_per_call == 64);
static_assert(kOptions.short_search == 48);
static_assert(kOptions.search_step_cost == 250ns);
static_assert(kOptions.search_burst == 20ms);
static_assert(kOptions.max_views_before_format_4 == 1024);
static_assert(kOptions.max_views == 8192);
static_assert(kOptions.max_session_views == 32);
static_assert(kOptions.max_view_age == 1h);
static_assert(kOptions.max_atomic_output == 16 << 20);
static_assert(kOptions.max_staged_bytes == 512 << 20);
static_assert(kOptions.max_read_by_deposit == 64 << 10);
static_assert(kOptions.entry_output_for_writes == 32 << 20);
static_assert(kOptions.entry_output_for_views == 1 << 20);
static_assert(kOptions.max_large_merges == 64);
static_assert(kOptions.max_merges_of_one_source == 8);
static_assert(kOptions.max_running_kills == 256);
static_assert(kOptions.commit_step.nodes == 1024 && kOptions.commit_step.bytes == 1 << 20);
static_assert(kMaxBytesOfSums == 15 << 20);
static_assert(kOptions.max_purges == 4);
static_assert(kOptions.most_kills_passed == 4096);
static_assert(kOptions.most_nodes_outdated == 64);
static_assert(kOptions.copy_cost == 4us);
static_assert(kOptions.copy_burst == 32ms);
static_assert(kOptions.rationed_share == 32);
static_assert(kOptions.small_merge.nodes == 1024 && kOptions.small_merge.bytes == 1 << 20);
static_assert(kOptions.merge_step.nodes == 512 && kOptions.merge_step.bytes == 512 << 10);

static_assert(kMaxNameLength == 31);
static_assert(kMaxSubscripts == 31);
static_assert(kMaxKeyBytes == 1019);
static_assert(kMaxValueBytes == 1 << 20);
static_assert(kMaxAtomicSteps == 4096);
static_assert(kMaxAtomicBytes == 2 << 20);
static_assert(kMaxProofReads == 2048);
static_assert(kMaxShortProofBytes == 24 << 10);
static_assert(kMaxProofBytes == 256 << 10);
static_assert(kMaxProvenBytes == 256 << 10);
static_assert(kSessionLease == 10s);
static_assert(kLeaseFromNewLeader == 5s);
static_assert(kMaxLockNames == 1024);
static_assert(kMaxLockCount == 65'535);
static_assert(kMaxCommitUpdates == 1 << 18);
static_assert(kMaxCommitBytes == 80 << 20);
static_assert(kMaxCoverSpans == 1024);
static_assert(wire::kMaxEscrowedBytes == 16 << 10);
static_assert(wire::kMaxEscrowedCommitBytes == 64 << 10);
static_assert(wire::kMaxEscrowedSteps == 256);
static_assert(wire::kMaxEscrowedDepth == 32);
static_assert(wire::kRequestWindow == 64);
static_assert(wire::kMaxOwnerText == 255);
static_assert(wire::kMaxLabelBytes == 64);
static_assert(kMaxTick == 250ms);
static_assert(kFencesSkippedEachTerm == 1 << 24);

}  // namespace
}  // namespace larch::state
