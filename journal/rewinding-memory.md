# Saving an M process's memory

**Problem.** Every action pays for a checkpoint, and there may be hundreds of processes on a machine. A throwaway tried four ways. These are its median µs for a checkpoint and a rewind.

| Way | Small process | VistA | 100 MB of locals |
|---|---:|---:|---:|
| Copy everything | 55, 100 | 2,700, 4,000 | 57,000, 128,000 |
| `fork` | 550, 1,200 | 4,300, 21,000 | 9,600, 817,000 |
| `mprotect`, and copy at each fault | 57, 5 | System calls failed with `EFAULT` | 21,000, 190 |
| A whole copy, brought up to date by `userfaultfd` and `PAGEMAP_SCAN` | 18, 17 | 480, 620 | 990, 880 |

The best needs Linux 6.7, where Debian 12 has 6.1, and took VistA from 14 MB to 30.

## One copy, in a file

The saved state is a `memfd`, and the engine's memory is a private mapping of it. The kernel copies a page when it is first written, even by a system call. Such a *warm* page is the only kind that exists twice, or that a checkpoint or a rewind looks at. `MADV_DONTNEED` cools it again.

Any kernel's `/proc/self/pagemap` says which pages are no longer the file's. So both kernels share everything but the listing. Soft-dirty bits would be read from the same file, at the same cost, and would make every changed page fault again after each checkpoint.

The price is `fork`: a child sees the file through its cold pages, so its parent's next checkpoint would change its memory. Copying at each `fork` would add 8 ms to a `JOB` of VistA's size. Instead the child inherits a mapping that holds a lock on the file until it runs another program. If that lock is still held, the parent waits for as long as a copy would take, and only then moves to a new file. At first it did not wait, and so copied everything after each `OPEN` of a pipe: forty of those took 8.8 s with 100 MB of locals, and now take 0.24.

## The roofline

We compared a real VistA process's memory between actions. Of 3,830 pages, a warm action changes 60 to 325, about 150 at the mean. All thirty together change only 397. We had expected the string pool to sweep through megabytes.

Here a page costs 0.4 µs to compare or copy, 2.5 to 4 to warm by a fault, and 2 to cool. So with an oracle a checkpoint would take 60 µs. Without one, each page that *might* change must be read, or must fault if it does. This replays the trace in random order:

| Cooled after this many unchanged saves | Faults in an action | Warm pages | Estimated µs |
|---:|---:|---:|---:|
| 1 | 53 | 214 | 300 |
| 4 | 17 | 289 | 185 |
| 16 | 3 | 362 | 155 |
| 32 | 0 | 385 | 155 |

So pages stay warm for 31 saves. That also means that most actions have no fault, and `getrusage` can say so: then no page has become warm, and nothing need be listed.

## Results

Real VistA in runs, for the last 130 of 192 checkpoints, in two processes each, on a machine with more than twice as much work as cores:

| | Listing: median, mean | Comparing 515 warm pages | Whole, median | Memory |
|---|---:|---:|---:|---:|
| No runs | | | | 16.5 MB |
| `PAGEMAP_SCAN` | 5, 22 to 48 µs | 205 to 225 | 237 to 263 | 18.5 to 18.7 |
| `pagemap`, as on Linux 6.1 | 5, 152 to 190 | 215 to 235 | 248 to 268 | 18.7 |

Memory is `Pss_Anon` and the file's blocks. Both rows ran on Linux 7.3: we have not run 6.1 itself. Reading `pagemap` for such an image takes 150 to 800 µs, which is what the fault count saves each time. Moving new memory into the file costs a process 20 ms over its life.

That is twice as quick as the throwaway, and four times the oracle. These might close the gap. Each was tried alone, on 515 pages of which 150 change.

| | µs | |
|---|---:|---|
| Compare, and copy if changed | 225 to 246 | Kept |
| With prefetching | 215 to 236 | |
| Copy without comparing | 176 to 195 | It can't tell what to cool. Comparing at every fourth save would gain 35 µs, in an action of several ms. |
| The oracle | 58 to 61 | |

## Limits

- A collection of the string pool writes most of the heap. So when over a quarter of the image is warm, unchanged pages are cooled at once, and beyond 16 MiB all are. Until that checkpoint the process has its memory twice.
- A collection that falls in a refused try is made again by the next. Our first benchmark made garbage as it waited to be rewound, and with a million locals each rewind then seemed to take 0.3 s.
- A process that only reads takes no checkpoint. Its loops are as quick as without runs, and its start takes 0.5 ms more of 5, for the hooks.
