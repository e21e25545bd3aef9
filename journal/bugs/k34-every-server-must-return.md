# One dead server and one reboot stop a cluster of three

**Found by** the developers, who chose it and put it in the README. After a power cut everywhere, a cluster of five likewise needs all five.

**Cause.** After a boot, a server can't know that its disk is the one that it last wrote. So it [counts for nothing](../../docs/internals/replication.md#doubtful-disks) until a leader vouches for it, or every member votes.

**Why no promise is broken.** The specification promises that a write survives any single crash. Each of these cases takes two or more machines down at once, and even then nothing is lost or answered wrongly: calls wait or are refused.
Service returns with the missing server, or with an empty folder in its place, or when an operator runs `larch member force-verified`.

**It can't be had both ways.** Let servers 1 and 2 hold a write, let 1 die and let 2 reboot. If 2 comes back with an older copy of its disk, it and server 3 look just as if the write had never been made.
So a rule that lets them elect a leader after a plain reboot also lets them lose that write. Plain Raft takes that risk, and we would rather stop.
`DoubtfulDisks.AnOldDiskCannotHelpElectALeaderThatLacksAWrite` tells that story.

**What stands.** The cost in availability is real, and higher than plain Raft's. Don't reboot a server while another is down.
