# A transaction's second try missed a write for up to 1.5 s

**Found by** a tester.

**How it showed.** A second try polled a node by `$ZUT` and rolled back. In 6 of 20 rounds it missed a write that had been acknowledged up to 779 ms earlier.

**Cause.** The answers that came with its turn served for 1.5 s, and only a list of commands ended them. The gaps that a try had stepped over served for good.

**Fix.** Both serve until the next input, as `Floor` counts them, and for at most 400 ms. A process whose inputs the library can't see uses a turn's answers only for the call that took it. Gaps are then checked as new answers are.

**Left.** Such a process may trust a gap for those 400 ms though it has read the clock. Only a rollback or output shows that. A check at every step would cost a purge a trip for each node.

**Tests.** `NorDoesATurnsAnswerOutlastOne`, `NorAGapThatATryHasSteppedOver`, and the planted bug `remember_past_input`.

**Cost.** A later try reads again after an input, and a process without runs after its first call: up to two trips for each busy node. A try that has stepped over its own kills takes one more trip after each input.
