# A `KILL` through a test system's directory killed production's global

**Found by** the tester of the clients. In production's shell, `SET $ZGBLDIR="test/larch.gld" KILL ^PAT` acted on production, with no error.

**Cause.** Every `larch.gld` named the same file, and the agent comes from the environment. The library is told only that file's name as a region opens.

**Fix.** `gtm-env` puts hashes of its folder and of the agent into the name. A process refuses such a name unless one of them is its own. Either is enough, since a folder may be made again for another agent,
and a copy of a directory keeps its name. `/larch.dat` in a directory of one's own still means the process's own agent.

**Test.** `test_a_directory_that_was_made_for_another_agent_is_refused`, `test_a_shell_keeps_its_directory_when_that_is_made_again_for_another_agent`.

**Cost.** A directory in another folder for another agent of the same cluster is refused too, as nothing in it can name the cluster while the agent is away.
