# GNP and OMI in the agent

## Shape

Each protocol is a parser and a translator with no I/O, behind one shell on its own thread that is an ordinary client of
the agent's socket. The other choice was to call the agent's core directly, which would save a hop on a miss, but would
need a second copy of the session logic. A hit costs no hop either way, as the client library holds copies of ranges.
That was reasoned, not measured.

## Spin or sleep after a reply

A cached read is one loopback round trip, so I expected a 150 µs spin to pay for itself by saving a wake-up. It didn't.
A real `mumps` process read one cached node; each figure is the median of 21 rounds of 1,000, and each range is over
ten runs. The machine was busy (load average about 50 on 32 cores).

| Server | µs a request |
|---|---:|
| A few lines of C that send a fixed reply, blocking | 19–27 |
| The same, spinning | 36–71 |
| Larch, spinning for 150 µs (commit 0700709) | 27–29 |
| Larch, sleeping | 22–26 |

The likely reason is that a server that sleeps shares its core with the program, while one that spins has to wake the
program on another. So 0.1.0 slept.

That was the wrong machine to ask. On an idle one the two take a core each, both of which halt between requests, and a cached
get took 110 µs. With a load average of 7, three runs each in turn gave 92 to 104 µs sleeping and 41 to 45 spinning. The gateway now spins
like every other loop, which backs off by itself on a busy machine.

## Values near 32,767 bytes

I feared that a `$QUERY` reply with a long key and a long value would overrun GT.M's buffer, and declared a record limit of
33,790 to enlarge it. GT.M then stopped checking lengths, and crashed on a 65,000-byte `SET`: it seems to read the limit
as signed. At 32,767 it refuses longer values itself, and a `$QUERY` of a 1,010-byte subscript with a full value works,
with GT.M's heap checks on.

## What the random programs found

Data agreed with a local file from the first run. Locks didn't, and each difference was in GT.M's client.

- A `LOCK` that waited for a local name and then found its remote name taken lost all its locks with `NETLCKFAIL`,
  against GT.M's own server too. Larch now waits instead of answering "blocked". GT.M ignores its timeout during that
  wait, so it is cut off at 10 s.
- `LOCK (^A,^B):0` over two remote regions raised `BADSRVRNETMSG`. I made three wrong guesses from `strace`: that GT.M
  cancels without reading replies, that the regions must agree, and that the reply to a cancel came too soon. Each fix
  failed within 200 lines of the same program. The client's published source showed that any reply after a refusal is
  mishandled. So a refusal now waits 25 ms for the other regions' grants. Two refusals can still fail. Answering
  "granted" for the second would hide that, but I won't send a false grant, so the limit is documented and the random
  programs keep each list to one region.
- After `ZALLOCATE ^TMP` and `LOCK`, a local name was free in a directory with remote regions and held in one without. No
  message about it reaches Larch, and I didn't find the cause. The random programs no longer lock local names.

With those, 24 seeds of 2,000 data lines and 24 of 500 lock lines agree.

## Timeouts that GT.M never sends

- Larch fails a wait that closes a cycle at once, but a timed `LOCK` expects `$TEST=0`, and most programs would die of an
  error. So the translator tries again for 10 s before it reports the deadlock.
- A grant that lands as GT.M's timer fires can break the client, so no wait is answered within 30 ms of a whole second.
  60 processes fought in pairs for 40 s, with 1 s timeouts and holds of 0.94 to 1.06 s: 1,197 grants, 1,029 timeouts,
  no error and no overlap. I didn't run it without the margin.

## A timeout that runs out before the first reply

GT.M ignores its timer until it hears "blocked". If a cut-off has outlasted the timeout, it then asks to wait and cancels, some microseconds apart.
A reply that lands between the two raises `BADSRVRNETMSG`, and two replies in one read hang it.

| Option | Result |
|---|---|
| Pause 25 ms between the two replies (bad2945) | Passed on a calm machine, and failed one run in six beside busy loops. No pause is long enough for a process without a core. |
| An urgent byte between the replies, since a read stops at one | Not built. By its published source, the client would then lose the event that ends its read. |
| Ask the kernel whether the program's socket has been read | Not built. It ends the hang, but not the `BADSRVRNETMSG`. |
| **Answer a wait only while its process sleeps and has sent nothing more** | Chosen. The process can't sleep between its request and its cancel. It costs no further read of `/proc`. |

I had taken the first for a fix, since its test failed before it and passed after. That test left the scheduler to make the race, and more load didn't make it likelier: eight runs
beside twice as many loops all passed. A preloaded library that stalls the program around its socket calls made the paused version fail three runs of three. It also failed three of three with no expiry at all,
which I hadn't suspected: a grant races the cancel just as an error does.

Reading the client's source also showed that it takes an error which crosses its cancel as the cancel's reply. Larch sent a second reply, which the program would read as the answer to its
next request. Now it sends none.

A `LOCK` over two regions has one more such reply: the client suspends the region that granted, while its timer runs. A starved run of the suite showed a
`BADSRVRNETMSG` there, and pausing every server for 1.5 s hung the program three times in three. That reply now follows the rules of a grant.

## Seeing a stopped program

GNP's handshake names a process, but a container's ids aren't the agent's, and OMI names none. So a thread lists stopped
processes in `/proc` and matches their sockets to connections. With two scans a second, an agent with one idle program
used 3.9% of a core among 487 processes. With one scan a second it used 1.2% among 552.

## A process that reconnects

GT.M reconnects by itself after a network error, so an expiry must belong to the process and not to its session. 0.3.0 kept a flag
for connected processes, and beside it a list of those that were seen stopped and in doubt. That missed whoever lost locks in another way.
There is now one table of processes, by machine, id and start time. Each of these let a process write without its locks:

| Way | Now |
|---|---|
| It dropped a connection that held locks | Refused |
| It cancelled a grant as it woke, and dropped the connection before the agent heard of the expiry | Doubt at the close is enough to refuse it. I had expected the first row to cover this; a real `mumps` showed otherwise. |
| It woke, and wrote through a new region before the old one's expiry was heard | The write waits for every session to be live |
| A grant that was held back while it was stopped was told after its lease | The cluster is asked again |
| The agent restarted, and it wrote through a region other than that of its locks | Refused, from a note that the last start left |

For the last, looking in `/proc` for the process's dead sockets would need no file, but an agent under its own user may not list them.
Refusing every lock holder after a restart is simpler, but would stop the programs with one region, which GT.M does tell.
One session for all of a process's regions would also cover a write in flight, but GT.M waits for locks in several regions at once,
and a session waits for one call at a time. None of the three was built.

## One session for an OMI connection

At first each client id that held a lock had a session of its own, and data requests, which name no client, went in the
first. If an operator ended another of them, a write that was sent while its lease still looked good, and then delayed,
applied after its locks had gone. `AWriteInFlightWhenAnyClientsLocksExpireIsRefused` failed on that code once it no longer
put the session in doubt first.

| Option | Exact | Cost |
|---|---|---|
| Stop renewing all the sessions once one is told that it is ending | No: the others last one renewal longer | |
| A condition on each write, that the other sessions are open | Yes | A new kind of log entry, which a server of 0.1.0 can't read in a rolling upgrade, and an id for each holder in each write |
| One session, and the translator keeps its clients apart | Yes | The 20,000 names of a session are shared by its clients, and operators don't see client ids |

I chose the last, by reasoning; the others were not built. It works because OMI's Lock never waits, so no queue or
search for deadlocks is needed in the translator.

## Fuzzing

Seven minutes each under ASan and UBSan found nothing: 1.8 million inputs for GNP and 1.1 million for OMI.

## Who is at the other end of a loopback port

The ports admitted every user, while the socket beside them had a mode. TCP has no `SO_PEERCRED`, but `sock_diag` gives the user of the far socket in one
question to the kernel. `/proc/net/tcp` has the same fact, at the cost of a scan of every socket for each connection. Two answers of the kernel's are traps.
A socket that its program has closed loses its inode and can be reported as root's, so a refused user could have sent its writes and closed before the check.
And for want of the connection, the kernel reports a listener on that port. Both are refused, and the first has a test.

The kernel gives a user and no groups, so they come from the user database. A process's own groups would be more exact, but an agent that is not root can't tell which process it is.

## Another user's frozen OMI program

The agent learnt who had a socket from `/proc/PID/fd`, which it can't read for another user, as the package runs it. GT.M names its process id, but OMI doesn't.

| Option | Why not, or why |
|---|---|
| Give the agent `CAP_SYS_PTRACE` and `CAP_DAC_READ_SEARCH` | It is exact, but the agent could then read every process and file of the machine. |
| End the lease of any connection that is silent for 10 s | It breaks every program that holds a lock while its user thinks. |
| Believe the client id, which the standard says is `$JOB` | It misses programs that number their clients otherwise, and those that act for many. |
| Suspect every stopped process of the socket's user that can't be ruled out | Chosen, with the client id where it names a process of that user. |

A wrong suspicion ends a lease, which fences the program and tells it so. A missed one is a stuck lock. So the rule errs on the first side.

## An increment's fractions

`$INCREMENT(^S,10/3)` failed at its fourth call, because sums had to be exact. There were two ways to relax that: cut the exact sum to 18 digits, or cut the smaller
operand first, as GT.M does. The first changes no answer that used to succeed, which would have needed no care with caches or old logs. But it differs from GT.M as soon as signs are mixed:
13.3333333333333333 less 3.33333333333333333 is 9.99999999999999997 in the first, and 10 in GT.M. An unmodified program should get what its own `+` gives, so Larch follows GT.M, and a test
compares 1,500 random sums with it. Logs from before state format 4 replay with exact sums, and an agent drops a cached range instead of patching it wherever the two differ.

## YottaDB

Debian has no YottaDB, so I built its r2.07 development sources by hand, and ran the port's 43 tests on it. They passed unchanged. Its reverse `$QUERY` has one trap, which its source showed:
an empty last subscript stands before its siblings, where in Larch's reverse query it stands after them.
