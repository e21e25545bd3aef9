# A server with no quorum followed a removed or never added key

**Found by** the developers, who had narrowed the promise for it.

**How it showed.** A group that was formed afresh with such keys "added" a lone server, which took its term and stopped at the contradiction.

**Cause.** A server that was away must hear members that it has never known, and nothing told those from strangers. [Asking the known members](../retired-keys.md#which-servers-to-hear) fails when none answers.

**Fix.** The membership holds random passwords: one from the first leader, and one more after each removal, logged once the removed server is sent no more entries. A hello shows them to the sender's own members.
A server hears a stranger only if it shows the last password that the server knows to be committed. This replaces the vouching and its timers.

**Why it locks nobody out.** Every leader, and every candidate that could win this server's vote, has all committed entries in its log, and so that password. A server that is added again gets them all with the log.

**Not taken.** As a note in the state, a password would be known only once applied, and after a power cut nothing applies until there is a leader. So the only candidate might have been unable to show it.

**What no system can keep.** A server with no data can't tell a stranger from the cluster that it is to join. One that missed a removal, or the moment after it in which the next password commits, knows only what the removed server knows too.

**What this fix leaves.** After a start, a server takes only its store's entries for committed. So after a power cut between a new password's commit and the store's flush, it accepts the older password until it learns of that commit again.
The tester of the fixes to forcing and keys read this in the code, and it has not been run.

**Tests.** `test_a_server_follows_no_key_that_was_never_added`, `test_a_server_with_no_quorum_follows_no_key_that_it_knows_to_be_removed`, `Passwords.*`. `test_a_server_that_was_away_follows_members_that_it_never_knew` and the simulator's
changes of members guard against a lockout.

**Cost.** An entry and a flush for each removal, and about 10 bytes more in each later membership. Backups hold the passwords, so a backup and an unrevoked server's key together still get in.
