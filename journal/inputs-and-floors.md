# An M process keeps a floor, and takes no lease

**Problem.** Half of the hospital's saves waited for another machine's cache, with only eight machines. One frozen agent held up every writer of what it had read.

**Rule.** A process reads at or above a position that was fresh after its last input. [The internals](../docs/internals/news.md#inputs) have it in full, and [another entry](news-from-any-server.md) has the servers' side.

## Choices

| What is an input? | |
|---|---|
| A list of inputs | One that we forget is a stale read. Not built. |
| **All that isn't listed as pure** | Rewinding had that list already. CPU time had to leave it, since it is a clock. Shared memory is read with no call, so a process that has any keeps its leases. |

| How does a process know that news is fresh? | |
|---|---|
| By the time of the agent's request | Two clocks would have to agree with no margin. Not built. |
| **By the agent's count of its requests** | It costs one load, and all of a machine's processes share the next request. |

| Where does the trip go? | |
|---|---|
| Wait before the first read | Every save would gain one. This remains for awaited transactions, and after early reads have failed. |
| **Read early, in a run** | A commit checks the reads anyway. A run that only reads asks in the background, and ends when the answer comes. |

A warm view that commits nothing now waits once where it used not to, unless it computes for a trip. A poller would wait at each turn, so it goes back to leases: 500 polls take at most 25 waits in the simulator.

## Two stale reads

A race of real programs found both before this was switched on. 200 and 400 random seeds had passed.

- **Two places decided whether a run needs a commit.** One checked early reads unless the program had "acted". The other sent nothing unless there was a write or a lock. `TROLLBACK`, or an unlock of a name that wasn't held, fell between them. Now the run itself knows that it has read early, and commits unless it is told that those reads stand.
- **A try's reads were dated no earlier than its claim.** That is true only under a lease. So a run that had waited for a lock read the chart from before the last holder's write, and its commit was accepted.

The random programs now also reread a few nodes after each kind of input.

**Two guards have no test that fails without them.** One counts a leased answer as an input. The other keeps reads off copies until an unawaited call's reply has raised the floor. Bugs planted in each survived a short search of seeds and all the stories, so those were taken out again. The first needs an agent that stops and resumes following within one read, and the second an outage.

## What each change gained

These are the simulator's counts, 2 ms apart. Each row adds to those above it.

| Problem | Change | Before | After |
|---|---|---:|---:|
| A reply from escrow comes 1.3 ms before its news, and the next read waited for that | Only reads that it touches wait. A run guesses those from its last writes. | 2 waits for an add | 1 |
| A busy header is now always cached, and always behind | Its copy counts as a guess once it has cost a try | 3.02 waits for a task | 2.02 |
| News brought the next record in mid-try, so the try forecast a step of 8 and its process stopped forecasting | That record is guessed empty | 2,225 adds a second | 8,348 |
| A turn waited for the news of the turns that it overlapped | It doesn't | 2.23 waits for an add | 2.01 |
| The leader's word that a span was unwritten had no floor, and counted as a leased read | It counts as nothing | 15,849 trips in a real scan of 8,000 records | Under 1,000 |

The first two rows were measured together, and the third along with changes to claims. For the last, I first blamed a change to leases in mid-transaction. That wasn't it, but would have cost as much, so it is now avoided.

**Lost: trying again without a claim** (ea9fe2a2, undone by 8f9ea793). A refusal brings the news, so a claim seemed a wasted trip. It cut the thirty actions' waits from 40.6 to about 37. But at a large site's peak a save took 2.44 tries, against 2.03. The process can't tell a quiet header from a busy one. The leader could say.

## Real programs

f22bb7cf ran against 4b728831 without tips, alternately, on a quiet machine of 32 cores with 8 agents. Three clusters of `bench/m_hospital.py compare` ran at once, and a trip took about 10 ms. The newer build also has the new turns and fetching, so **this is not the gain of floors alone.** It lacks the last two rows above.

| | Before | After |
|---|---:|---:|
| The thirty, ms | 903, 904, 840 | 882, 872, 862 |
| A view's p50, ms | 34, 44, 33 | 33, 33, 36 |
| Its p99 | 192, 201, 190 | 86, 88, 80 |
| An open's p99 | 42, 56, 44 | 34, 55, 32 |
| A save's p99 | 190, 194, 170 | 176, 134, 122 |
| Re-indexed a second | 4,039, 3,837, 4,496 | 3,626, 4,586, 4,458 |
| Contended vitals a second | 807, 796, 827 | 842, 722, 774 |
| **Contended visits** | 150, 250, 220 | 114, 134, 164 |
| **Contended phone edits** | 698, 656, 710 | 576, 620, 631 |
| Adds to one file | 808, 812, 795 | 776, 796, 757 |
| **A crowd's vitals** | 914, 756, 833 | 730, 642, 696 |
| Tasks | 337, 320, 182 | 915, 903, 964 |
| Posted | 1,990, 1,463, 1,509 | 2,321, 1,992, 1,947 |
| Reported cold | 1,755, 1,628, 2,712 | 2,859, 2,251, 1,952 |
| Stamped | 75, 66, 67 | 71, 73, 65 |
| Imported | 1,358, 1,001, 1,037 | 954, 833, 1,066 |
| A screen on a pipe: p50, ms | 12.8, 13.6, 13.8 | 16.6, 14.5, 12.9 |
| Sign-ons at once: p50, ms | 404, 481, 332 | 450, 385, 419 |
| Those logged by time | 2,540, 2,146, 1,949 | 1,443, 1,513, 2,020 |

The bold rows' medians fell by 39%, 11% and 16%. Their cause wasn't found, and they weren't timed again.

## What went, and what stays

Tips and watches are deleted. That added about one wait to the thirty actions' 40 in the simulator, which leaves them at their bound. Early recalls stay. They now serve only clients that lease, but [take 2 ms from their pipelined save](trips-in-a-save.md#the-recall), and news does nothing for those.
