# Each shared holder's unlock woke every waiter

**Found by** the tester of the core. 0.6.0 has it too.

**How it showed.** 3,000 sessions held `^PAT` shared, and 3,000 waited for a chart each. When the holders unlocked in the order of their ids, a bystander's set waited 6 s.

**Cause.** All the waits watched the first hold. Its end woke them all, and each searched for the next. The same happened to readers of `^PAT` above many holders of charts, to readers behind many writers that gave up,
and to waiters for charts while `^PAT` went down a long queue.

**Fix.** Waits that are held up in the same way form a herd (`Watches`). Only its earliest wait is looked at. If what stands in that one's way holds up the whole herd, the herd moves there in one step,
and leaves behind any member whose own lock is involved. Waits are still granted in order of arrival, so no outcome changes. The bystander now waits 10 ms.

**Tests.** `LockCrowds.*` and `CrowdsOfLists.*` count the work, and six of them fail if herds don't move together. `AWaiterIsNotLeftBehindItsOwnLock` and `CrowdBehindAWait.*` check who is left behind; the model test alone missed the latter.
`LockModel` also runs with more sessions. [The other bug of this pair](one-unlock-scans-later-waiters.md) tells of a comparison with the old table.

**Cost.** Each new watch allocates a herd and copies the wait's names.

**Rejected.** Watching the last hold only changes which order is slow. Passing the watchers on at the unlock fails when the next holder has not been granted yet. The work can't be rationed, since watches differ after a restart.

**Still open.** A herd of lists is split one wait at a time when its next obstacle is on a name that only some of them have. If that name and a common one are locked in turn, each unlock looks at every list
(`AlsoBetweenNamesThatOnlySomeShare`). On real servers and a busy machine, with one session taking the turns as fast as it could, a bystander waited 0.03 s beside 3,000 lists of 16 names, and 0.04 to 0.13 s beside 30,000.
No leader changed and no session expired. The cost is linear in the waiters, of which there may be 250,000; that many were not tried. A fix needs herds within herds, which was judged too large for a delay.
Two more costs are known only from the code. A waiter above thousands of its own locks steps over them at each look. A herd whose members hold locks is checked
one by one against a wait ahead that has thousands of holders in its way.
