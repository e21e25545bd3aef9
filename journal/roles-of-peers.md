# A server may send only what its role needs

**The problem.** The manual lets a tiebreaker stand at a clinic, since it holds no data. A tester copied the database with its key.
Refusing that one call would have been no fix. Reading `Core::dispatch` showed three more ways to the data: relay an agent that has
every right, claim the lead and log a membership in which the tiebreaker is a voter, or forge that claim as a voter's on a detour.

**The rule** is in `peer_roles.cpp`. A server without a store copies none. A tiebreaker only answers, and its word on revocations,
rights and operators' actions counts for nothing. Its own refusals of operators are recorded under its name, within the usual limit.

## Detours

In a swap of roles, the third place carries Raft's messages between the sites. Nothing showed who had written one.

| Option | Verdict |
|---|---|
| Take a detour only while no leader is heard | The tiebreaker can bring that about, by answering with a high term. |
| A token that each pair exchanges directly | It is lost if either restarts while their link is broken, which is when it is needed. |
| A secret in the membership | The tiebreaker is sent the membership, and carries entries that hold it. |
| **Sign with the sender's own key** | No state, and no format of stored data. It is one call to OpenSSL's CMS each way. |

A replayed message is harmless, as Raft allows repeats. The entries of a detour still pass through the tiebreaker in the clear.

## A log that is behind

A tiebreaker can be removed, and added again as a voter under the same id. A server that missed both would never hear it lead.
Servers already told each other whom they follow, but only after a promotion. They now always do, and a server's word about
itself doesn't count.

An arbiter votes, can lead and relays agents, so its key can't be made harmless. It only loses the copying, which it never needed.
