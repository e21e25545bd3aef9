# What the ports still get wrong, and how to go on

The expected failures are in `tests/process/gateways/test_port_known_issues.py` and `tests/unit/gateways/known_issues_test.cpp`. The plans here come from reading the code, and none has been tried.

## What needs guards inside the process

| Bug | Why the agent can't see it |
|---|---|
| Transactions do nothing | They send no message. |
| An interrupt or a stray timer ends a wait | Its cancel is the same as a timeout's, and no request carries the timeout. |
| A grant crosses a cancel | GT.M can't read it, and an interrupt can come at any moment. |
| A list of 256 names | What arrives is a well-formed short list. `take_lock_list` needs GT.M's whole buffer. |
| A `LOCK` over two regions ignores its timeout | GT.M doesn't look at its timer after it resumes. |
| Two machines share a `$JOB` | The agent could refuse the second, but can't give it another number. |
| Another user poses as the agent | The agent is down. The process must ask who listens, as `user_at_far_end` does. |

- The library mends most of these by answering GT.M itself, in `Conversation`, so that no wait ever crosses a socket. Guards that leave the real connection in place get only transactions, the
  256 names and the timer cheaply. For the waits, the hook on sending would have to do the waiting, and hand GT.M only the outcome.
- To turn unguarded processes away, the guards can mark the hello's banner, of which `parse_hello` reads only bytes 12 to 17. Refuse at `OpenRegion`, whose errors
  already reach the program as text. The expected failures run unguarded, so each needs a guarded twin that passes.
- A guarded hello could also carry a random number for the process, which would replace families and namesakes.

## What the agent or the client library could still mend

- **An OMI update that failed can apply over a later one.** A new connection names no process, so there is nobody to refuse. The note should hold the session's id and secret, and the next start should
  close that session before it serves OMI. `AsyncClient` can't yet close a session that it didn't open. That would also let a GNP process with no locks carry on.
- **A cycle through two regions** is not detected, and **a write on its way can apply just after another region's lease has ended.** One session for each process would end both.
- **A refused process is forgotten** after 16,384 others. One that is seen in `/proc` could be kept for as long as it runs.
- **A frozen cgroup** counts as running. The scan could read `cgroup.events` and `freezer.state`. There is no test, since it needs a cgroup of its own.
- **Stopping another process of its user** can end a silent OMI program's lease, if the agent may not list their files.
- **A stopped program that the agent can't see** is renewed while it waits for a lock, and so keeps its others until that wait ends.
