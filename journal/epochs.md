# Epochs

## The problem

A forced election may lose acknowledged writes, so it must end every session and make fences leap. Three places took a leap of 500,000 in the terms as its sign: the applier, a follower that needed a copy, and the archive at a gap.
That made the size of a term part of the state's format. It could not say where the history had parted, or why, and a promotion of a standby needs both.

## Options

| Where to log it | | |
|---|---|---|
| An input of the state machine | Raft needs it too, and an arbiter has no state | Not built |
| A field of the entry and of the store's position | A second map in Raft's log, and a second path through recovery and the roster | Not built |
| **In the membership** | That already reaches every entry, bookmark, roster and backup. A forced election has to change the votes anyway. | Chosen |

One number would not do. A returning server must ask whether *any* loss lies between its last entry and the start of the leader's log. So the membership lists the last 16, each with its cause, its first term and the last entry that it took over.

A forced election's first entry now has both a membership and recovered deposits. The log in memory had assumed that no entry has both.

## What stays

Forced terms still leap, since a missing server must never reach them. The old guess is in `old_forcing.h`. It judges entries from before state format 6, so that they replay as they did, and terms from before the first listed epoch.

The test of a lost site showed one more fault. A server ignored a forcing while it still believed in its leader, for up to 600 ms, and said yes all the same. It now asks the tool to try again.
