# The simulator: how to check, and how far to trust it

**Problem.** 100,000 runs must fit in minutes, and each must be checked for linearizability, with kills, merges and ordering calls
that span keys.

**Options.** A search over the orders of a recorded history needs no inside knowledge, but can't be split by key here. We didn't
build it for the simulator. Instead the committed log proposes the order of the writes, and a plain map confirms that this order gives every
answer in real time. A wrong proposal can fail a good run, but can't pass a bad one.

## Its first version was too gentle

It passed 15,000 seeds, but for one false alarm of its own, and also 2,000 seeds with `read_when_deposed` planted. Agents left a deposed leader before they could read
from it, and sessions stuck on a write asked nothing. We added a fault that strands a leader with an agent, and sessions that only read.

Then we took out one rule at a time and ran up to 10,000 seeds.

| Rule taken out | Random seeds | A unit test |
|---|---|---|
| The witness is checked | Caught, seed 29 | Caught |
| Cluster time allows for a fast clock | Caught, seed 43 | Not run |
| A new leader waits out the caches | Caught, seed 2,859 | Not run |
| No vote just after a start | Missed; seed 43 with a fault aimed at it | Caught |
| Only this term's entries commit by counting | Missed; seed 1,256 with runs of toppled leaders | Missed; test added |
| The witness is lowered before a cut | Missed; then seed 4,055 | Missed; test mended |
| Unverified acknowledgements don't count | Missed | Missed; test mended |
| A deposed leader honours its own lease | Missed | Missed; test added |
| An unverified server waits before it votes | Missed | Caught |
| A voucher waits for its entry to commit | Missed | Caught |

So a clean run of random seeds is weak evidence for rules that matter only in a narrow race. Those need scripted stories.

## Bugs that it found

- Two in the rules for doubtful disks, and one in the advice to operators: see `doubtful-disks.md`.
- A deposed leader answered `expired` to a session that its successor had opened, and the client gave the session up (9cdf4bb; 2 of 40,000 seeds gave that symptom).
  Refusals now wait for the lease, like answers.
- With the queue full, a `Cancel` made the leader detach its agent. The agent came back with every client's ping and the same `Cancel`, which kept
  the queue full for ever (1 of 100,000 seeds). It is now dropped, since clients repeat it.
- A session could read through a follower between the commit of its expiry and the leader's applying it (e0ee9d4; 2 of 100,000 seeds).
  We had reasoned that a draft takes effect as of the last applied entry, but by then another server may have applied the expiry. The leader now
  reads for itself while a timeout is unapplied. The rig had not shown it.

## The run of 0.5.0

`larch_sim --seed 200001 --seeds 20000` takes 12 minutes of CPU, or 37 ms for each seed, on a busy 32-core AMD EPYC virtual
machine. Those seeds, and seeds 1 to 50,000, all pass on commit `3a333d3`.
The 20,000 cover 65 simulated hours, 340,000 faults and 19 million checked reads and writes.
They make 55,000 early grants, and 1,900 times a new leader's log lacks one that has been told.
They tell 366,000 writes before their commit, and a new leader recovers 10,000 requests that had a receipt.
A leader calls 4,400 agents back from a silent follower.
The test suite runs the first 1,500.

## The run of 0.6.0

Seeds 10,000,001 to 10,100,000 pass on `64e298f`, and are the ones in the docs. `6c3b12a` then changed only the real store. The first 1,000 of those seeds have the same fingerprint
before and after it, and 10,000 more, from 11,000,001, pass after it.

## A cluster that never came back

One of 12,000 new seeds (7102554 at `f96e7bd`) ended with two live voters that elected nobody. See `retired-keys.md`. It was reported as a told write that never applied, since that check fails before the one for progress.

## A warning that the model brought back

Seed 7501346 at `99045cf` wanted a warning that the log didn't give. The log was right. One session had passed on the warning of a shared grant, and the model then restored
the dead holder's whole subtree, although another session had meanwhile been warned of a sibling and taken it over. It now restores only what that grant took over.

## Three false alarms of 0.7.0

Each was traced at its commit, and passes there with only the simulator mended.

| Seed | What happened | The mistake |
|---|---|---|
| 24371 at `10148eb1` | A set had its leader's receipt, but reached the keeper 118 ms later, behind another session's increment of that key. The keeper may take a set that overwrites, and both were recovered in its order. | The model placed both at the leader's receipt, before the increment had begun. It now places a request at its last receipt. |
| 40644 at `10148eb1` | A server with a bad disk caught up, and died between syncing its log and writing its new admission. Its old witness verified it, until it heard the roll and took itself for replaced. By then two more disks were spoilt, and with three bad disks of five nobody may lead. | It counted as mended once its own roll admitted it. Now every roll must. |
| 71021367 at `496efd4b` | A lock on two names was granted with a warning as it was cancelled. The session's next lock overlapped only the other name, and the library repeated the warning. | `docs/locks.md` allows that, and the model didn't. It now does, while the session holds such a name. |

## The long run of 0.6.0

`larch_sim --seed 32000001 --seeds 100000 --jobs 16 --tallies` passed in seven minutes on a busy 32-core AMD EPYC virtual machine.

| Those 100,000 seeds cover | |
|---|---:|
| Simulated hours | 325 |
| Faults | 1,706,936 |
| Reads and writes checked | 94,491,005 |
| Writes told before their commit | 2,514,633 |
| Locks told from escrow | 863,223 |
| Requests with a receipt that a new leader recovered | 88,211 |
| Early grants that a new leader inherited | 13,825 |
| Reads that a follower answered | 1,213,341 |
| Batches that failed | 32,017 |
| Sessions that expired | 70,649 |
