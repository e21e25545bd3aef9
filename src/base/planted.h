#pragma once

namespace larch {

// Bugs that the simulator and the fault rig must catch. They exist only in builds with LARCH_PLANTED_BUGS,
// where the environment variable LARCH_PLANT names one.
enum class Bug {
  none,
  ack_before_sync,
  forget_replies,
  read_when_deposed,
  vote_from_old_disk,
  expire_early,
  lose_recall,
  stale_cache_lease,
  trust_follower,
  time_out_heir,
  pass_heir,
  put_off_heir,
  keep_deadlock,
  trust_stale_ruling,
  clear_unheard_warning,
  reuse_fence,
  forget_deposits,
  recover_at_once,
  read_past_receipt,
  receipt_before_sync,
  keep_conflicts,
  preview_past_write,
  preview_past_lock,
  fence_too_low,
  replay_waiting_lock,
  answer_out_of_turn,
  lose_lapsed_recall,
  lease_what_is_written,
  use_ended_lease,
  refill_past_writes,
  bring_past_writes,
  keep_returned_range,
  skip_barrier,
  outlive_failed_batch,
  orphan_covered_lock,
  count_old_process,
  commit_at_one_site,
  keep_at_one_site,
  arbiter_drops_early,
  vouch_with_too_few,
  vouch_while_votes_change,
  unguarded_output,
  restamp_recalled,
  stamp_answer_late,
  judge_before_recalls,
  trust_other_term,
  forget_window,
  ignore_removals,
  trust_guesses,
  replay_unproven,
  refuse_replay,
  keeper_ignores_reads,
  commit_past_holder,
  write_past_claim,
};

#ifdef LARCH_PLANTED_BUGS
bool planted(Bug bug);
#else
constexpr bool planted(Bug /*bug*/) { return false; }
#endif

}  // namespace larch
