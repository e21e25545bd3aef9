# A claim on a whole subtree never got its turn

**Found by** reading `Claims::obstacle_of`, and then on a real cluster.

**How it showed.** Each of 16 nodes had a plain writer, and a transaction that read it for 20 ms and wrote elsewhere. A transaction that walked all 16 committed twice, and then its claim waited until the client's timeout of 10 s.

**Cause.** A claim is not granted while a write in its spans is held back, which is what bounds that write's wait. But claims that only read pass each other, so the narrow ones went on being granted, and each held back another write. The wide one needed an instant with none.

**Fix.** A claim that waits for held writes counts as writing their nodes. Later claims on those nodes then wait for it.

| Busy nodes | Walks in 5 s, before | Longest, s | After | Longest, s |
|---:|---:|---:|---:|---:|
| 2 | 129 | 0.09 | 131 | 0.07 |
| 6 | 43 | 0.40 | 92 | 0.10 |
| 16 | 2 | Timed out | 81 | 0.11 |

Each is one run, on loopback and a busy machine.

**Not built.** If the claim passed later writes, one write could wait for two turns. If readers kept strict order, every claim that reads a dictionary would queue behind the busiest header.

**Test.** `Claims.AWideOneGetsItsTurnThoughReadersKeepSomeWriteInItHeldBack` failed without the fix.
