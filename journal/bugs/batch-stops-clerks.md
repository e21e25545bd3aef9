# A large M transaction stopped a clerk for seconds

**Got.** One `TSTART` changed 100,000 orders, while a clerk set one 20 times a second. The batch took 14 to 32 s, and the clerk waited up to 13.5.
It took 33 s even if the clerk set only nodes that the batch never used.

**Causes.** A try must see one instant, so it asks the leader about each copy that is newer than that. It took a round trip for every few records, in two ways.

- A commit made every piece that it touched new, even if it was refused. So the next try, which held the turn, asked about each.
- A try asks about the widest surroundings that nobody has written. It guessed their width by trial, a byte at a time, and so half of its questions failed.

I first took it for the agent's copies, since no counter shows these questions.

**Fix.** Only a write that applies makes a piece new. And the leader names the write that it found, so the next question stays clear of it.

| One or two runs each, 2 ms apart, on a busy machine | The batch | The clerk's longest wait |
|---|--:|--:|
| The clerk sets other nodes: before | 33 s | 1.7 s |
| With the write named | 33 s, of which the first try 2.7 and not 31 | 15.1 s |
| With both | 4.0 s | 1.1 s |
| The clerk sets the same nodes, with both | 3.7 and 4.1 s | 1.3 and 1.5 s |

**Test.** `AgentCache.OnlyAWriteThatAppliesMakesALaterCopyNews`. No test counts the questions.

**Cost.** The clerk still waits for one whole try, or two.
