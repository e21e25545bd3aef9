# A `$QUERY` past a job's own scratch nodes could spin for ever

**Found by** the tester of VistA.

**How it showed.** Processes used a whole core each, ignored `SIGTERM`, and kept their charts locked.

**Cause.** `Globals::read_shared` asked again until a query and a get agreed about a neighbour's marker. A run repeated the query's old answer for ever.

**Fix.** [Every node now lives in Larch](../scratch-globals.md#private-nodes-removed). Both loops that asked again have gone. The test for an old release's marker makes a fixed number of reads.

**Tests.** `test_a_query_ends_in_a_restarted_transaction_whose_neighbour_has_gone` reached the same loop, with no race.

**Cost.** That of removing private nodes.
