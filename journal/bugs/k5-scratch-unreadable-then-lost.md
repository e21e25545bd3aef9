# Others couldn't read a job's scratch nodes, and its death lost them

**Found by** the tester of the manual's warnings.

**How it showed.** Another M process got `INVALID`, both before and after the job was killed. So did a date that equalled a live `$JOB`.

**Cause.** The nodes were only in the job's memory.

**Fix.** [Every node now lives in Larch](../scratch-globals.md#private-nodes-removed). No mending could have saved what dies with its process.

**Tests.** `test_others_use_a_jobs_nodes_while_it_lives_and_after_it_is_killed`.

**Cost.** That of removing private nodes.

The tests of how seldom a private root waits went with it. One of those, `test_a_run_waits_for_no_new_root`, had been weakened after it failed, and its original was an expected failure.
