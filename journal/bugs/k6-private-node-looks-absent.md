# Other clients found a job's scratch nodes absent

**Found by** the tester of the manual's warnings.

**How it showed.** Python read nothing, and its kill succeeded and changed nothing.

**Cause.** Larch had only a marker, which only M understood.

**Fix.** [Every node now lives in Larch](../scratch-globals.md#private-nodes-removed). No new marker is written.

**Tests.** `test_any_client_reaches_a_jobs_node`, which was an expected failure.

**Cost.** That of removing private nodes.

**Left.** For a job that still runs 0.8.0, or was killed while it did, clients other than M see just its marker.
