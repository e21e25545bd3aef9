# The library inside YottaDB

**Problem.** YottaDB could reach Larch only through the GNP port, with [all its wrong answers](bugs/port-without-guards.md). The library had never been tried in it.

**What was tried.** YottaDB r2.06, built from its sources on x86-64. The probe's program needed no change. These things differ from Debian's GT.M:

| YottaDB | So |
|---|---|
| It is `yottadb` and `libyottadb.so`. | The stub and `Engine` know both names. |
| It calls `longjmp` and `execvpe`. | The hooks go on those. |
| Its `LOCK` sets no timer, and reads the clock between waits. | The library works out the deadline, and sets the engine's flag itself. |
| It heeds `ydb_gbldir` before `gtmgbldir`, so a shell that had it set kept its old database in silence. | `gtm-env` unsets that and its like. |
| `$VIEW("GVFILE")` doesn't open the region. | `gtm-env` asks for the access method, to learn whether the local file needs a rundown. |

**What works.** The tests of the library, its guards, its call-outs and `gtm-env --gnp`, and the random programs beside a local file, but for those below.

**What doesn't.**

- **Deferral.** It calls functions that `imports.cpp` doesn't list, so deferral switches itself off, with a message. Each would have to be judged.
- **The C API and call-ins.** `ydb_lock_s` goes round the table that the guards hook, and a threaded program runs the engine on many threads. The library stays out, but for [the codes of errors](bugs/zydecode-loses-writes-silently.md), and the port turns such a program away by default.
- **A `MERGE` inside a trigger ends the outer `MERGE`** after one node. It does so on a local file with no Larch too.
- **A call-out on a region whose file is missing** is refused as not in Larch, where GT.M raises `DBFILERR`. For a step, [the commit says so](bugs/yottadb-step-on-missing-file.md).

Without the guards, it has no stray timer, but a grant that meets a timeout raises `BADSRVRNETMSG` even for whole seconds. After an agent's restart, a new region raises a network error where GT.M raises `EXPIRED`.

CI has no YottaDB, so nothing guards this against later changes. Run the tests with `gtm_dist` set to its folder.

## The tests again, for 0.10.0

One run of `tests/process/gateways`, less `test_omi.py`, on r2.06 with 41bd865a: 1,099 passed, 7 failed, 5 were skipped, and 2 failed as expected. The chart edit also ran from both packages. None of the seven is a loss or a wrong answer, and they still fail there:

| Tests | Cause |
|---|---|
| Two bounds on a process's memory | It grows once by about 1.2 MB, which is the size of the engine's pool of strings. It then stayed level for 70,000 more names, and for three more passes over the dictionary. |
| Two of a handler in a transaction | YottaDB doesn't serve `$ZTIMEOUT` there, on a local file either. |
| Two of a stop in a commit | Its output closes before the commit ends. Both parts of the transaction applied. |
| A stop in a wait for a lock, after a socket was passed | It exits with 74 and `LKRUNDOWN`, and not with `FORCEDHALT` alone. Its write was kept, and its lock was free in 40 ms. The cause is unknown. |
