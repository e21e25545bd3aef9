# SQL is PostgreSQL's, through a foreign data wrapper

**Problem.** Analysts had no SQL, CSV, JDBC or ODBC. IRIS has its own SQL, and YottaDB has Octo, which doesn't start on Larch: it needs triggers and empty subscripts.

| Option | Why, or why not |
|---|---|
| Make Octo work | About 2,200 lines for triggers and empty subscripts, and every indexed write would pay for them. Not built. |
| Copy into PostgreSQL by the feed | A second copy of 2 TB, which is stale and outside Larch's rights. Not built. |
| A wrapper over the C API's walks | Each walk opens its own view, so a join would see several instants. |
| **A wrapper over the C++ client's pages and views** | Chosen. The servers don't change. It is a package of its own, with the client linked in. |

**Invariants.** A seek may find too much, but never too little, and PostgreSQL tests each row again. Every page of a statement names one view.

## Decisions

- **What "a statement" is.** A view for each scan, or each plan, gives a function that runs once a row another instant each time. So a view lasts until the next statement or the transaction's end. Scans of one plan also share theirs, since a cursor may begin one in a later `FETCH`. It costs a logged `OpenView` for each statement, which is most of a small query's time.
- **One mechanism for seeks.** Each level of subscripts has a list of spans, and conditions intersect those. So constants, headers, indexes beside records, `IN`, ranges, `LIKE` and conditions on later subscripts are all the same skip. Ranges of text are not sought, because M sorts `10` before `007`.
- **Pages** start at 256 nodes, grow fourfold and are read ahead while they are used, and fall back after a long skip. So a record with 20,000 nodes in a multiple costs a scan one page.
- **Errors.** PostgreSQL fails by `longjmp`, so calls to it are fenced, and become exceptions. A broken invariant fails the statement, where `LARCH_CHECK` would restart every connection.
- **Estimates.** A foreign table has no statistics until `ANALYZE`, which reads all of it. The planner then gives a key 200 values. The wrapper tells it that the first subscript is unique, and an import takes the count from the file's header. I first left ranges alone, and a join from 100 records scanned a million: 729 ms. Counting a range's whole numbers made it seek.

## A real dictionary

VistA's whole `^DD` was not to be had, so 11,858 real field definitions were taken from WorldVistA's public builds and init routines, with 1.8 million nodes of its data. None of it is in this repository. `"all"` made 1,486 tables in 1.5 s. A separate Python program read the same nodes by the tables' options, and agreed on all 434,407 rows and 1,008,772 values. That checks the reading, and not the import's choice of options, which was compared with FileMan's manual only.

Another 197 values, in 12 tables, didn't fit: pointers that hold names, a time of 13:60, and `1 DAY` as a number. So real sites need `misfit 'null'`. It is not the default, since a silent null is a wrong count. None of 8,285 values in `date` columns had a time. Dates with no month or day are legal, and so are not misfits.

## Times

`bench/sql.py --clinic`: a million records of two nodes, and three servers on loopback. Other work kept the machine's 32 cores at a load of 20 to 25, so these are rough. Five runs of each:

| | Median | Worst |
|---|---:|---:|
| `larch extract` | 0.86 s | 0.98 s |
| Seven columns as CSV, alternating with that | 1.46 s | 1.92 s |
| All, grouped by two columns | 0.79 s | 0.88 s |
| All, joined to themselves by a pointer | 1.8 s | 2.0 s |
| One record | 1.1 ms | 7.4 ms |
| A range of 1,000 | 3.8 ms | 9.1 ms |
| A name in an index, its record, and the one that it points to | 1.8 ms | 7.3 ms |
| 100 records, and those that they point to | 14 ms | 21 ms |

The goal was a scan in twice an extract's time. The medians give 1.7 times, and the five pairs 1.5 to 2.2. `count(*)` takes as long as an extract, 0.7 s, since pages come one after another. The CSV is bound by the backend's one core, and PostgreSQL takes 0.56 s to print the same rows from a table of its own.

Two things gained nothing that five runs could show, and were dropped: receiving pages on the backend's thread, and faster searches for delimiters and numbers. All three builds took 1.2 to 1.5 s.

The other goal was that a scan doesn't double a clinician's p99, and **the noise left that open.** The clinic ran at 10,000 requests/s on another agent, alone and beside unending scans, five times each. The median p99, in ms, went from 1.2 to 0.6 for a view, 3.9 to 6.9 for an open, and 16 to 24 for a save. But runs alone ranged from 15 to 436 for a save, and beside scans from 14 to 105.

A join that seeks waits one round trip for each outer row, since PostgreSQL 15 hands over one row at a time. An `IN` list has 32 requests under way.

## Tests

Random conditions must give the same on a foreign table as on a local copy. Four faults were tried: no spare day in a range of dates, no view, an unclosed view, and a page that starts after its first node. The tests caught three. The last needed rows with values of their own, which now have a test.
