# Going back to any moment

**The problem.** Replication copies a mistaken kill everywhere, and the way back was the last backup. Followed to the letter, the old runbook
brought back a drug that had been stopped since the backup, and overwrote a newer value, with no warning.

## What to archive

Only the first was built. The others were weighed on paper.

| Option | For | Against |
|---|---|---|
| **The committed log, replayed through the servers' state machine** | Servers write nothing more. A command means in a replay what it meant live, however commands change. | `history` must replay everything, since only the state machine knows whether a request was a repeat or failed its condition. The log holds secrets. |
| Each entry's effects, as redo records | `history` is a scan. No secrets, and no pings. | Every server must store the effects as well, to cover a stopped archiver. A large merge is one instant but thousands of steps, so its effects need a second model of merges. |
| An archiver that is a non-voting replica | It could write effects without burdening the voters. | A whole further copy of 2 TB, and a member that a unanimous election would need. |

Four other pieces of work were adding inputs and commands to the log at the time, which settled it. Even finding secrets and writes has no list of types: `base/parts.h` walks a record's
fields for any `Credentials`, `Update` or `Merge`. `history` takes the state machine's own replies as the word on what took effect.

**The cost** is speed: a replay runs at 16 to 24 times the peak's pace, so a search of a whole busy day takes over an hour. `--since` starts from the nearest backup.
If that hurts, the next step is an index of first subscripts for each file, which would spare no replay between the backup and the last hit.

## Decisions inside it

**Times.** Entries carried only elapsed cluster time, which runs 1% slow and stands still without a leader. Dating by the archiver's clock would be wrong after any outage of the archiver.
A stamp each second with interpolation needs rules for capped ticks and new terms. A stamp in every entry needs none, and costs 11 bytes.

**Writes recovered from escrow** were at first given the time of the entry before them, since the last leader had acknowledged them. That was wrong: a leader that is cut off from its followers
goes on giving receipts, and the rig found a restore with a write that began 250 ms after its moment. The new leader's time would drop acknowledged writes instead. So a keeper stamps each deposit, and a moment may end
inside the entry that recovers them. It keeps a first part of that entry and never sorts by time, so no clock can break a session's order or separate a write from one that it depends on.
An entry for each deposit would have spared the cut, but an election relies on all of them being in the term's first entry.

**A wrong clock.** With the leader's own clock in the stamp, one that was ahead made `--at` stop early without a word.

| Option | Verdict |
|---|---|
| Look for dates that go backwards | It finds nothing until another server leads, and can't say which side is wrong. Kept only for clocks that are wrong together. |
| Compare with the archiver's clock | Two clocks can't outvote each other, and the archiver may be down. |
| The middle of the voters' clocks, as last heard | A slow link makes both followers look behind, and they would outvote a right clock. |
| **The same, with each reading bounded by its round trip** | Right clocks give exactly the leader's time on any link. It costs about 22 bytes in each Raft frame. |

If only two clocks are known and they differ, the stamp holds the span between them. The log's order then narrows it: whatever precedes a sure stamp is no later, so the doubt ends when the clocks agree again.
A first version also looked for jumps ahead, by comparing stamps with cluster time. It was removed, since a server restarts when its clock leaps 10 s, and cluster time doesn't span an election.

**Secrets.** Zeroing them would let a replay accept a request that the cluster refused for a wrong secret. A 64-bit hash of a 64-bit secret has about one preimage, which a search over many sessions could find.
With 32 bits, four billion secrets fit each mask, and a wrong secret passes a replay once in four billion. The backup's sessions are masked the same way as a replay starts. The backup's own tables still hold real secrets.

**No gap.** Servers kept 256 MiB of log behind the store. The archiver now logs how far it is, so every server holds the rest through restarts and failovers, and can show the archive's age
even when the archiver is dead. The cap is 4 GiB rather than the 16 for a follower, since a server reads its whole log as it starts. A nearly full disk drops the hold: the clinic comes first.

**The head file.** Checksums can't show that the last file is missing, or was cut at a frame's end. A sealed head, replaced after each append, can, and it also tells a torn write from damage. It costs two more syncs an append.

**`recover` copies nothing.** It opens the backup through a scratch folder of symbolic links, so RocksDB can write new tables and drop links but never touches the archive.

## Measured

`bench/archive.py --seconds 12`, six runs on a quiet 32-core machine, at 80,000 requests/s. [The last section](#size-and-speed-in-080) has the ranges. A save's p99 in ms, in the order run:

| Run | Before | Beside the archive | After |
|---|---|---|---|
| 1 | 22.5 | 25.2 | 22.5 |
| 2 | 19.9 | 22.0 | 20.5 |
| 3 | 19.4 | 20.5 | 18.9 |
| 4 | 19.4 | 21.0 | 18.4 |
| 5 | 18.9 | 18.9 | 19.4 |
| 6 | 19.4 | 19.9 | 24.6 |

The medians didn't move, but the p99 was 1 to 2 ms higher in four of six. The archive's 15 syncs a second shared the servers' one disk there, which is the likely cause. It was not run on a disk of its own.

## Restores

**Different backups converged silently,** because Raft took the founders' different stores for prefixes of one log. A restore now stores an origin, a hash of the old cluster, entry and term, and each Raft frame carries it.
It lives in the state, so a rebuilt server gets it with its copy. A founder formed empty beside restored ones is the same mistake, and is refused too.

**Fencing numbers fell.** A fixed skip passes the old cluster's numbers, but a second restore of the same backup would repeat the first's. Only time orders clusters that know nothing of each other, and founders
formed on different machines must agree, so the floor comes from the date in the new authority's certificate.

**A restore dropped locks without a word,** though their holders' edits may be half done. Sessions now expire through the state machine, so the next holder gets `after_expiry`.

## Folders in format 1

Manifests and heads in format 1 have no fingerprint, and such a head tells only of its last gap. Earlier ones are where a file ends short of 64 MiB, so a file that is lost right after a gap counts as part of it. A head gets one from its log when `--follow` starts. Such a backup, or a stale one of a server that has only just been rebuilt,
is compared with the log by its term when it is replayed, and `--follow` takes a new one. Format 1 doesn't say whether a backup may be stale, so such backups count in the order in which they were taken.

## What wrong clocks do in 0.8.0

The leader dates each entry by the middle one of the voters' wall clocks, so one wrong clock of three, or two of five, changes nothing. A server
that has failed keeps its say for five minutes after the leader last heard it. Clocks agree if they are within 0.1 s and a round trip of each other. A leader or keeper
whose clock disagrees says so in its log.

| The clocks | `--at` and `--until` |
|---|---|
| One was wrong while another had no say, so no majority agreed. | They refuse a time that could be on either side of a write made meanwhile. `history` dates such a write `EARLIEST..LATEST`. |
| A keeper's and the leader's disagreed, and that leader was lost. | The same, for the writes recovered from escrow. |
| Most were set back, by over 0.25 s. | They refuse a time that came twice, unless a backup has begun between the change and that time. They warn of the change at other times. |
| Most jumped ahead, by over 3 s. | In the log that looks like an outage. They warn at a time within it, and refuse if the clocks later went back. |
| Most were wrong alike, and stayed so. | Nothing shows it. Times are those that the clocks gave. |

After a refusal, find the entry with `history`, and use `--at-entry`. Operators' actions are dated by the clock of the server that was asked.

## Size and speed in 0.8.0

`bench/archive.py --seconds 12`, after `ninja -C build lengthen_archive`, archives the clinic at its peak of 80,000 requests/s, and repeats that log to make an hour.
This is one run on a busy 32-core AMD EPYC virtual machine.

| | Measured | Extrapolated to a day at the peak |
|---|---|---|
| The archive's growth | | 24 to 29 GB of log, and 20 GB of changes |
| Its greatest age, as `larch_archive_age_ms` gives it | 0.79 s | |
| `history` of one chart over an hour, with the page cache dropped | 1.0 s, and 3.3 s of CPU | 25 s, or as long as the disk takes to read the changes |
| `recover` of it, likewise | 1.4 s | The same |
| A restore's replay, of a database in memory, in 0.7.0 | 16 to 24 times as fast as the log was written | 60 to 90 minutes, and far longer if it reads the disk |
