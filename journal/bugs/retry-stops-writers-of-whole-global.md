# A retry that read six nodes stopped every writer of their global

**Found by** a tester.

**How it showed.** The save of an unrelated chart took 1.2 s.

**Cause.** After two short tries, a block claimed whole globals.

**Fix.** [Its claim grows node by node](report-needs-a-try-for-each-global.md). Only after 16 additions in one global does it take the part in which those lie.

**Tests.** `test_a_retry_claims_no_other_node_of_its_global`.
