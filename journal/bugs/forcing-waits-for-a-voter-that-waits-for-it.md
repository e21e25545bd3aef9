# A forced election stalls if a voter that it needs has entries that an earlier one lost

**Found by** `test_a_forcing_takes_a_term_beyond_that_of_a_forcing_that_it_missed`, which failed once on a busy machine.

**How it showed.** Server 3 led, and logged an entry alone before a power cut. Servers 1 and 2 were forced, and after another cut 1 and 3. Server 3 then started again every second, and server 1 lost the lead as often. Nothing was seen to be lost.

**Cause,** by reading. Before it gives up entries, a server asks the leader which calls survived. A restarted leader can't say until it commits, and that needs this server.

**Tried, and not kept.** A server with no calls to lose went on without the answer. That ended the restarts, but the cluster then waited for server 2 all the same.

**Fix.** [An epoch now begins at a committed entry](../committed-epochs.md), so a server asks nobody. After an election that kept its log, one that knows of no later commit just drops its entries, with no restart.

**Test.** `test_a_forcing_works_though_one_of_its_two_voters_has_entries_that_an_earlier_one_lost`.
