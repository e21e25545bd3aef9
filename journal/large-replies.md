# Bounding stored replies by bytes

**Problem.** A session keeps up to 64 unconfirmed replies, and an atomic group's can be over 2 MiB. So a few sessions that
never confirm could fill every server's memory, and go on doing so for an hour after they expired.

The options were weighed by reasoning, and only the last was built.

| Option | Against it |
|---|---|
| The state machine refuses once a total is reached | Logged entries would apply differently, and servers of two versions would part ways in an upgrade |
| Store the sums without their keys | A new stored format, and still up to 250 KiB a reply |
| The leader refuses before the log | Not exact: what is already queued applies |

Refusing before the log has three traps, each with a story in `tests/sim/scenarios/replies_test.cpp`.

- A refused request carries the confirmation that would make room for it. The leader logs that part alone, as a request
  with number 0, which every version already treats as a repeat.
- A client whose reply was lost must get it again, though that very reply fills the budget. So the leader knows each
  session's newest large reply.
- An idle session holds its last reply for ever. The library now confirms a large one after a second. Doing so at once
  would put a commit ahead of a serial caller's next request.

## One budget let one client stop the rest

With a single total, a hoarder filled it and everybody's large groups waited. These too were weighed by reasoning.

| Option | Against it |
|---|---|
| A cap for each session | A hoarder with many sessions passes it |
| A cap for each connection | The leader would forget who holds what at each reconnect and failover |
| A fixed cap for each process | Any figure is too small for a lone bulk job or too large for ten hoarders |
| A process may hold as much as is still free (built) | A lone client gets half of what it had |
