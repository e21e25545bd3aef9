# The GNP port forgot a refused process after 16,384 others (K9)

**Found by** the developers of the port, who listed it as a limit.

**How it showed.** In a unit test only. A process whose locks had gone was served again, and could have written without them.

**Cause.** The list of refused processes was a queue with a fixed length.

**Fix.** An entry goes only once its process is known to have ended: `/proc` no longer has it with that start time, or it was told of its expiry and said goodbye.
The list is swept whenever it has doubled, and at each start. A lock or update whose note can't be made is now refused, where the agent had only logged that.

**Test.** `GatewayProcesses.ARefusedProcessIsForgottenOnlyOnceItHasEnded`.

**Cost.** An unguarded process that is out of the agent's sight and dies with locks keeps its entry and its empty file for good.
