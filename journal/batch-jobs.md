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
- Each reply to a job names half of the window as its *grain*. Runs, deferred writes and `larch load` end there. A run does so only within 2 s of one that had to be ended, or that was larger than any action, so an action is never cut.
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

## The jobs that never heeded their grain

A trace of the leader showed a window of 6 KB, and commits of 121 and 342 KB. One in ten of a re-index's applies took over 15 ms. There were two causes:

- These jobs read `$ZUT` every 500 records, as real ones print a dot. That ends a run early. A run was cut only if the last one had had to be ended, so none ever was. The table above measured mostly the rests.
- A job's short last commit is answered from escrow. That reply has no grain, which was taken for none. Now only a request that the leader would pace can lift a grain.

To remember the last two runs was tried first. It brought that to 3 or 4 ms, but two short runs in a row defeated it.

In the simulator, a person's longest wait beside such jobs was 101 ms. The second fix alone left that, and the first alone made it 145 to 254. With both it is at most 53.
The story passed at first without either, because its person always came just as a run had applied.

Alternating runs on a shared machine showed only its noise. So these are three pairs of the old and new builds at the same time, for 20 s a job, without its first 2 s, at a load average of about 100 on 32 cores.

| Beside | A save's p99 before, ms | After | Records a second before | After |
|---|---:|---:|---:|---:|
| Nothing | 117, 92, 69 | 129, 77, 60 | | |
| A re-index | 752, 186, 245 | 546, 148, 141 | 10,182; 17,671; 16,398 | 4,456; 7,312; 8,349 |
| A purge | 617, 623, 189 | 404, 333, 153 | 885; 1,517; 2,657 | 715; 1,465; 2,341 |
| Filling a file | 442, 286, 171 | 346, 225, 158 | 13,010; 17,712; 26,207 | 3,905; 6,951; 15,577 |

The p99 fell in every pair, by 8 to 47%. The jobs paid with 3 to 70% of their speed. On a starved host many applies take 4 ms whatever they hold, which probably keeps the window small. People come first, so the change stays.

## A lock on a whole file

Real M processes locked charts in ten kinds of loop, with holds of up to 2 s, while another locked the whole global. It was granted in all 40 trials, in at most 4 s, also with a timeout of 3 s and retries.
What can still keep it out is [a lock that is always there](bugs/k20-ancestor-starves.md), such as a chart that is left open. No order of grants mends that.

## What stands

- The goal was that the p99 at most doubles. On a starved host it rises 1.9 to 4.3 times, and a quiet one has not been measured.
- A job's first commit is never cut.
- The weighing of single requests stays. It bounds a burst from many sessions that have each sent only one, which no judgement of senders can.
- A program of 0.9.0 ignores the grain, and a transaction can't heed it. They get only the rests.
- A flood of small requests is not paced.
