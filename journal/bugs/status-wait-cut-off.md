# `larch status --wait` passed a server that was cut off

**Found by** the tester of a site's upgrade, FileMan and certificates.

**How it showed.** A restarted server could not dial its peers, yet "3 of 3 voters are sound". The next step of the rolling restart stopped the cluster.

**Cause.** Sound meant only that the server answered the operator and had a verified disk.

**Fix.** Sound now means that it could help to commit a write. The leader says so of each member (`RaftImpl::is_sound`): it has lately answered, it is verified, and its log is within 8 MiB.
The tool also wants the server itself to name that leader, since the leader's word may be about the process before a restart. The search for the end of the acknowledged writes
needs only verified voters, and keeps that count.

**Tests.** `Status.AVoterIsSoundOnlyIfItAndTheLeaderHearEachOther`, `Soundness.AServerThatTheLeaderCannotHearIsNotSound`.

**Cost.** A follower that is stalled for half a second, or is far behind under load, shows as not sound meanwhile.
