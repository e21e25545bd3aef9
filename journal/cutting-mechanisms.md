# Which of the leader's speed mechanisms pay

## The problem

A review of 2476b9e counted 27 speed mechanisms with about 165 constants, and doubted four of the leader's. Each had been added
beside other changes, and measured only on the traffic that it was written for. The rule was to switch each off alone, and to delete it
unless that cost something on other traffic too.

## Method

One build of 2476b9e, with a switch for each that could be turned while it ran. Three servers and 8 agents, pinned as in
`bench/compare.py`, on an otherwise idle 32-core virtual machine; "2 ms" is through `delay-relay`. On and off ran in turn, for 1.5 to 3 s
each, on three fresh clusters. The three figures of each cell are those three runs.

## Rousing the next waiter: cut (b766610)

While a lock changed hands in under 1 ms, the leader sent the next waiter a false refusal, so that its agent and client were spinning
when the grant came.

| Requests/s of `larch bench lock` | On | Off |
|---|---|---|
| Loopback, 3 sessions | 8,157, 7,768, 7,863 | 7,989, 8,608, 7,461 |
| Loopback, 8 sessions, which it was tuned to | 7,688, 7,277, 7,336 | 6,095, 6,275, 6,565 |
| Loopback, 32 sessions | 7,715, 7,821, 7,756 | 7,108, 7,996, 8,032 |
| 2 ms, 8 sessions | 797, 803, 811 | 786, 805, 809 |

It gained 12 to 26% in the one row of the comparison, and nothing beside it. **So the cut costs that row about a seventh.** No clinic runs
on loopback, and it was the last message that the leader sent in disguise. [It came back](hot-lock.md#two-cuts-that-i-took-back) as a message of its own.

## Handing over on steal: cut (cbaa245)

[It never showed a gain](busy-hosts.md): it fired only outside the measured runs. I did not measure it either, since steal can't be
made to order, and a mock would only show that the rule fires. Reading it again gave a reason against. It summed steal over all cores and compared that
with half of one, so on 64 cores 0.8% each passed its first test. The metric stays as a plain counter, with an alert, and the operator
moves the lead. The survey of peers' status had no other user, and went with it.

The two cuts took 212 lines and 10 constants out of `src`.

## Recalling with the lock: kept

I expected to cut this one, since [its first trial](trips-in-a-save.md#the-recall) found nothing for a serial save, and the review blamed the
clinic's think time. Save p50 in ms, 2 ms apart, at 80,000 requests/s:

| | On | Off |
|---|---|---|
| Serial, thinking 0.25 s | 66.1, 67.1, 67.1 | 69.2, 69.2, 69.2 |
| Serial, no thought at all | 67.1, 67.1, 69.2 | 71.3, 69.2, 69.2 |
| Pipelined, thinking 0.25 s | 10.0, 10.0, 10.0 | 12.1, 11.8, 12.1 |
| Pipelined, no thought at all | 10.0, 9.7, 9.7 | 11.8, 11.8, 11.8 |

It saves one round trip whatever the think time, since the recall travels while the lock call does. That is 3% of a serial save and
a sixth of a pipelined one, and the share grows as the rest of a save gets shorter. It is now one class, `EarlyRecalls`, that nothing else depends on.

## Choosing the quickest keeper: kept

With one follower 6 ms away and the other 2 ms, a lone set's p50 was 2.56, 4.85 and 2.56 ms with the choice, and 4.85, 4.98 and 4.98
with the lowest id as keeper. Three servers with one at a distant site is an ordinary plan, and the wrong keeper loses all that escrow gains.
I did not find out why the second run missed; that build still had the old rule for opening an escrow, which noise could fool.
