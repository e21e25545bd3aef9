# A folder of backups is encrypted beneath the code that uses it

**Problem.** An auditor asks whether the data is encrypted, and `grep` found a patient's value in a backup. Backups leave the
machine, so the kernel can't cover them. The folder has more than tables: manifests, the log, its changes, the scratch stores
of `history`, `recover` and `extract`, and the work of `load --to`. RocksDB writes the last two, and puts nodes' keys in its
`MANIFEST`.

**Options.** Only the last was built. The first was tried in a throwaway.

1. RocksDB's `NewEncryptedFS`. It has no authentication, covers only RocksDB's files, and through its provider a cold read took
   27 µs against 9.
2. Encrypt each file as one stream, and decrypt it to read it. Recovering one chart would then write all 2 TB in the clear.
3. Pass a key to each reader and writer. Whoever forgets it writes in the clear, and RocksDB's file system is shared by the
   process and knows only paths.
4. The process knows which folders are under a key, and `File`, sealed files and RocksDB's file system ask. The copying, its
   resuming, checksums, pruning and the bulk loader needed only a file's size put right. The price is a table for the whole process.

**Two shapes of file.** Chunks of 16 KiB let RocksDB read any block, and add 0.17%. Adding to a file rewrites its last chunk,
so a crash could tear bytes that were synced. A copy can be made again, but the log can't, so each of its frames is one message.
Padding frames to chunks would have cost an idle archive 7 GB a day.

**Nonces** are random, since a torn frame or a last chunk is written again at the same offset, where a counter would repeat.
A key is good for 2^32 of them, which is 35 full backups of 2 TB, so each file derives its own.

**What a first design missed.**

- A scratch store reads only some blocks, so it would take another sound table of the same size. A table's key now comes from
  its checksum.
- Pruning searches a damaged manifest's text for the files to spare. An encrypted one names none, so all would have gone.
- Release 0.9.0 ignores `LARCH_KEY_FILE`, and by its code would have "mended" each table by copying it in the clear. A regular
  file named `files` stops it, which was tried with its `load --to`.
- One bad byte in the folder's key would have lost every backup. There are two copies.

**Cost.** Seconds on the clock, and of the command's processor time, in three alternating runs. The machine had 32 cores and a
load of about 50, so trust the processor time. The large store had 5 million nodes of 200 random characters, 1.08 GB.

| | Plain | With a key | Plain, processor | With a key, processor |
|---|---|---|---|---|
| Full backup, with no limit on its rate | 1.9 to 3.1 | 2.2 to 3.1 | 1.5 to 1.6 | 1.9 to 2.1 |
| Next backup, which reads what it keeps | 1.9 to 2.0 | 2.8 to 3.1 | 1.5 | 2.6 to 2.8 |
| `restore --check` | 0.4 to 0.5 | 0.5 to 0.6 | 0.3 to 0.6 | 0.7 to 1.2 |
| Restore of three servers | 1.8 to 2.0 | 1.9 to 2.7 | 2.8 to 3.0 | 4.0 to 4.1 |
| Extract of all | 2.4 to 4.0 | 2.1 to 2.5 | 6.1 to 6.9 | 6.8 to 7.0 |
| Extract of one chart | 0.04 to 0.11 | 0.05 to 0.12 | 0.03 | 0.04 to 0.05 |
| `load --to`, on 4 threads | 2.9 to 4.0 | 3.1 to 6.1 | 8.5 to 9.6 | 8.7 to 10.4 |

With 1,000 nodes, a backup took 0.06 to 0.07 s and a restore 0.10 to 0.16 s, with a key or without. So a key costs 0.4 to 1.1 s of a core
for each GB. The next backup pays most, probably because it reads from the disk on one thread, now 16 KiB at a call. That is still
over three times the default rate of a copy, so it was left.

**Servers** stay with the kernel. Their log rewrites its last block, and scrubs and mending work on tables' offsets, so all of that
would need a second design, to do what dm-crypt does. The gap was a server that started without its mount, and copied everything
to the plain folder beneath. `require_encryption` closes that. It is off by default because most test machines, and drives that
encrypt themselves, would be refused. It is tested on real fscrypt. The test machine's kernel has no device mapper, so dm-crypt is
tested only on a made-up `/sys`, and the manual's recipe for it has not been run.
