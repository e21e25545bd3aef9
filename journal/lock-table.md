# The lock table: one tree, and a referee

**Problem.** [The first table](lock-queues.md) answered every question while it applied a call: whom it yields to, and whether it closes a ring. Each stall that was found added a mechanism, until there were four
(herds, a sieve, queue heads and a ration for searching), and the ration made counts of steps replicated state. So a quicker search needed a new format. Two stalls with lists were still open, rationed calls outlasted their timeouts,
and a wait for a busy ancestor could last for ever. Transactions were about to be built on it.

## What was chosen

| Question | Options | Choice, and why |
|---|---|---|
| Finding conflicts | Sorted maps of names, as before. One tree, whose nodes list who holds and who waits, here or below. | The tree, with one entry for each *session* below a node. Plain counts can't tell "only my own locks are below", nor pass over a session whose locks have all ended. |
| Lists | In every name's queue, as before. Taking names one by one. In one queue at a time. | One queue. Whether any of many lists is free is a test of sets against sets, which no index makes quick, so only the rule could change. Taking names one by one makes deadlocks that the program doesn't have. |
| Passing waits for one's own locks | Exactly those that wait for the caller. All, if it holds an overlapping lock. | All. The exact rule was the second stall, and the loose one is a look along one path. |
| Deadlocks | While applying. Between entries, with the verdict logged. | Logged. It comes 10 ms later, and most waits never cost a search. The ruling names up to 64 other waits on the ring, and is void if one has ended. |
| A busy ancestor | Strict order. Stop newcomers after a while, until it is granted. Stop them for doubling times. | Doubling, and only once the older locks have gone. With the other two, one chart that is open over lunch stops every chart for that long. |
| Waking a crowd | All at once. A ration for each entry. | A ration, in names and not in steps, with heirs exempt. |
| Locks that end together | Removed at once. Delaying their session's next call, as before. Flagged, with a generation in the row's key. | Flagged. The table never answers `retry` now, so nothing in it outlasts a timeout. |
| Clearing a warning | At the holder's next call, as before. When the warned hold ends other than by expiry. | The latter, which is one bit in the hold. |

Only those choices were built. The others were weighed by argument, or are the old table, which is in `src/state/old_locks`.

The referee runs on every replica, though only the leader logs its rulings. The applying thread doesn't know its server's role, and a new leader then needs no warm-up. A search is linear, because a crowd that waits for a crowd goes through
vertices that stand for the beginning and the end of a line. It is not cut into steps: through 30,000 waiting holders it took 13 to 27 ms, and it then pauses for about ten times as long.

## Figures

`apply_bench`, old and new in turn on a 32-core machine at a load of 70. The means are noise there, so times are the median commit, as the median of five runs (three for a million locks).

| | Old | New |
|---|---:|---:|
| An uncontended lock or unlock, with its session's work, µs | 2.0 | 2.2 |
| A hand-over among 10 waiters, µs | 4.1 | 3.0 |
| Among 5,000 | 7.5 | 5.7 |
| An unlock that 30,000 lists of differing ancestors wait for, ms | 11 | 0.04 |
| 3,000 sharers ask for a name above 3,000 lists: seconds of cluster time until all are queued | 18 | 0.3, which is the pace of the calls |
| The longest commit when 30,000 readers are granted, ms | 221 | 25 |
| Taking 1,000 locks in a table of up to a million, ms | 9.5 | 6.8 |
| A restart with a million, s | 3.2 | 3.6 |

These are single runs of `bench/stalls` on that machine.

| | 0.7.0 | New |
|---|---:|---:|
| `busy_ancestor`: seconds until the grant | None in 20 | 1.1 |
| `sharers_above_lists`: seconds until the last timeout of 1 s is told | 19.4 | 1.1 |
| `lists_in_turn` with 15,000: a bystander's longest wait, ms | 160 | 26. Lists insist after a second, so the case ends after 8 turns. |
| `larch locks` with a million, s | 40 | 4.1 |

The listing gained by sending its pages in the binary encoding. They had been built as JSON, parsed, printed and parsed again. Handing a million locks over to format 6 takes 4.4 s, once.

## Wrong guesses

- **That it would be far smaller.** It has 2,400 lines where the old one had 2,556, and the old one stays for old logs. Herds, the sieve and the ration went, and the referee, the rows and the hand-over came. What shrank is the rules: the model that the tests compare it with is exact, where the old one had to adopt the table's choices.
- **That an uncontended call would get cheaper.** Its profile is flat. A quarter is the ledger's rows for the hold and the reply, and much of the rest is the session's. To go further, the ledger must stop hashing each row's key, and a grant must not store a reply.
- **That a list could look at its other names as a newcomer.** Three lists on two names then go round for ever. It looks with its old ticket, and takes a new one only when it moves. If it kept the old one, it could pass an heir that had been told.
- **That only an unlock should clear a warning.** A job that locks, repairs and exits would have been warned for ever. A close clears it too, so the library must still say which grants went unread.
- **That only lists needed a ration.** 30,000 readers still took 96 ms in one entry.

Nodes are not merged along a path, since a split would copy an entry for every sharer. So deep names cost more memory than before, and a new limit bounds the nodes.

## Checks

A brute-force model and two tables, one of which keeps restarting, take the same random calls and foolish rulings. Random logs of formats 1, 2, 4 and 5 must give the digests that release 0.7.0 gave.
The simulator tangles locks, checks that each deadlock is a real ring, and catches five planted bugs. Random seeds caught `put_off_heir` only once in 3,000, so it has a story.

## Room for later

`can_grant` and `take` serve a transaction's locks. "Has anybody held this name since then" fits the tree: stamp a node when a lock on it or below it ends, and fold the stamp into its parent when the node is pruned.

## The rations of format 6

Four kinds of work have a ration in each entry. A name costs two units, one for each subscript, and one for each 64 bytes.

| Work | Units |
|---|---|
| Granting waits for one name, but for heirs | 256, and 512 for each millisecond that the entry adds, up to 4,096 |
| Looking at lists whose turn has come | As many again |
| Removing a session's holds as they end. If they don't all fit, they get an `E` row | 4,096. Up to 16 holds that don't expire always fit. |
| Removing those, by session and in the order granted | 512 for each millisecond, up to 4,096. Each grant also removes as much as it asks for. |
