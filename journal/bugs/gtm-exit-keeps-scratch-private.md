# `gtm_exit()` lost a call-in's scratch nodes

**Found by** the tester of M's scratch globals and transactions.

**How it showed.** A host that then called `exec` left only a marker.

**Cause.** The nodes moved to Larch in an exit handler, which such a host never runs.

**Fix.** [Every node now lives in Larch](../scratch-globals.md#private-nodes-removed). Nothing depends on that handler but the early end of the session.

**Tests.** `test_others_use_a_jobs_nodes_while_it_lives_and_after_it_is_killed` shows that they need no exit handler.

**Cost.** That of removing private nodes.

**Left.** Such a host's session, and so its `$JOB`, still lasts until its lease ends.
