# After a restore, a restarted server let a watcher copy the data

**Found by** the tester of rights.

**How it showed.** One server of a restored cluster started alone, and gave `backup --allow-stale` to an operator whom `larch rights` had limited to `--watch`.

**Cause.** A restored store has rights, but has counted no change of them. So the `Gatekeeper` never saved what the leader proclaimed, and after a restart it preferred that nothing to its store.

**Fix.** It saves any limits that it hears, and goes by its store until it has heard a leader. That also mends clusters that are already restored, which keeping the count in a restore would not have.

**Tests.** `test_a_restored_server_that_starts_alone_knows_its_operators_limits`.

**Cost.** None.
