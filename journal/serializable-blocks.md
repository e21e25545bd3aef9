# Serializable blocks

This is the design of 0.7.0. [The client's transaction](client-transaction.md) and [Python's blocks](python-blocks.md) replaced it.

Python's `atomic()` made only `get` a condition. So `if slot not in node: node[slot].value = who` gave 210 bookings for 200 slots, and no other read saw the block's writes.

## The condition

| Option | Verdict |
|---|---|
| A span and a hash of its nodes | Exact for a subtree. For a list of children it takes in every descendant, so any write below conflicts, and the work is unbounded. |
| A version for each range | The store keeps none, and a kill would have to leave one behind. |
| **The read itself, and a 128-bit hash of its answer** | It conflicts only if the answer changes. The state machine runs the same `evaluate` as every reader, and a page's limit bounds the work. |

It is a new value of `Test`, with the read encoded in the condition's value, since the fields of a logged type can't change. A page's limit is cut to the least that gives the same answer, so that short pages
count for little against the 16,384 nodes that a group may read.

## Seeing the block's writes

| Option | Verdict |
|---|---|
| A server evaluates each read over the block's writes | Exact, but each read would carry all the writes so far, and no cache could answer. |
| A `Reader` that fetches as `evaluate` steps | Least code, but a round trip and a condition for each child with a large subtree. |
| **Merge the writes into the answers of ordinary reads** (`client/transaction/unsent_updates.cpp`) | A read that no write touches is sent as it is, and caches answer. |

It is written once, in C++, as another handle on the session, so C and Python have no logic of their own. `AtomicBlocks.ABlockThatCommitsWouldHaveReadTheSameAtThatInstant` holds it against a plain map.

## `with db.lock(...)`

A timeout returns `False`, and programs test that with `is`, so it can't become an object that has `__enter__`. But `with False` raises a puzzling `TypeError`. So on a timeout, and only then, `lock` looks at its caller's next
bytecode, and raises `LockTimeout` if that begins a `with`. If a later Python changes the bytecode, the block still doesn't run, and only the exception's type is wrong.
