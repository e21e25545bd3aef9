# The size of `src`, and its assertions

**Problem.** Release 0.10.0 was to be no larger than 0.9.0's 111,960 lines, and to have 600 assertions. Near its end it had 121,000 lines and 371. **Both goals were missed.**

## What could go

| Looked for | Found |
|---|---|
| Text that stands twice, in runs of five lines or more | Only includes, and lists of constants that are alike in shape |
| Names that nothing uses | None but a language's hooks, the engine's layouts, and a few calls for tests |
| Code for programs older than 0.9.0 | A flag that holds a place in a message, and three hidden options that login scripts may still pass |

What is left would each cost a promise or a feature, so it stays:

| Could go | Lines | But |
|---|--:|---|
| `state/frozen` | 2,700 | Every release's archives must replay by their own rules. |
| `bench` | 5,100 | `larch bench` is how a site tries its own machines. |
| `gtm/gnp`, by hooking M's locks directly | 590 | The hooks would need the same parsing, of the engine's own lists. |
| `Batch` and `Atomic`, sent as commits | | Clients of 0.9.0 send them, and old entries hold them, so the servers' part would stay. |

## Assertions

128 were added by reading consensus, the state, storage, the feed and the links. The rule was that no message, file or client can make one false, since an assertion in the state stops every server, and again at each replay.
So what a follower's answer says, or a frame on disk, is still refused and not asserted. Raft's bounds on its own log, which only the simulator had checked, now hold in release builds too. None fired in the
simulator, the unit tests or the fixtures of old releases, with or without planted bugs.

## A bound that one seed meets

Eight more bytes in each `Pong` failed two simulated tests of speed: the thirty actions' waits went from at most 42 to 43, and a p99 with stalls from under 100 ms to 164. Sending a zero there passed both again.
So those bounds had held by the luck of their seeds. The bytes stayed, and so did the bounds.
