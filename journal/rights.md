# Rights

**Problem.** Every certificate could do everything of its kind. In a trial, a reporting machine killed a chart, and the backup machine moved the leader.
US hospitals must admit only the programs that were granted access, and record activity (45 CFR 164.312). etcd has roles by key prefix, and FoundationDB has none.

## Choices

These were argued, not measured. Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where they live | In the certificate, with a replicated table that overrides it by name | The table alone: `larch init` needs no cluster, and a new key would be unlimited until somebody remembered. The certificate alone: no change without a visit to the machine. |
| Where a request is judged | As it reaches the leader, which logs a refusal in its place | An unlogged reply leaves a gap in the session's numbers, and may contradict a copy that applied under an earlier leader. In the state machine, a forbidden kill would first recall every cache. |
| A walk from above | Refused, whatever the data | A filtered tree gives a report that is silently incomplete, and the state machine would need the filter for each guess and proof. |
| `$QUERY` at the edge | The end | An error would break GT.M's own `MERGE`, which steps one node past the subtree. |
| Clients that run ahead | They know the rights, but only to stop running ahead | A client's own refusal would miss the record, and be wrong just after a right was widened. |

Tests by value are reads. A condition, a guess or a proof about a hidden node is refused, and a guess at a `$QUERY` that passes the edge always loses.
A client closes the gaps between many reads, so the leader cuts those spans back to the rights.

## What failed

- **A keeper that lags.** The first design had keepers judge deposits by what they had applied. In the simulator, three seeds in five then wrote after the change: the leader died, and its
  successor recovered a deposit from a keeper whose store stood still. Closing the escrow doesn't help, since keepers take deposits until the term ends. Judging them again at recovery could undo
  an acknowledged write. Now a deposit says how many changes its keeper had applied, and one with too few is skipped. That loses nothing, since the leader vouches for no request after a change until
  an escrow opens whose keepers have applied it.
- **A new leader** has the same gap, so it answers requests with `retry` until its first entry has applied. It could not have answered them sooner, but they are now logged later.
- **Clients' own housekeeping.** Python's `connect` failed, as it reads `^%` to await the session, and so do five other places. That one node now seems absent rather than forbidden.
  M's locks for `$JOB` are open to all for the same reason.
- **Scratch on a read-only machine.** Signposts are writes, so `SET ^TMP($J,1)=1` was refused, and with it nearly every M report. Letting every agent write signposts would let it store any value under
  any job's root. For a while such a root had none, but others then found it absent. Now [it is refused](scratch-globals.md#any-clients-changes), and a machine for reports gets the right to write the scratch globals.
- **A restore** dropped the table, as it drops revocations. But a revocation is about a key, and rights are about a name: `agent`, once narrowed, came back unlimited. The table is now kept.
- **An archive without the right** took `denied` for an outage, and tried for ever in silence. It now stops when the leader says so. An arbiter's word is not enough, as it goes by the certificate.

## Random changes of rights

The simulator changes rights among its other faults, often beside a stalled store and a leader that is cut off while it gives receipts. A denial must follow from rights that one of the session's agents was given,
and a write that was first sent after the operator's yes must obey them. At first it accepted `denied` for any write.

With half of all faults made changes of rights, 15,000 seeds had 60,377 changes and skipped 4,790 deposits, and none failed. The same mix notices each safeguard's removal, though only in one seed of 400 to 1,500:

| Removed | Failed seeds | Symptom |
|---|---:|---|
| The leader stops vouching after a change | 3 of 1,882 | An acknowledged call is lost |
| A new escrow's keepers must have applied it | 3 of 1,108 | An acknowledged write is lost |
| Recovery skips old deposits | 2 of 3,000 | A commit contradicts its receipts |

The new leader's `retry` costs nothing that shows. One writer's longest wait, as medians of ten on a busy machine, was 571 ms before and 568 ms after when the leader was killed, and 14 and 13 ms in a transfer.

## Servers that lag, have no store, or are cut off

Rights lived only in the store. So an arbiter let a demoted operator fence the whole cluster, for ever, and a follower that was an hour behind fed an hour of changes to an agent that had lost them.

| Option | |
|---|---|
| Ask the leader at each call | A rescue has no leader to ask |
| Refuse everything on a server that lags | An arbiter must take a fence, and never catches up |
| Acknowledge a change only when every member has it | One dead server would block the revocation that its theft calls for |
| Each server passes on its store's rights, with their count | A lost history's count may be the higher, and would win |
| **The leader proclaims them in each term, and servers pass that on** | Chosen. It goes in the hellos, as revocations do, so it passes a queue of entries. Terms leap at a promotion, so the living history wins. |

Only operators' rights travel, since agents' may fill 32 MB. For the feed the count is enough: a server whose store has seen fewer changes sends the reader to another.
The word lapses 3 s after the leader is lost, and only a rescue's calls are then served. Those must go by the last word heard, since a server that is cut off can't tell that from a dead quorum.
