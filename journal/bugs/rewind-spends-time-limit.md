# A rewind with no conflict spent `$ZMAXTPTIME`

**Found by** the tester of the clients and connectors. The fix that counted rewound tries had caused it.

**How it showed.** With a limit of 5 s and no rival, a transaction of 3 s that wrote a dot raised `TPTIMEOUT`.

**Cause.** Every rewound try was counted, even one that was rewound only so as to await its calls.

**Fix.** Only a try that was lost to another's write counts, as a file would have made that one too.

**Tests.** `test_zmaxtptime_counts_no_try_that_was_rewound_with_no_conflict`.

**Cost.** None.
