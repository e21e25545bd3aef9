# Spinning before sleeping

**Problem.** A lone durable set took about 820 µs, though its sync takes about 250. It passes a dozen threads, and each
had gone to sleep. On a virtual machine, waking one costs 20 to 70 µs.

**Method.** The set-up of `bench/compare.py` on a quiet 32-core virtual machine, with a switch for each variant in a scratch
build. Runs lasted 0.5 to 2 s. The host drifts by a fifth between batches, so compare only within a table.

| One run each | Lone set, p50 µs | Get from the agent, p50 µs | Hand-overs/s | Mix, 512 sessions: requests/s, p99 ms | Mix, 64 processes |
|---|---|---|---|---|---|
| Never spin | 836 | 90 | 486 | 234,000, 4.3 | 47,000, 2.9 |
| Always 50 µs, as in b67783d's parent | 786 | 12 | 528 | 246,000, 4.3 | 44,000, 2.9 |
| Only after short waits: servers 1 ms, others 50 µs (b67783d) | 492 | 98 | 760 | 242,000, 4.0 | 55,000, 2.4 |

Each wins one column, so 34c951a does both: always 50 µs, and 1 ms in servers and agents while four waits in five end within
that. The adaptive rule alone had a trap. Once client and agent both slept, each wait took over 50 µs, so neither spun again.

With 34c951a, a lone set took 442 to 508 µs in six runs, and the lock made 839 to 891 hand-overs a second. That was the best batch.
Two others had a median of 541 µs in 30 runs (475 to 819), and 550 to 810 hand-overs. In the worst, whose host was busy, a set took
655 to 868 µs and the servers mostly slept.

The rule for backing off, and the clients' limit, [changed later](wake-ups.md).

## Where a lone set's time goes

Medians of timestamps from every process, in µs since the client sent, with everything spinning:

| At the agent | At the leader | Log write begins | Written | Synced | Follower's answer read | Applied | Reply at the agent | At the client |
|---|---|---|---|---|---|---|---|---|
| 6 | 21 | 29 | 155 | 254 | 349 | 370 | 393 | 403 |

Three quarters is the disk, which all three servers shared. A hand-over of a lock is two commits and a read, one after
another, so about 1,100 a second is its limit here. PostgreSQL's advisory locks are neither replicated nor durable, so it
makes one commit. Twice its rate is out of reach while a grant is durable.

## What it costs

| Cores used by the leader, a follower, and 8 agents together | Always 50 µs | Adaptive |
|---|---|---|
| One session that sets without pause | 0.7, 0.4, 0.1 | 2.2 to 2.4, 0.8 to 1.2, 0.4 to 1.0 |
| Clinic, 20,000 requests/s | 0.7, 0.4, 0.3 | 0.7, 0.5, 0.3 |
| Clinic, 80,000 requests/s | 1.4, 0.7, 0.8 | 1.6, 0.8, 0.8 |
| Clinic, 600,000 requests/s | 2.6, 1.2, 2.0 | 2.7, 1.6, 2.2 |

The first row joins two batches. A follower used 2.3 cores in it until its applying thread, which no commit waits for, stopped spinning.
The busiest idle process used 1 to 2.5% of a core.

I feared that spinners would starve each other on a small machine. With all servers, agents and clients on four cores they still
beat never spinning: a set took 737 µs against 918, and the mix made 60,000 requests/s against 55,000, at a p99 of 4.6 ms against 5.2.

## Tried and dropped

Six runs each, against 442 to 508 µs:

| Change | Lone set, µs |
|---|---|
| A limit of 2.5 ms | 451 to 557 |
| Ten times the patience with a slow yield | 418 to 483 |
| Both, and clients spin for 1 ms too (four runs) | 393 to 475 |
| Both, and the log is written by AIO and polled (four runs) | 467 to 524 |

I expected AIO to save a wake-up, and it saved nothing that I could measure. A long spin in clients may gain 30 µs, but it would
make every writing program burn a core.

## On crowded cores (5f412b1)

**Problem.** On a host that kept our virtual cores waiting, a serial save's p99 [rose from 138 to 503 ms](wake-ups.md). I couldn't
crowd the host, so I crowded the guest: three servers, two agents and the clinic at 10,000 requests/s on four cores, beside programs that only
compute. Data was in memory, the variants ran in turn, and the machine's other cores were busy. No real CPU quota was tried.

| Save, p50 and p99 in ms, medians of five | Never spin | Rests of 100 ms | Growing rests |
|---|---|---|---|
| No other program | 15, 22 | 4.6, 14 | 5.0, 14 |
| Four, each busy 15% of the time in bursts of about 3 ms | 29, 62 | 13, 39 | 15, 37 |
| Four, always busy | 26, 64 | 51, 101 | 28, 73 |
| Eight, always busy | 28, 115 | 59, 138 | 43, 113 |
| 2 ms between machines: four in bursts | 155, 182 | 138, 168 | 147, 177 |
| 2 ms between machines: four always busy | 151, 193 | 172, 224 | 147, 186 |

**Spinning is to blame only where a core is always wanted.** There each thread came back from its rest, lost its allowed tenth in a few yields,
and rested again. A save passes a dozen such threads many times. Now a thread weighs its slow yields against the wake-ups that it saved. While it
loses, each rest is four times the last, up to 32 times the first.

I first valued a saved wake-up at 50 µs. That gave up too much beside the bursts (20 and 47 ms), so it is 100 µs.

**The 503 ms is not explained.** With 15% of the cores taken in bursts, spinning still beat sleeping. With half taken and 2 ms between machines, the p99 was
300 ms with no spinning at all, and 335 with the old rule (medians of three). So a chain of this many hops suffers from waiting cores whatever it does. A host's
scheduler may also punish a guest that spins in ways that this test can't show.

## The rules of 0.8.0, and what idle clients cost

Waking a thread takes longer than most of Larch's steps, so a thread looks for its next event for 50 µs before it sleeps, and for up to 1 ms while
two of its waits in three end within that. An event loop learns this for each kind of message that it last sent or received.
It yields in each round, and rests from spinning for about 100 ms once other threads have kept the core for a tenth of its time.
If spinning goes on losing more time than it saves, the rests grow to between 2.5 and 5 s. A process never spins if its set of cores, or a CPU quota on its cgroup or one above it, is
under four cores. The quota is read once.

A client is woken while its reply is still on the way: when its agent lacks only one receipt, or only what a grant brings, and when it is
next for a lock. The agent counts these in `larch_wakings_ahead_total`.

Pings and heartbeats start no spin. Clients send their pings at the same 20 instants of each second, so an agent wakes once for many, and the leader logs them with its next entry.
With 300 idle agents it uses a tenth of a core (`many_agents.py --agents 300 --rate 100 --sessions 300 --packet-us 0 --delay-us 0`).

| Idle clients, each with a connection and a session | 0 | 100 | 300 | 1,000 |
|---|---|---|---|---|
| The agent's share of a core, % | 0.05 | 0.7 | 1.3 | 2.8 |

These are medians of three runs of `bench/idle_agent.py` on a shared 32-core virtual machine. While any OMI program is connected, the
search for stopped ones adds about 1% on a machine with 500 to 1,000 processes.
