# An M transaction of over 1.5 s never committed beside a steady writer

**Found by** the tester of stress.

**How it showed.** One of 2 s was still trying after 45 s, with no error.

**Cause.** Every turn ended after 1.5 s, so the waiting write always came first. M tried again without limit.

**Fix.** After a slow try, the client's thread sends `KeepTurn` four times a second, for twice as long as that try took. Each extends the turn by at most 1.5 s, so a dead or frozen holder still loses it soon. A turn ends after a minute in any case, and 1.5 s into a `READ`. A transaction that has lost eight tries, and has been losing for five minutes, raises `LIMIT`.

**Tests.** `test_a_slow_transaction_commits_beside_a_steady_writer`, `test_a_long_turn_ends_before_the_session_of_its_dead_holder`, `ClaimsTest.ATurnThatIsKeptEndsSoonAfterItsHolderFallsSilentOrAtItsLimit` and `LostTries`.

**Cost.** Writers of those nodes wait for as long as the transaction runs, up to a minute, as they do behind a file's last try. Agents and leaders of 0.8.0 drop the new message.

**Weighed.** A longer claim alone would need no message, but others would wait as long behind a frozen process.
