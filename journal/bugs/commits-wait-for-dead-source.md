# Commits waited 15 minutes for a rebuild's dead source

Each server has files of its own, so a new source means a new copy. A rebuild therefore waited for a lost source for as long as copying again would take, up to 15 minutes, even while that loss made it part of every quorum.
It waited likewise for the only server that had kept the log which it lacked.

| Option | |
|---|---|
| Start again from another at once | A reboot near the end of a copy would stop commits for hours, in place of minutes |
| Take the leader's log without a store, as an arbiter does | Commits would go on at any size. But the server would vote for entries that it had skipped, and give up some that only it and the leader hold. Not built. |
| **Start again at once, set the first copy aside, and go back to it if its source returns** | Chosen. It is about as quick as the better of the two guesses. |

That is done only while commits wait. A disk with no room for both copies waits as before, and a restart drops the one that was set aside.
Commits still wait for the copy itself, which is seconds only for a small store. Five voters avoid that.

**A source that comes and goes.** At first its return deleted the second copy. So one that died whenever it was asked for files made that copy start from nothing each time, and the rebuild could never end.
The two copies now swap places, and both are kept until one is whole. A source counts as back only when the leader finds it sound, since one whose disk hangs still answers.

**Tests.** The last three in `test_catching_up.py`. A sparse file stands for hours of copying.
