# Upgrades that stop nothing

## The problem

A trial as a buyer found that an upgrade stopped every program, and that the way back was a restore. [Records could already grow](extensible-formats.md), but four things remained.
A leader raised the state's format by itself. A data folder closed to the old release at the first start. A new library's fields would have gone straight into the log.
And an M process handed its `JOB`s an environment that fits only the library that a new package had just replaced.

## Where the format lives

| Option | |
|---|---|
| A logged input, as `RaiseFormat` was | An arbiter applies nothing, so it would never learn. The log's writer would have to decode every payload to close the folder in time. |
| **A field of the membership** | Chosen. Arbiters, rosters, bookmarks, backups and archives carry it already, and the log's writer sees it. Raft gained no logic: a raise is a rearrangement. The applier makes the old input of it. |

The leader raises it only once every member has [closed its folder](bugs/loosened-checks.md) to the old release. Somebody may still start that on a new disk. So each Raft frame names the format of its sender's log.
I first meant an old server to stop when it saw a later one. But a raise may never commit, and the one stranded leader that has it would then stop the two that went back.
So an old server ignores such a sender's requests, as in a partition, and takes its replies, by which it overwrites the raise. `upgrade_test.cpp` tells that story.

## Keeping new fields out of the log

Requests are logged as they come. Libraries could have been told the format, and held back. But that word would pass a leader, a relay and an agent, of any two releases, and one stale copy would part the replicas.
So the server that logs a request cuts it down to the format in force. Members and commands declare the format that added them, and one walk over any message does the rest. It runs only while an upgrade is unconfirmed.

Escrow was the trap. A leader and its keeper reach the new format at different times, so one might vouch for the cut request and the other keep the whole one. Now neither vouches for a request that it has cut, which then waits for its commit.

An open record also wrote a zero byte for each new field, which would have changed `verify`'s digests. Such fields are now left off the end.

## Limits

A review advised logging the limits that decide answers. I didn't. Entries of formats 1 to 5 have none logged, so today's values must stay in the program for ever anyway, and about twenty more are constants that clients check too.
The logged format names them all. `released_limits.cpp` stops the build if one changes. It can't catch a changed rule, and nor could logging have.

## The M library

| Option | |
|---|---|
| Have a new library read an old environment | That holds some seventy offsets into GT.M, and nearly every release has needed more. A job would have to probe the engine as it started. |
| A folder for each release in the package | dpkg deletes the old one. A script could keep it, but only for those who install that way. |
| **`gtm-env` copies the library into its own folder** | Chosen. That folder already names code to load, in `larch.xc`. |

One number stood for the layout of the lease table and of the ranges behind it. With that number changed, an old M process took 120 µs for a cached read, in place of 0.6 µs, on a very busy machine.
Nothing was wrong, but a week of that is an outage. The ranges, which are what is likely to change, now have a number of their own, and a program with another gets private copies.

## The step from 0.7.0

It needs no confirmation. Everything stops anyway, and transactions and runs need format 6, so a forgotten command would have left M broken. The steady mark and suspensions are therefore part of format 6.
With real 0.7.0 programs, I started one new server too early, wrote meanwhile, and then followed the manual. Data, archive and M folder all carried on, and the copy of the backups restored under 0.7.0.

## The next release in CI

A script edits a copy of the sources, so the product has no `#ifdef` for it. A new stored field reaches nearly every file, so it is a second build of the product, of about half an hour of CPU on a busy machine.
On 17 sampled files, `-O2 -g1` took 70 s, and `-O1` and `-O0` 56 s each: the time goes to templates. A precompiled header of the standard library gained nothing.

The test looks for the new fields' text in every stored file. My first version passed for a wrong reason, since the archive is compressed. Only the opposite check, that the text is there after confirming, showed that.

## The stalls that we measured

`tests/rig/upgrade_stalls.py` goes up, back and up again under load. These were its longest locked edits, with three servers on one 32-core machine that other work had overloaded:

| A leader restarts | A follower | An agent | Confirming |
|---|---|---|---|
| 355 ms | 234 ms | 311 ms | 82 ms |

Sixteen programs that queued for one lock waited for up to 1.3 s.
