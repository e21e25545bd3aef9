# Agents took a process that was left behind for the leader

**Found by** the tester of the replicated core.

**How it showed.** A moved id became the leader. Agents attached to its old process again and again, and every session expired.

**Cause.** `Servers::best_way` took any link with the leader's id for the direct way, whatever that process said itself.

**Fix.** A process that doesn't claim the lead gets one try, and after a refusal the agent goes through a follower. A link that stays out of step with the leader is dialled again, so its name is looked up.
We kept the one try because a follower's word often comes just before the leader's own, and a detour costs a crowd of agents a second attachment each.

**Tests.** `AgentsServers.AProcessThatWasLeftBehindIsNotTakenForTheLeader`, `AgentsServers.ANameThatLeadsToALeftOverOrAnotherServerIsLookedUpAgain`, `MovedName.AgentsFollowTheNewProcessWhenItLeads`.

**Cost.** While a member is cut off from the leader, each agent makes a TLS handshake with it every 2 to 4 s.
