# A busy leader whose name had moved let an agent's sessions expire

**Found by** the tester of the operator's tools.

**How it showed.** Under a packet budget and load, the leader's name moved, and an agent restarted. It reached both followers, but the lead never moved, and its sessions expired. With no budget, a rolling restart of agents that still reached the leader did the same.

**Cause.** Any direct `Attach` cancelled all of [the followers' complaints](leader-out-of-reach.md). The busy leader kept sending other agents through followers, in vain, and each came back on its old connection.

**Fix.** A complaint names the epochs of the attachments that failed, and `ReachWatch` keeps count for each agent. An `Attach` cancels only that agent's complaints, also those that come later about its earlier tries.

**Tests.** `Routing.AgentsThatAreSentAwayInVainDoNotHideOneThatCannotReachTheLeader`, and `ReachWatch.*`. `Routing.AgentsThatAreSentAwayInVainDoNotMoveTheLead` guards the case that the cancelling was for.

**Weighed.** Counting only an `Attach` on a new connection would let the lead go round in circles again, since those agents return on old ones.

**Cost.** One more field in `Unreachable`. The leader remembers each agent that has attached for a minute or two.
