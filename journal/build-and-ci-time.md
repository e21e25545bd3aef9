# Building in batches, and overlapping CI

**Problem.** CI took 45 minutes on 32 cores, and `./run demo` four on a new machine. Half of CI was building. The checks then ran one stage after another, on eight workers that mostly waited: a pytest test uses 0.6 of a core on average.

All figures come from a 32-core machine that other work kept at a load of 20 to 120. So they are CPU time unless they say otherwise, and each is from one run.

## Where a compile goes

For one batch of `server/reads`, 11.5 of 18 s were the front end: headers and template instantiation. `-O0` saved a tenth, and `-g0` less. So the gains had to come from parsing and instantiating less often.

| Change | Gain by itself | |
|---|---|---|
| Compile a folder's files together | Product: 3,714 → 1,821 s. With tests: 5,945 → 3,834 s. These are sums of ninja's times. | Kept |
| `Message`'s copy, move and destructor in one file | A file that uses them all: 22.5 → 2.6 s. Five batches: 132 → 115 s. | Kept |
| The same for `Command` | 115 → 111 s | Not worth a call on the applying path |
| GCC's garbage collector waits for 1 GiB | Four batches: 109 → 91 s at 1.5 GiB, and 96 s at 0.75. A compiler takes 30% more memory. | Kept |
| A precompiled header of 42 standard headers and fmt | Four batches: 55 → 53 s, two of them slower | No. It is 110 MB, which ccache must hash each time. |
| `planted.h` out of `server/leader/path.h` | The planted build takes most objects from ccache, and costs 690 s | Kept |
| Fuzzers link only what they use | 57% of 2,430 s | Kept |
| TSan doesn't build the tests that it never ran | The simulator is a fifth of the ASan build. Not measured under TSan. | Kept |
| clang-tidy on batches | About 160 (an estimate from 22 files) → 55 core-minutes | Kept |
| Huge pages for `malloc` | GCC none, clang-tidy 8% | No |
| Shorter stacks or quarantine in ASan | None, but 13% with no stacks at all | No |
| `-Og` under ASan | A third of the compile | No. Its tests cost as much as its build, and would slow. |

The product now compiles in 1,290 s. Its jobs, laid on 32 cores in ninja's order, end after 57 s. The demo itself runs for about 35 s.

## Batches

CMake's own unity build cuts a target's files into tens, so one new file moves all the later ones, and brings new names together. It also writes absolute paths, which end up in `__FILE__` and keep checkouts from sharing a cache. `cmake/unity.cmake` batches by folder, and splits a large folder by a hash of each name.

Batches are the default everywhere, so that a clash shows at once. About 40 private names had to change. The costs:

- An edit to one file recompiles its batch, for up to 45 s.
- A private name can silently hide an outer one from the next file. A search for such pairs found 17, all harmless. The compiler caught one that wasn't, a test's `Nodes`.
- Nothing proves any longer that each file has all its includes. One that lacks some fails to compile when its batch changes.
- A library's users get whole batches. That pulled Abseil's hash table, which isn't position independent, into the clients' shared libraries, so `outbox.cpp` stays alone. The libraries became 3% smaller.

Some of clang-tidy's checks skip included files, so `tidy.py` joins a batch's text. A neighbour can still hide an unused `using`, so files that have one get that check alone too. A batch that fails is checked file by file.

## The pipeline

Builds run one after another under `SCHED_IDLE`, and each stage's checks start when its build ends. `nice` would not do, since servers run threads at niceness 19. The stages with the longest checks build first.

xdist's default gives a worker a long row of neighbouring tests, and the rig's came last. Tests are now handed out singly, the simulator's and the rig's first, to 16 workers. The simulator's stories took ten minutes a shard under ASan, so there are 16 shards.

| Core-minutes | Build | Checks |
|---|--:|--:|
| `test` | about 50 | 121 |
| `lint` | | 65 |
| `asan` | 110 | 112 |
| `tsan` | 37 | 45 |
| `planted` | 12 | 31 |
| `upgrade` | 73 | 3 |
| `fuzz` | 41 | 2 |

That is 700, before the changes to the garbage collector and the fuzzers, which should take off 60. So 32 cores need 20 minutes if none is ever idle. **The time on a quiet machine has not been measured.** The largest savings left are 0.9.0's build, which has no batches and goes with the next release, and the stories under ASan, at 80.

## Failures by chance

The pytest suite ran twice, and the planted, sanitized and upgrade tests once, at those loads. No test failed by chance. The revocation test of [the second readings](second-readings.md#with-no-second-reader) already waits for the mark that raced with it.

## All checks at once starve the main tests

With each stage's checks starting as soon as it was built, a whole run took 23.5 minutes from a partly warm cache. From a
fully warm one they all ran together, and a server took 61 s to catch up on 900 MB of log, where its test allows 60. The
test stays as it is. The other checks now wait for the main tests. That order has not been timed.
