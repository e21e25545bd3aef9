#include "base/planted.h"

#ifdef LARCH_PLANTED_BUGS

#include <array>
#include <cstdlib>
#include <string_view>

namespace larch {

bool planted(Bug bug) {
  static constexpr auto kNames = std::to_array<std::string_view>({
      "none",
      "ack_before_sync",
      "forget_replies",
      "read_when_deposed",
      "vote_from_old_disk",
      "expire_early",
      "lose_recall",
      "stale_cache_lease",
      "trust_follower",
      "time_out_heir",
      "pass_heir",
      "put_off_heir",
      "keep_deadlock",
      "trust_stale_ruling",
      "clear_unheard_warning",
      "reuse_fence",
      "forget_deposits",
      "recover_at_once",
      "read_past_receipt",
      "receipt_before_sync",
      "keep_conflicts",
      "preview_past_write",
      "preview_past_lock",
      "fence_too_low",
      "replay_waiting_lock",
      "answer_out_of_turn",
      "lose_lapsed_recall",
      "lease_what_is_written",
      "use_ended_lease",
      "refill_past_writes",
      "bring_past_writes",
      "keep_returned_range",
      "skip_barrier",
      "outlive_failed_batch",
      "orphan_covered_lock",
      "count_old_process",
      "follow_other_history",
      "hide_partial_catch_up",
      "catch_up_unflushed",
      "serve_uncommitted_log",
      "commit_at_one_site",
      "keep_at_one_site",
      "arbiter_drops_early",
      "vouch_with_too_few",
      "vouch_while_votes_change",
      "unguarded_output",
      "rewind_allows_any_growth",
      "rewind_beneath_call_out",
      "rewind_hides_clock",
      "rewind_inside_libc",
      "rewind_keeps_alarm",
      "rewind_keeps_random",
      "rewind_leaks_file",
      "rewind_loses_signal",
      "rewind_misses_code",
      "rewind_passes_fault",
      "rewind_passes_last_quit",
      "rewind_passes_output",
      "rewind_passes_plugin",
      "rewind_shares_stores",
      "rewind_shares_with_child",
      "restamp_recalled",
      "stamp_answer_late",
      "judge_before_recalls",
      "trust_other_term",
      "forget_window",
      "ignore_removals",
      "trust_guesses",
      "replay_unproven",
      "refuse_replay",
      "keeper_ignores_reads",
      "commit_past_holder",
      "write_past_claim",
      "relock_past_waiter",
      "unlock_though_refused",
      "swallow_warning",
      "clock_ignores_locks",
      "clock_ignores_guesses",
      "clock_ignores_unlock_all",
      "clock_ignores_overlap",
      "lock_past_claim",
  });
  static const char* const chosen = std::getenv("LARCH_PLANT");
  return chosen != nullptr && kNames.at(static_cast<size_t>(bug)) == chosen;
}

}  // namespace larch

#endif
