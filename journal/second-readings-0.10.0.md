# Second readings of the tests that 0.10.0 changed

A fault test may only be replaced by one as strict, and a ported script must still show its bug. So a reader who wrote none of the changes read those since 1adc0ed5. The verdicts are model-labelled. They come from reading: only the restored stories and the scripts were run. Of the simulator's new M files and of the client tests, only the list of deleted tests was read.

No limit, timing or seed was found changed to hide a failure.

## Weaker without need, and restored

Promotion stories had lost a fault, or had gone with `--not-promoted` though their danger remains. `unseen_promotion_test.cpp` has them again, with a tiebreaker:

- a fence outlasts a power cut, and not just a restart;
- an old plan is refused, though the site that returned is cut off again;
- no site is promoted past a silent majority, a site that it never knew, or emptied folders.

## Weaker, as a rule demands

| Test | What is given up |
|---|---|
| A counter under a name that an M transaction gave back | A plain holder that reads before the commit and writes after it can double it, as on a file. A commit takes no lock. |
| Leases under short terms, and the rig's `locks-come-free` | A dead holder lasts 5 s more at each new leader. The rig allows 6 s from each logged term, and tests that it allows no more. |
| Stopped or unseen OMI programs | They keep their locks. In return, a freeze no longer excuses an expiry. |
| Writes in escrow at a promotion | "None is lost" became "just those are lost that the heirs list". |
| `Vouching.OfFiveVotes...` | The arbiter is rebooted only once the lost site can't be promoted. |
| A restore to a time just before a jump of the clocks | It may be refused. If it isn't, it must be exact. |
| A change of rights | It costs any open transaction one try. |

Two checks of the simulator are looser, and were accepted. The gate may hold twice its limit, since claims' holders have room of their own. An M transaction's question whether it still stands may get a needless no, if it has no proof.

## As strict, or stricter

- `moment_test.cpp` now compares every answer with the true time of each entry, for six sizes of step.
- The promotion stories allow no two serving sites, and no refused write that is kept. Their longer waits are the site's lease.
- The rig counts only the old site's lists, since the heirs now write some too.
- The test of a second forced election can no longer skip, and demands a write.
- The stories of runs keep their bounds, and run the shipped library.
- Expected failures became plain tests: a swap whose link breaks, rivals that a read saw, and a query past its own kill.

The other deletions went with their mechanisms: scratch markers, the watching of `/proc`, slowed time, `site resume`, the search for survivors, and the guard on untested timeouts.

## Scripts

Each port was compared with its original, and accepted.

| Scripts | Why |
|---|---|
| All that have a standby | Their libraries add a tiebreaker, and leave it out of the wait for lag. |
| `failed-promotion-fences-later` | `promote --site main` takes the place of `site resume`. |
| `k22-old-site-ignores-the-leader` | It needs `--last-resort`, since the tiebreaker knows that an heir was removed. It still tests that the old site joins. |
| `batch_drops_held_lock`, `old_address_leader`, `relayed_pings_wait`, `seven_second_cut_far_agent`, `small_writes_starve_pings`, `k21_failed_batch_ends_locks`, `idle-omi-program-loses-lock`, `failed-transaction-keeps-lock`, `failed-transaction-loses-earlier-lock`, `other-stop-ends-omi-lease`, `own-read-expires-sessions`, `readded_id_never_dialled`, `repointed_name_two_leaders`, `unlock_dropped_at_give_up`, `reader-can-fill-lock-table`, `waiter-gets-lock-without-right`, `old-majority-serves-again`, `heir_passed_in_mass_expiry` | They test a lock's result, so `lock` became `try_lock`. |
| `one-lock-call-freezes-cluster` | The private call that it makes has two more arguments. |
| `stopped-omi-program-keeps-lock`, `dead-lock-outlasts-failovers` | Retired. Each shows a lock that now lasts longer on purpose, so that no live holder's is taken. |
| `init-id-serves-empty-database` | Its cluster has a tiebreaker. |
| `rebuild-fires-expiry-alert`, `full-disk-jams-session-for-good` | `lock` became `try_lock`. The reader ported these, and only the first has had a second reading. |

The control of `promote-drops-arbiters-log` can now fail. With two voters at each site and an arbiter, the main site is destroyed as the other loses power. The heirs never heard that the last write was committed, so a promotion gives it up, though it was acknowledged. They list it as `UNCONFIRMED`. That is the price of [beginning at a committed entry](committed-epochs.md).
