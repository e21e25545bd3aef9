# Rebuilds and backups copy RocksDB's files

**Problem.** A replica that is too far behind, and a backup, both need 2 TB at one log entry while writes go on.

**Options.** Only the last was built.

1. Stream the keys of a view. The receiver must write and compact them all again, and loading ran at 150,000 to 350,000
   nodes/s, which is 6 to 15 MB/s of tables. A backup made this way is never incremental.
2. RocksDB's own backup engine. It writes to a folder on the server's machine, and does nothing for a rebuild.
3. Hard-link a checkpoint, and let the receiver pull its files in chunks over the admin connection. This copied 78 to
   108 MB/s on a busy machine. One mechanism serves both needs, and the receiver sets the pace.

**Checksums.** A checksum taken while sending would vouch for a file that has rotted on the source's disk. So each table's
XXH3-128 is taken as RocksDB writes it. On a mismatch the receiver asks the source to check its own file, and a damaged
source stops to be rebuilt itself. The checksum is also the file's name in a backup, which makes backups incremental.

**Distance.** A rebuild that ran at 150 to 170 MB/s on loopback made only 63 to 70 MB/s between machines 2 ms apart. The receiver asked
for one chunk of 512 KiB at a time, so the source's read, the round trip and the receiver's write took turns. It now keeps eight requests on their
way, on the same connection. The window of [pieces](../docs/network.md#large-messages) was the other suspect, and needed no change. Larger chunks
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
