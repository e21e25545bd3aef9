# A third forcing reused a term

**Found by** the tester of the membership fixes.

**How it showed.** After three forcings in 12 days, a server that had missed the last came back and undid a write.

**Cause.** The term was the greater of the seconds since 2025 and the highest term plus a million. One leap outran the clock by 11.5 days, and meanwhile two forcings from the same disk met in one term.

**Fix.** The clock now counts microseconds, so a leap outruns it by at most a second, and a forced election takes longer than that. An attachment's id keeps the term's low 32 bits, which is enough to tell leaders apart.

**Not taken.** Letting the seconds choose the remainder keeps forcings apart, but not in order: a server that saw two would still outrank a later one. That rule is now used only if the clock is behind.

**What stays.** With a clock that is behind an earlier forcing's, a server that saw only the earlier one can outrank the rest, which then stop with code 65. Two groups that share no server have nothing but clocks to order them.

**Tests.** `test_a_forcing_takes_a_term_beyond_that_of_a_forcing_that_it_missed`, `LastResort.ItsTermIsBeyondForcingsThatItMissedSecondsAgo`.

**Cost.** Terms have 14 digits afterwards, and take 7 bytes in each entry.
