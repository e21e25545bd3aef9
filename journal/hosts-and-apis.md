# Giving the library to hosts that load the engine, and to YottaDB's C API

**Problem.** These were the last programs that needed [the GNP port](no-gnp-port.md). The stub looked for an engine once, as a process started, so Node's binding never got the library. And the library stayed out of YottaDB's C API, which locks and commits where no hook saw it.

## Noticing a late engine

| Option | |
|---|---|
| Stand in for `dlopen` | The loader goes by its caller's address for `RUNPATH` and `$ORIGIN`, so every program of the shell would look for its plugins in other places. |
| `LD_AUDIT` | A second libc in every program, and its events come before relocation. |
| Stand in for `gtm_init` | Hosts find it with `dlsym` on the engine's own handle. |
| **Define `__gmon_start__`** | Chosen; the others were only reasoned. Each shared object calls it, if it exists, after relocation and before its own code. The return address says which. |

That also serves `mumps` and linked programs, so the stub lost its own search. Two things had worked by luck:

- A lazily bound import leads to the loader, which writes the real address over a hook at the first call. The library now binds those first.
- A patched instruction reaches 2 GiB. With a hole for the engine and a 4 GiB mapping below it, the library landed out of reach and refused to start. Such jumps now go through a page near the engine.

## The C API

Its reads and writes reach the same function as M's. Only two things go round the table of operations.

**A lock's timeout** is in no request. The probe notes the stack when a timed `ydb_lock_s` or `ydb_lock_incr_s` reads the clock, and so finds the call that passes the timeout on. To hook the exported functions themselves would need a disassembler, or a patch of every caller's import table.

**Transactions.** I first meant to wrap the callback of `ydb_tp_s`, which needs only the public API. But `ydb_tp_st` calls its callback itself. So the probe finds the functions behind the table's entries for `TSTART`, `TCOMMIT` and `TROLLBACK`, and M's hooks go on the API's calls of those. A conflict is raised as the engine's own restart.

The flag that postpones signals is now a thread's own, since YottaDB passes signals between threads by itself. Four threads of a C program and an M process add to one counter in transactions, and lose nothing.

**A find on the way.** This YottaDB was built with link-time optimisation, which made nine copies of the two recursive functions behind `ZWRITE` and `MERGE`. The guard against interrupts patched two, so an interrupted `MERGE` from a variable ran twice, as it did in 0.7.0.
The probe now follows calls among the functions that serve events, which gives exactly those that the symbols name, and tries that `MERGE` before it accepts a build.

CI has no YottaDB. Its stand-in for the API's error handler went, since the library now attaches whole.
