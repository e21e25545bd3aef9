# A refused program came back to the port under a new name

**Found by** the developers, who listed it as a limit of the port.

**How it showed.** A program in a container wrote to a local journal, lost its connection and its locks, and wrote on.

**Cause.** A process that the agent can't identify in `/proc` is named by its own word on its start, which GT.M changes at a journalled update.

**Fix.** Such processes with one host name and id are a family, and a new member is refused if another is. That ends when a member says goodbye after it was told `EXPIRED`.
A goodbye alone was not trusted, since GT.M may send one as it drops a connection after an error. Dropping the start from the name would let one container's death refuse its running twin.
Of two other ways to write after the locks have gone, both are fixed: [a forgotten process](port-refused-process-forgotten.md), and [a second region](port-two-regions-two-sessions.md).

**Test.** `test_a_process_that_changes_its_start_time_is_still_refused_when_it_reconnects`, and `ARefusedProcessIsRefusedUnderAnotherNameUntilItExits`.

**Cost.** If a container's process dies with locks, the next with its host name and id is refused until it halts.
