# Each open walk could keep a megabyte on every server

**Found by** the tester of heavy use.

**How it showed.** 1,536 walks over 3 MB of data took 1.5 GB on each follower, with `memory` at 64 MiB.

**Cause.** A view copies what its entry wrote before it, and nothing added those copies up.

**Fix.** `Views` counts them against half of `memory`, and drops the oldest of the largest, so that walks with small copies don't pay for others. What a view shows is not replicated, so no format changes.

**Test.** `ViewMemory.*`.

**Cost.** Such a walk gets `view_lost`.

**Not taken.** Sharing one copy among an entry's views helps the case that was found, but not one view in each entry.
