# The C API and the Python package

A chart is 30 to 300 reads, and C++ answers a cached one in about half a microsecond. So a binding's own cost is
most of what a program waits for.

## One kind of call

C needed blocking calls, pipelines, waits that Ctrl-C can end, and event loops. Separate blocking and callback
functions would have doubled the API and still given no interruptible wait. Every request instead returns a call
that can be waited for, polled or watched, and both Python sessions are built on those.

## A native module, not ctypes

One cached get of a four-part reference, over the same C API, in three paired runs on a busy machine:

| Binding | µs |
|---|---|
| ctypes, with no error handling (a throwaway script) | 7.9, 7.9, 5.2 |
| A native module on Python's stable ABI | 0.98, 0.99, 0.62 |

Eight times faster paid for the C++. ctypes callbacks would also have taken the GIL on the thread that renews
leases. pybind11 was not tried: it can't target the stable ABI, which lets one wheel serve Python 3.11 and later.

The wheel is built by a backend of our own that runs CMake and zips the result. setuptools would have had pip fetch
it from an index first, which a clinic's machines may not reach.

## The worst gap: two thread hops

The first version (commit 86b4750) submitted each request to the client's thread, and slept until that thread woke
it. Cached reads were fine, but an uncached get took 532 µs against 424 in C++, and an order 498 against 250. I had
assumed that the conversions would be the cost. In C++ a lone caller runs the event loop itself; the C API could
not, because it must return now and then for signals.

Commit 2b8923c adds a ticket, which runs the loop in slices. Median µs of 2,000 requests from Python, in five paired
runs at a load of about 33 on 32 cores:

| | Through the client's thread | With a ticket |
|---|---|---|
| Uncached get | 229, 246, 187, 205, 499 | 162, 148, 101, 215, 374 |
| Set | 978, 910, 918, 970, 1,526 | 897, 900, 1,065, 1,028, 1,252 |

Reads gained in four runs of five, and are now level with C++. For writes the commit's noise hides any gain. The
price is that a C request may not leave until it is waited for, polled or freed, or 100 ms pass. At first asyncio paid
both hops.

We tried keeping Python's loop awake for 400 µs after each request instead. At a load of 25 to 30 an uncached get
took 1.05 to 3.4 times as long as a blocking one with that, and 1.0 to 2.3 times without. That is no gain that we
could see, for a busy core, so it was not committed.

We also tried removing the first hop: the caller sent its request itself, and the client's thread left the loop after
each answer. These are asyncio's time over the blocking time, in four pairs of runs on eleven cores that other work shared.
Each is the median of 15 alternating rounds of 500 calls.

| | Both hops | The caller sends |
|---|---|---|
| Uncached get | 1.55, 1.56, 1.61, 1.37 | 1.28, 1.22, 1.45, 1.40 |
| Set | 1.28, 1.61, 1.42, 1.35 | 1.24, 1.26, 1.28, 1.34 |

Two turns of Python's loop took only 6 µs, so the gap is wake-ups. This closed at most about a third of it. By our reading
it would also leave a walk's read-ahead, and C calls that nobody waits for, with no thread for up to 50 ms, so it was not
committed.

What worked was to block after all, briefly. A read yields one turn, and if no other read turned up, the loop's thread waits for it
as a blocking caller would. Waiting before the turn would have made a `gather` of reads serial. Uncached gets, in µs, from three
alternating runs of `bench/primitives/run.py --no-cache` at a load of 26 to 28:

| | Blocking | asyncio |
|---|---|---|
| Both hops | 53, 36, 45 | 151, 69, 102 |
| The loop waits | 44, 33, 59 | 43, 48, 40 |

`order` was alike, but for one run at 104 µs against 43. Writes are left alone: a commit is too long to hold a loop for.
The wait has [since been removed](python-blocks.md#the-shortcut-for-lone-reads).

## Exiting with callbacks unanswered

[The client's loop](client-loop.md) has since replaced the choice made here.

An unanswered callback keeps its client's thread alive, and that thread ran callbacks while `exit` destroyed statics.
ThreadSanitizer reported the race in `exit_check` for a return from `main`, for `exit`, and for `exit` on another thread.
The options were weighed by reasoning, and only the last was built.

| At exit | What it breaks |
|---|---|
| Stop the thread | A static session can't close, so its locks last until the lease ends |
| Run the remaining callbacks first | They would be sure to run after `main`'s locals have gone, where before they seldom did |
| Never run another callback | A static whose destructor waits for its callbacks hangs for ever |
| Hold callbacks back for 5 s | That destructor waits 5 s, and a slower exit is as unsafe as before |

An `atexit` handler alone comes too late for statics made after it, such as one inside a callback. The main thread's
`thread_local` objects are destroyed before every static, so one of those starts the hold.

## What `with db.atomic():` does with reads

An atomic group is only conditions and writes. If a get inside the block were a plain read, `x.value =
int(x.value) + 1` would look atomic and lose updates. So each value that the block gets becomes a condition, and a
race raises `ConditionFailed`. Increments stay blind, so that counters cause no conflicts; their sums are known only
after the block.
