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

**A copy that outlasts the log.** Working out the sizing page showed that a 2 TB copy takes about seven hours, and the
leader holds only 16 GiB of log. The replica would have needed a second full copy, and so on for ever. Now a pass that took
over a minute is followed by one from a newer checkpoint, which fetches only the new files.

**Freshness.** The leader's commit index is not a safe mark for "everything acknowledged so far", since that leader may just
have been deposed. A backup waits for the highest log index among a majority instead.

**Restore.** A restored store at index 0 would have been a trap: a server wiped later would be sent the log from its
start, without the data. The restored log therefore begins after the backup's index.

**Installing.** Stores live in numbered folders, and a finished copy is renamed to the next number. That one rename is the
commit point, and reads in progress finish on the old store.
