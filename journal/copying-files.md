# Rebuilds and backups copy RocksDB's files

**Problem.** A replica that is too far behind, and a backup, both need 2 TB at one log entry while writes go on.

**Options.** Only the last was built.

1. Stream the keys of a view. The receiver must write and compact them all again, and loading ran at 150,000 to 350,000
   nodes/s, which is 6 to 15 MB/s of tables. A backup made this way is never incremental.
2. RocksDB's own backup engine. It writes to a folder on the server's machine, and does nothing for a rebuild.
3. Hard-link a checkpoint, and let the receiver pull its files in chunks over the admin connection. This copied 78 to
   108 MB/s on a busy machine. One mechanism serves both needs, and the receiver sets the pace.

**Checksums.** A checksum taken while sending would vouch for a file that has rotted on the source's disk. So each table's
XXH3-128 is taken as RocksDB writes it. On a mismatch the receiver asks the source to check its own file, and the source
mends it or is rebuilt itself. The checksum is also the file's name in a backup, which makes backups incremental.

**Distance.** A rebuild that ran at 150 to 170 MB/s on loopback made only 63 to 70 MB/s between machines 2 ms apart. The receiver asked
for one chunk of 512 KiB at a time, so the source's read, the round trip and the receiver's write took turns. It then kept eight requests on their
way, on the same connection. The window of [pieces](../docs/internals/network.md#thin-links) was the other suspect, and needed no change. Larger chunks
would have left the same turns, and run into the timeout on a thin link.

These are MB/s of `larch backup --rate 200MiB`, which copies as a rebuild does, for 800 MB through `bench/relay`. Each is the range of three alternating
runs on a busy 32-core machine, and the limit is 210.

| Round trip | One chunk at a time | Eight |
|---|---|---|
| None added | 190 to 196 | 207 to 208 |
| 2 ms | 108 to 116 | 203 to 206 |
| 10 ms | 39 to 41 | 196 to 197 |

The relay loses no packets and has no limit of its own on them, so it explains the fall to 110 MB/s, but not the rest of the way to 65.

**A copy that outlasts the log.** Working out the sizing page showed that a 2 TB copy takes about seven hours, and the
leader holds only 16 GiB of log. The replica would have needed a second full copy, and so on for ever. Now a pass that took
over a minute is followed by one from a newer checkpoint, which fetches only the new files.

**Freshness.** The leader's commit index is not a safe mark for "everything acknowledged so far", since that leader may just
have been deposed. A backup waits for the highest log index among a majority instead.

**Restore.** A restored store at index 0 would have been a trap: a server wiped later would be sent the log from its
start, without the data. The restored log therefore begins after the backup's index.

**Installing.** Stores live in numbered folders, and a finished copy is renamed to the next number. That one rename is the
commit point, and reads in progress finish on the old store.

**The source.** A rebuild copied the leader, and followed the lead. With 61% in hand and a new leader, it copied 107% more. It now notes a follower as its source, and copied 40% more after that one's restart. A table gets its parity
once it is whole and synced, which also tells the next try not to read it again. The list of files outgrew a frame at 200,000 tables, and now comes in pages.

**The pace.** It was a fixed 200 MiB/s. These are single runs of `bench/storage/repairs.py` at 80,000 requests/s, on a quiet 32-core machine. All three servers share one disk, which `dd` copies at 764 MB/s.

| Pace | Store | MB/s | p99 in ms of view, open, save | Just before |
|---|---|---|---|---|
| The receiver takes 80% of what short trials reach | 3.1 GB | 293, 541, 490 | 6.6, 11, 101 | 4.8, 7.3, 45, while compacting |
| The source also slows down when its log's syncs do | 3.1 GB | 157, 322 | 4.5, 5.9, 25 | 4.3, 5.2, 20 |
| The same | 0.3 GB | 65, 58, 72 | 3.5, 6.7, 33 | 3.6, 5.0, 20 |

The guess that a fifth of slack would keep the disk's queue short was wrong: a save's 23 commits still meet the bursts. So both rules apply, and speed gives way to the waits.
With a load of 100 from other work on that disk and those cores, the source's rule cost more and gained nothing: 52 MB/s, against 122 and 247 without it, and 127 and 274 if a sync counts as slow only at 1.5 times the usual.
That tolerance is the next thing to try on a quiet machine. We also suspected that the two rules ratchet each other down, but a model of both recovered.
Through a loopback limited to 400 Mbit/s, on a busy machine, a copy took 75% of the link. There every message shares that link and waits behind chunks of 10 ms, and a light clinic's p99s rose by 1.7 to 3.6 times.

**Backups** keep to their last source even when it leads, since a whole copy costs any server more than an increment costs the leader. They read every file that they kept, to find rot. For a time each file had its turn only once in 32 backups, which spared the backup's disk all but a 32nd of that reading.
But up to 31 backups then reported success and could not be restored, and `--keep` deleted the older ones meanwhile. Parity beside each file would mend small rot only, and a scrub by the archive
would leave a window, and nothing for sites with no archive. So each backup again reads every file. By arithmetic that is 67 minutes for 2 TB at 500 MB/s, on the backup's machine alone.
