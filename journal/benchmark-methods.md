# How the benchmarks work

[The manual](../docs/figures.md) has the figures, and enough of the method to read them. This has the rest, for somebody who changes or doubts a benchmark.

## Trips

A *trip* is the floor of one durable write: a bare exchange with two servers at once, each of which syncs 4 KiB before it answers.
A wait in trips is that wait divided by the median trip of the same run, so it leaves out what the network and the disks cost. The probe shares no code with Larch's network or storage.

```sh
larch bench trip-server --listen 0.0.0.0:7500 --dir /var/lib/larch    # on two of the servers' machines
larch bench clinic --trip db1:7500,db2:7500
```

A trip server admits anyone, so run it only while you measure.

## The clinic

```sh
larch bench clinic --dir "$LARCH_DIR" --rate 5000 --sessions 100 --think 0.2 --warm-up 0 --seconds 1
```

That loads the data, runs, and checks the database. A failed check exits 1. It **replaces** the globals `^ZBPAT`, `^ZBDD`,
`^ZBOR`, `^ZBQ`, `^ZBFILE`, `^ZBAUDIT` and `^ZBCLINIC`. Only one run at a time may use them. `--help` lists the options.

| Action | Does |
|---|---|
| View, 60% | Reads a chart's newest 1 to 8 entries and their definitions, in 37 to 275 dependent requests. A few patients get most views. |
| Open, 40% | Locks the patient, and reads likewise. If the lock is taken, it waits up to 5 s, and is reported apart. |
| Save, after `--think` | Takes an order number, makes 21 writes and unlocks. Twenty a second take the number under a header's lock. |

Beside those, pollers drain a queue, and a definition changes each second. `--style serial` makes one call at a time, and `pipelined` uses pages and `atomic`.
Actions arrive at random, whatever the database does, and a wait runs from its intended start. Percentiles are at most 3% too high.

Every answer is compared with what it must be, and no read may be older than one that its process has had. At the end each acknowledged save must be on file once, with its indexes, dose and message, and no lock may be left.
The fault rig checks whole histories across machines.

### Other hospitals' traffic

`--mix SEED` draws all of these from a seed. Give the same options to the load and to the run.

| Option | Effect |
|---|---|
| `--record-depth 2` or `3` | Charts lie deeper in their global. |
| `--indexed` | Each action first finds its patient by name. |
| `--dictionary-edits N`, `--hot-edits` | Up to 50 definitions change each second, the most read most often. |
| `--tangled-saves` | A save takes repeated and nested locks, and reads between its writes. |
| `--header-saves` | Every save also adds to a file under its header's lock. |
| `--audited-views` | Every view writes a row. |
| `--bursts` | Actions come at four times the mean rate for 250 ms in every 2 s. |

### The M form

With `--mumps`, each session is a `mumps` process, on whichever database the environment names. A save makes 33 writes and lock calls, with 42 reads between them.
`bench/m_clinic.py` runs that on a local file, GT.CM and Larch in turn, 2 ms from the servers. It is much simpler than real programs, which the hospital models.
In either form, `--progress SECONDS` prints the figures as it goes, as for the soak.

### From many machines

```sh
larch bench clinic --agent "$SOCKET" --phase load      # once; or in parts, after --phase clear
larch bench clinic --agent "$SOCKET" --phase run --part "$I/300" --start-at "$UNIX_TIME" --json "part-$I.json"
larch bench merge --agent "$SOCKET" part-*.json --json run.json
bench/plot.py timeline run.json run.png
```

Give every part the same options: `--rate` and `--sessions` are totals, and `I` counts from 0. `merge` adds the histograms and makes the final check.
It fails if a part is missing, unless `--allow-lost-sessions` is given.

## Single requests

These have one request in flight for each session. They replace `^ZBMIX`, and can't tell a stale get.

| `larch bench` | Does |
|---|---|
| `mix` | 55% get, 25% order, 15% set, 5% increment |
| `get`, `set` | Gets, or durable sets |
| `writes` | Each kind of write and lock call in turn, with no contention |
| `lock` | Every session locks one node, reads it, adds one, and unlocks |
| `add` | Every session adds to one file: three reads and two sets under its header's lock |

## The comparison

```sh
./run build
bench/compare.py                                        # every row, against the best peers
bench/plot.py load build/comparison.json load.png
```

It needs 24 cores, 32 GB of memory, Java, micromamba and, for plots, `python3-matplotlib`. It unpacks the peers under `/var/tmp/larch-bench`.

- Each server has 4 cores, and the clients share 8, with Larch's 8 agents. Larch has its defaults, with TLS. The peers are tuned (`bench/systems.py`) and have no TLS. All wait for two disks.
- For "2 ms apart", every byte between two machines passes through `delay-relay`. A run has about 400 saves, so their p99 is noisy.
- For "p99 within 5 ms" the load doubles until it fails, is bisected three times, and is confirmed by fresh runs.
- The clinic's 10,000 patients fit in memory, and 750 sessions share each in-process cache. Separate programs would ask the agent more often.

The peers' drivers (`bench/drivers`) run the same workload code and check every answer, but make no final check. No peer's lock covers a subtree, and none keeps replies to make a retry safe.

| Peer | Locks | Advantages it is given |
|---|---|---|
| ZooKeeper 3.8.0 | A queue of ephemeral znodes | An increment is one blind write. At light load the leader answers reads unconfirmed |
| PostgreSQL 18.6 | A row for a patient; advisory for short ones | Advisory locks aren't replicated |
| etcd 3.5 | A conditional put, or its lock service | An increment is one blind write |
| Valkey 9 | `SET NX`, polled | Locks aren't waited for on replicas |

## The hospital

### Workloads

| `--workloads` | Who does what |
|---|---|
| `thirty` | Four users on four machines take turns at 30 actions, from signing on to signing off. Nobody queues, but every header has changed since its reader last saw it. The figures add up each action's median. |
| `mix` | A working day: 150 terminals, 20 to a machine, make 50 actions a second. A thousandth of the patients get a tenth of them. An *open* locks a chart for ordering, a *view* shows one, and the rest are *saves*. Tasks run meanwhile. |
| `saves` | 32 users on 32 machines repeat one save, flat out and then at half of that rate. `vital` adds to one file, `visit` to three and the task queue, and `phone` to the audit file and a counter. |
| `adds` | They add to one file flat out. Each locks the record that it hopes for before the header, as FileMan does. |
| `crowd` | 256 users repeat `vital` flat out, far beyond what its file can take. |
| `tasks` | One manager and 16 workers go through a backlog. |
| `batch`, `loop`, `report` | One job re-indexes 500 records. Another posts each to an account, under its lock. A third lists 500 of 100,000 cold records, along an index. |
| `stamps` | A job locks each of 500 records, stamps it with the time, and prints its progress. |
| `imports` | A job reads 5,000 nodes from a file, two lines each, as `%GI` does. |
| `screens` | Four users take turns at a screen of twenty lines, each set in `^TMP($JOB)` and then printed. They do it on pipes, and then on pseudo-terminals. |
| `shift` | 120 started processes sign on at one instant. `--shift 3000` is a large site's change of shift. |
| `arrivals` | As many sign on within a second. Each first looks for a free place in a log that is keyed by the time, trying a lock and `$DATA` on each in turn. |

The routines are in `bench/hospital/routines`. They look up each field in a dictionary, run its index and trigger code with `XECUTE`, stamp records with `$HOROLOG` under a lock, and keep scratch in `^TMP($JOB)`.
With `--transactions` a cancellation uses `TSTART`, which GT.CM and 0.7.0 refuse. `--seed` draws other data and traffic, and `--link-ms 20` moves the clients further from the servers.

| In 30 actions | Reads | Writes | Locks | Writes under no lock | Trips on 0.7.0 |
|---|---:|---:|---:|---:|---:|
| Traces of VistA | 24,728 | 1,725 | 266 | 55% | 2,225 |
| The hospital | 24,587 | 1,666 | 268 | 59% | 2,180 |

[The journal](hospital.md) says how those were counted, and where the two differ.

Three smaller benchmarks take the same `--ways`. `bench/m_reports.py` times cold reports of other shapes, `bench/m_views.py` cold views, and `bench/m_shapes.py` small actions that are chosen to be bad for runs.

### Waits and checks

A wait runs from the typing of a line to the end of its screen. A terminal types nothing meanwhile, so a database that can't keep up shows a lower rate.
Afterwards each terminal's lines are typed again, alone, on a local file. That gives the right answers, and the program's own computing, which figures in trips leave out.

- Every dictionary, table and record that only its own user changes must read as it did on the file.
- A chart must show each order and address that was saved before, and none that was typed later. One user at a time has it open, and counters never skip or repeat.
- In the final extract, each saved record exists once, in the right chart, as the file has it. Indexes and headers agree with the records, each audited edit follows the one before, stamps don't go back, and each task ran once or still waits. Nothing else may be there.

A failed check or an M error exits 1.

### On many machines

```sh
bench/m_hospital.py data --patients 100000 data.zwr && larch load data.zwr
# On each machine, after `larch gtm-env`, with I from 0:
bench/m_hospital.py run "part-$I.json" --patients 100000 --terminals 6000 --rate 130 --seconds 300 \
    --part "$I" --parts 300 --trip db1:7500 --trip db2:7500 --workloads mix --breakdown
larch extract > end.zwr && bench/m_hospital.py check end.zwr part-*.json --usage server-* client-*
```

The parts wait for each other before they sign on, warm up, work and sign off. They meet in `^ZMEET` and `^ZMEETAT`.
`--breakdown` says where each kind of action's time went, from the kernel's counts and `LARCH_RUN_LOG`. A process spins briefly as it waits, so the columns can overlap a little.
The files after `--usage` are from `bench/machine_usage.py FILE`, run on each machine. They add the machines' processors, threads, packets and disks.

The data is in globals that begin with `^ZH`, which must be empty at first. Each workload can run once on it, and `check` needs the logs of all of them.
Both keep the log in memory, and `check` also the fields of patients, orders and new records. `check` allows the machines' clocks to differ by `--skew-ms`, which is 10.
