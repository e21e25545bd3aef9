# A terminal showed nothing for a transaction of 2 s

**Found by** the tester of M at terminals.

**How it showed.** Beside a writer of five updates a second, it had neither committed nor failed after 60 s.

**Cause.** That of [the same find under stress](long-transaction-never-commits.md): each turn ended after 1.5 s.

**Fix.** The same. A live holder's turn grows, and the tries have a bound.

**Tests.** `test_a_slow_transaction_commits_beside_a_steady_writer`.

**Cost.** The same.
