# One OMI program that hung up in a slow update stalled all the others

**Found by** the tester of the clients and connectors.

**How it showed.** A Kill waited behind a large merge, and its program closed the connection. Another's Get of an unrelated node took 2 s.

**Cause.** Every request waited for every update whose connection had gone.

**Fix.** A request waits only if it touches nodes that such an update may change. After the agent's restart all still wait, since its notes name no nodes.

**Tests.** `test_a_request_for_other_nodes_does_not_wait_for_it`.

**Cost.** Each request works out its span of keys.
