# An unlock in a transaction could take effect before the commit

**Found by** the fixer of [its deadlock with a child](unlocked-chart-deadlocks-with-child.md), as what that fix left.

**How it showed.** Any `ZSYSTEM` or pipe gave such a name back at once. If somebody then held it for 2 s, a bare `TSTART` raised `TRESTNOT`. But one endless `READ` of a socket kept it for ever.

**Cause.** The library can't tell whether the other program needs the name.

**Fix.** It is kept through 5 s of any wait for another program, and then given back, even in mid-wait. A try that can't restart waits for it at the commit.

**Tests.** `test_an_unlock_waits_for_the_commit_through_a_short_wait_for_a_child`, `test_a_bare_tstart_waits_at_its_commit_for_a_name_that_it_gave_back`, and a pipe in `test_a_transaction_that_waits_for_a_user_of_its_unlocked_name_gives_it_back`.

**Cost.** A child that does need the name waits 5 s.

**Left.** A wait for another lock still gives it back at once. On a file every such unlock takes effect at once, so programs may count on that, and to keep the name or raise an error would break them. Keeping it until a deadlock shows would fail whichever client closed the cycle. No update is lost: the commit takes the name again and checks its reads, so whoever had it meanwhile simply comes first.
