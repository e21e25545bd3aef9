# On the GNP port, M programs got wrong answers in silence

This covers K1 to K5, K7, K8, K11, and K14 and K15 on the port. They have one cause and one fix.

**Found by** the developers of the port, who listed them as faults of GT.M's client. The tester of the known issues showed them with real programs.

**How it showed.** A rollback undid nothing. A `LOCK` returned without its lock, ignored its timeout, or raised `BADSRVRNETMSG`. Two machines had one `$JOB`. Another user could listen in the agent's place.

**Cause.** Each happens inside GT.M, where no server can see it. The library had mended them, but `gtm-env --gnp` loaded only those guards that need no session.

**Fix.** The port answers one question of Larch's own: where the agent's socket is, and what its databases are called. `gtm-env --gnp` asks it, checks which user answered, and sets up the library.
The library takes over connections to that port, so there is one path and no second copy of any guard. It now runs [inside YottaDB](../inside-yottadb.md) too.
So whoever sends a request to the port has no guards, and no mark in the hello is needed to turn it away. `admit_unguarded` lets such processes in, with [what remains](../no-gnp-port.md).

**Options that lost.**

- Guards around a real connection would have needed their own waiting, their own `$JOB` and their own recovery from an agent's restart.
- To ask only as each process starts would fail every `JOB` during an agent's restart. To ask only in `gtm-env` would spoil a login at that moment. So a process asks if `gtm-env` got no answer.
- A process that gets no answer could wait, but `--gnp` directories are also used with local files and no agent. It could join later, but it may have used its `$JOB` by then.

**Test.** `tests/process/gateways/test_port_guards.py` runs each case with the guards, and without them as an expected failure.
The rig's checker no longer excuses `BADSRVRNETMSG`, its `gnp` programs have two regions and interrupts, and the random programs' lists of locks span regions again.

**Cost.** Programs must see the agent's socket. Their `$JOB` is no process id, their transactions raise errors, and they wait for the cluster as they start.
A process that starts while the agent is down, from a login that was made while it was down, must be started again.
