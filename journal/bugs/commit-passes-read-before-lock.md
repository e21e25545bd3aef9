# A transaction that only read committed a value which its lock's last holder had changed

**Found by** a tester.

**How it showed.** A clerk read a chart, waited for its lock, and committed. With news from a follower, 18 of 30 such transactions kept the old value, and the clerk's save then lost the doctor's edit.

**Cause.** A transaction sent no commit if its copies still held. A copy that follows the log holds until its news comes, and the grant had just raised the floor above it.

**Fix.** [One exit](../one-exit-for-reads.md).

**Tests.** `AReadBeforeAGrantIsCheckedAtTheCommit`, and the planted bug `stand_below_floor`.

**Cost.** A trip for a transaction that only reads, if a grant or an input follows its last read.
