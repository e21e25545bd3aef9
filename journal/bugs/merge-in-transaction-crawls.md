# A `MERGE` in an awaited transaction crawled

**Found by** the tester who checked the record of clients' calls, in the change that caused it.

**How it showed.** One of 4,500 nodes, with no cache, took over 15 s. On 0.8.0 it took 2 s.

**Cause.** [Each read checked all the earlier ones](checked-reads-take-square-time.md).

**Fix.** The same as there.

**Tests.** None measures time.

**Cost.** That case now took 6 s, once.
