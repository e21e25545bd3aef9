# Two processes counted as one voter

**Found by** the tester of power cuts and changes of members.

**How it showed.** Server 2 hung, and was started on another machine under the same name. The old process woke. One cut then gave two leaders, who granted one lock twice.

**Cause.** A member was whichever verified process a connection led to. The leader had dialled again and vouched for the new process. The other follower kept its idle connection to the
old one, which its own witness still verified. Nothing recorded that it had been replaced.

**Fix.** Admissions and the roll (`consensus/roll.h`, `consensus/admission.cpp`, and "Who counts as a member" in `docs/internals/replication.md`). Safety no longer rests on connections.
For progress, `Peers` also looks a name up again while a caller is unproven. Else the follower would never find the new process once the leader had died.

**Tests.** `Admission.*`, the stories `MovedName.*`, and the simulator's fault that moves a name and leaves the old process running. The planted bug `count_old_process` switches the roll off.

**Cost.**

- Each Raft message has 5 more bytes, and about 6 for each id that was vouched for since the last unanimous election. The witness has one more pair of slots. No format of the data folder changes.
- An old process that gets its address back must be vouched for, which needs a quorum without it.
- A unanimous election unverifies the few servers that were still verified, until they hold the winner's first entry.

**What we weighed and dropped.**

| Idea | Why not |
|---|---|
| Only dial again | The old process may be all that one side of a cut can reach. |
| Record admissions in the membership | It changes the log, the store's bookmark, backups and the archive. Only a verified server's knowledge matters, and each of those has a witness. |
| Let a unanimous election bar only the unverified | A power cut can wipe every roll that barred a process which still runs elsewhere. So it bars everybody. |
| Bar the old process as soon as a new one answers | With another server down, one start on the wrong folder would stop the cluster until that server was back. The leader first needs a live quorum to vouch with. |
| Heed any roll | A poll doesn't raise the term, and a roll from a later term would bar every voucher of this one. |
