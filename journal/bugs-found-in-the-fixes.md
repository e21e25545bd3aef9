# Open bugs that the testers of the fixes found

No fix has been tried for these. The causes are the finders', mostly from reading the code. *New* marks one that a fix of 0.7.0 brought. Each such fix stays, since the bug that it ended lost writes, doubled them, or stopped them with no fault.

| Found by the tester of | Bug | Cause, and a way out |
|---|---|---|
| Membership | An agent doesn't follow a moved name if its file has a numeric address | `stands_for` ties the member's name to the configured address for good. |
| Links | A far, thin link is taken for a dead one | The agent's limit on silence is a fixed 800 ms. |
| | *New:* a link that falls to 1 Mbit/s starves pings, and the client stays with that agent | The allowance has let out 2 MB at the old pace, and `Alive` renews the client's patience without bound. |
| | A new attachment waits behind the old one's calls | `Attach` and `Detached` drain the whole queue first. |

## Doubts about the limits

The checker of the arguments for K18 to K46 agreed with each, with one doubt that is left.
K39's replay of 20 to 30 s has not been measured again.
