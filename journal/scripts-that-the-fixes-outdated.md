# Four of the finders' scripts that the fixes outdated

Each was run again in a corrected copy, by somebody who wrote none of the fixes.

| Script | Why it no longer says what it did | The copy |
|---|---|---|
| `power/pass-power-cuts` | It fails at its forced election, since it expects sessions to outlast one. `force-verified` now ends them all, as no server can tell whether their writes or locks were lost. Two testers agreed that the script is wrong there. | It opens new sessions after a forcing, and keeps every check of data. It passed twice, with 7 forcings and 122,000 steps. |
| `core/seven_second_cut_far_agent` | It cuts only the addresses in the agent's file. The agent now [dials the members' own](bugs/agent-keeps-dead-alias.md), so it passes without being cut off. | A routing rule bars those too. It passed four times. |
| `core/relayed_large_write_hangs`, `core/relayed_pings_wait` | The same: their agent finds the leader, and nothing is relayed. | With that rule the agent is relayed, and both pass. |

The rig and the simulator give agents the members' own addresses, so their cuts are real.
