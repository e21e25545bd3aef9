# The call-outs' 33rd long walk failed

**Found by** the tester of the clients and connectors.

**How it showed.** The manual promised 64 walks. The 33rd of a 2 MB subtree raised `LIMIT`.

**Cause.** Each long walk takes a view, and a session had 32.

**Fix.** In format 7 a session has 64. An earlier change had only weakened the manual.

**Tests.** `test_all_64_walks_may_be_long`.

**Cost.** None. It begins when the upgrade is confirmed.
