# Moving in while the site works

**The problem.** Loading 2 TB took 31 to 47 hours with the hospital stopped. Building tables cut that to about 35 minutes and a restore, but GT.M's own extract still takes hours. The goal is 5 minutes stopped, so the site's later writes must follow the load.

## How to get the writes

| Option | For | Against |
|---|---|---|
| Be a receiver of GT.M's replication | One order over all regions | The site must turn replication on, which stops it. Triggers' updates aren't sent. The protocol has histories and instance files. |
| Run `mupip journal -extract` again and again | Text that is alike in all releases | Each run reads a whole generation of up to 4 GB, so the lag grows with it. |
| **Read the journal files** | No change at the site, and a lag of its flush timer, 1 s | It ties us to their formats. |

Only the last was built. It is small because Larch encodes keys as GT.M does, so a record's key needs no conversion.

## Where to start, and where to resume

A journal holds results, not increments, so applying it from any earlier point ends in the same state. The user therefore gives only a time before the backup, and no transaction numbers.

The position is a node that each batch's transaction reads and sets. That makes a kill harmless and a second follower an error. It names a transaction, not an offset: two generations can be made in one second, with the same first number.

## What failed

**A record with both its end marks is not a record.** The first reader trusted them, and read everything twice against torn reads. Under load it soon found two regions that disagreed on the next transaction. GT.M pads each write to a whole block with whatever its ring buffer holds, which can be a whole record of the last lap. Only the checksum, which includes the record's offset, tells them apart. With checksums the second read went. Images of blocks are not checked, so the reader never keeps a place past one until a checked record follows.

**A wrong guess** about that failure was that the writers had stalled, since the copied files were all of one instant. That was the time of the copy.

**The end record is written over** when a process opens the journal again, so the reader passes it only if a sound record follows, as when a process was killed while it closed the file.

**A closed journal is not a stopped site.** With journaling turned off, or switched to another name, the follower said that every journal had ended. The header marks most such files, but not one that nobody had open when journaling went off. So the follower also compares the database's transaction number with the journal's last, as GT.M does.

**A recovery's new journal can have the old one's date and first number.** A restarted follower took it for the old one, kept the undone updates and skipped new ones. The position now has the file's checksum seed.

**Sound records can be taken back.** Padding can carry a commit's first records to the disk, and if its process is killed, GT.M writes over them. So the reader keeps no place inside a transaction, and believes in damage only on a second reading. If all of a commit's records got out that way, the cluster would have a transaction that the site lacks. That was never seen, and only a comparison would show it.

## Three silent losses

[A newcomer](manual-trial.md) lost writes in three ways, each with exit status 0. At first the manual only warned of them.

**An idle process.** A backup begins new journals, which a process opens only at its next write. So every journal can be closed while programs still run.

| Option | Verdict |
|---|---|
| Run `mupip rundown` | It needs the site's environment, and changes the site. |
| Count the attachments of the database's shared memory, or search `/proc` | Both depend on the user, the namespace and the machine. |
| **Wait until the database's header names no shared memory** | Chosen. The last process to leave clears that word, and so does a rundown. |

So `--to-end` now needs the database file, and refuses without it. A program that has never touched a region is still unseen, and only a read-only file stops it.

**No load, or a late `--since`.** An extract doesn't say of which transaction it is, so the first start checks the two things that can be known. An empty cluster needs journals that have every update since transaction 1. And the header has the number at which MUPIP's last backup ended, so no update from that number on may be older than `--since`. A site that loaded a later snapshot of its own must then give an earlier time too, which costs only time. If the journals don't reach that backup, nothing is refused, since no time would do. A partial load, or an older backup than the last, still shows only in a comparison.

**Going back into Larch.** `larch changes` could refuse in a shell that has run `gtm-env`, but the shell that matters is the one that runs its output. So the test is that output's first line.

## Comparing

A comparison of 2 TB takes hours, and so can't be in the stop. An online backup closes every journal at its instant, so following just those files brings the cluster to exactly that backup. At first `--to-end` served for that too, but it must refuse old files.

Walking both sides in step would name the nodes that differ, but a global that spans regions is extracted out of order. A count and a sum of hashes for each global needs no order and no memory.

## Figures

One run each, with three servers on a 32-core machine whose load average was 80.

| | |
|---|---|
| Catching up 3.6 million updates in 673 generations, written beside a `mupip reorg` | 105,000 updates/s |
| Four M processes at full speed, 48,000 updates/s | Never a whole second behind |
| From the last process's exit to the follower's | 2.0 s, which is its wait to see that no new generation begins |
| Comparing 2 million nodes, nearly all in one global | 2.1 s |
