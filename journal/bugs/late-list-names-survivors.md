# A server that returned after 30 hours listed writes that had survived

**Found by** the developer of [the first fix](list-names-recovered-deposits.md), who left it as a known issue.

**How it showed.** The list said that its first few writes "may have survived".

**Cause.** Survivors were looked up in the new history's log, which is kept for 30 hours. A tester also found that the
search read all of that log, since it went on seeking deposits that were logged before the parting.

**Fix.** In format 7, the entry that begins an epoch stores how far each session had come. A session's calls apply in
order, so that settles every call. The log is read only as far as it matches the server's own. Before format 7 the old
search stays, but looks in the server's own log first.

**Tests.** The simulator's stories of promotion now copy the folder to a real disk, and run the shipped
`give_up_lost_writes` there, a third of the time with the leader's log gone. Each acknowledged write must be kept or
listed, and never both. They don't take back a copy that was
set aside: only the rig does.

**Cost.** A few bytes for each session, for each of the last 16 epochs.

**What stays.** A list is made from the kept changes. They outlast a full disk, but not 30 hours or their share of it.
To keep them for a standby that is further behind, the cluster would have to stop for it in the end.
