# Batch jobs yield to people

**Problem.** Four purges of cold data raised a save's p99 from 62 ms to 1,902, and four loops that fill a file to 445.

**Cause.** A job's run lasts up to 250 ms and commits all that it wrote. One commit of a purge took the store's writer up to 420 ms, and a save passes that thread about four times.
The leader judged requests by their size. A purge's are short, so four went in at once. And while the followers lagged, a person's save of over 8 KiB waited behind the job.

## The options

| Option | Verdict |
|---|---|
| Admit a job's requests singly, with rests | Not enough. If one takes 200 ms, the p99 is over 200 ms unless the job gets under 1% of the time. |
| Split them at the leader | A run's reads hold for one instant, so it can't be split there. |
| Let the job watch its own waits | The store writes behind, so the next commit pays, and that is somebody else's. |
| **The leader times its store, and tells the job how much to send** | Chosen. |

## The rule

- A session is a *job* once it has written about 1,300 nodes at once, or 300 a second for long, or one large request has held up the store. It stays one until it nearly stops.
- While people write, jobs share a window of unapplied work. It shrinks whenever an apply takes over 4 ms soon after a job's request, and grows as their requests pass. With no people there is no window.
- Each reply to a job names half of the window as its *grain*. Runs, deferred writes and `larch load` end there. A run does so only if the last one had to be ended too, so an action is never cut.
- What can't be cut, such as a large value, is followed by a rest as long as it took.
- Only jobs trickle while the followers lag.

**A wrong guess** was to let people's large writes always go first. Among equal writers, those that had been judged jobs then got no turn at all. The two lines now alternate. And a job's small requests never wait, since one may be an unlock.

## Measured

100 terminals make 50 actions a second beside four jobs, on data six times the servers' memory. These are single runs of 10 s, the job's start included, on a machine with a load average of 50 to 60.

| Beside | A save's p99 before, ms | After | Records a second before | After |
|---|---:|---:|---:|---:|
| Nothing | 62 | 65 and 76 | | |
| A purge | 1,902 | 179 and 271 | 3,065 | 3,138 and 3,536 |
| A re-index | 138 | 111 | 37,559 | 21,817 |
| Filling a file | 445 | 161 and 323 | 20,209 | 17,262 and 31,053 |
| Values of 500 KB | | 221 | | 136 MB |
| `larch load` | | 246 | | 108,000 nodes |

## What stands

- The goal was that the p99 at most doubles. It rises two to four times.
- The weighing of single requests stays. It bounds a burst from many sessions that have each sent only one, which no judgement of senders can.
- A program of 0.9.0 ignores the grain, and a transaction can't heed it. They get only the rests.
- A flood of small requests is not paced.
- A lock on a whole file has no turn of its own.
