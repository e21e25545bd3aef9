# A time needs readings that agree, and numbers follow one clock

## Restoring to a time

**The problem.** `DoubtfulTimes` guessed which jump of the clocks a setback undid. It had 286 lines and 11 bugs, and still
restored 17 orders too few after an error of 2 s, since it looked back only for setbacks of over 3 s.

**The rule.** A step is a difference of over 250 ms between what the stamps and the leader's steady clock say has passed. The
log can't say on which side of a step the clocks were right, so a time is read in each way, and refused unless all agree
within 250 ms. The refusal names the earliest entry and the latest.

| Reading | Without it |
|---|---|
| Back from the end, with later steps as corrections | The error of 2 s goes unseen. |
| Where the stamps first show the time | A later backup hides that the time came twice. |
| Where the search from the chosen backup stops | It stops at a jump that was later undone. |
| On from the beginning, if a change of leader follows | Servers that are stopped to have their clocks put right hide the correction. |

The first plan had only the stamps and the first row. The old tests showed that it would bring back two mended bugs, which
are the second and last rows. Dating by the steady clock alone fails, since it stands still in outages.

**The cost.** One step that is never undone puts in doubt every time before it, and those after it once the leader has
changed, until the archive drops that entry. Those times need `--at-entry`. `history --since` is refused for them too.
An error and its correction, if both are seen, leave the times outside them alone. Steps of 250 ms or less are not added up,
since the steady clock is scaled on purpose and their sum would drift.

The unit tests now keep each entry's true time, and try every second of each story: it must be right or refused. One rig test
expected a time before a jump in restarts to be accepted. The log can't always show that, so it now accepts a refusal too.
Comparing only the two entries' dates let an entry through that was 500 ms older than the time, just before an outage.

Under faults, a new leader that was paused for 0.4 s passed for a jump, and every earlier time was refused. Its time stands
still at first, so an entry that counts no time now counts as a stall. So does a leap that a stall follows at once.

## Fencing numbers

**The problem.** A new epoch's numbers came from the certificates' date, the operator's clock, the first stamp and a constant
of 2^40. One history could so run 4.5 hours ahead of the next, with every clock right.

**The rule.** They begin at the voters' middle clock, in the epoch's first entry that has a date. A restore does that in any
format, since it is no replay. A forced election or promotion does it from format 8. `restored_membership` is gone.

If the log's numbers are already ahead of that clock, some clock is or was wrong, or 0.9.0 added its constant.

| Then | Verdict |
|---|---|
| Wait for the clock | Stops a restored cluster for hours or years. |
| Go on from the log's last number | Repeats what the lost history gave out. |
| Add a constant | Two restores of one backup repeat each other. |
| **Add the clock's own number** | Rises past what was lost, and with each later restore of that backup. |

An older backup, from before the wrong clock, then starts lower. Only the clock outlasts a total loss, so that is inherent.

The simulator's servers had no time of day, so its logs had no stamps. They have now, and it runs this rule.
