# A newcomer's trial of the manual

Before 0.8.0, a model that had not seen Larch worked from the manual and `--help` alone, on clusters of one machine. It
did not try the packages or the services.

## What worked as written

- The tutorial.
- Moving in `threeen1f`, a public GT.M benchmark with jobs, locks and transactions, unchanged, from two journaled regions
  while it ran. `larch compare` found the same 52,816 nodes before the switch, and the same 65,162 after going back.
- An upgrade, its undoing, a second upgrade and the confirmation. One M process made 1,236 increments meanwhile, and
  each applied once.
- A promotion that lost 24 writes, which all three old servers listed, and then the move back.
- A restore into three voters and three replicas, by `larch restore --id`.

## What it tripped over

| Trouble | Mend |
|---|---|
| Moving in sent it to the page on restores, whose `--at latest` failed, since a loaded backup has no log. `larch up` then formed an empty cluster in that folder, and `gtm-follow` followed into it. | The latest moment of a load is the load. The page has its own commands, and `gtm-follow` refuses. |
| `gtm-follow --to-end` said that every journal had ended while M processes were still attached. A backup starts new journals, and an idle process doesn't open them. Two such processes later wrote to the old database. | [It waits for them](moving-in-live.md#three-silent-losses). |
| In a shell that had run `gtm-env`, the way back wrote every change to Larch again, and exited 0. | Its first line halts there. |
| "A global directory that names the copy" had no commands. | It has them. |
| `add_subdirectory` needed RocksDB, and added the servers and tests: 889 build steps, where the program needed 125. | A subproject is only the clients. |
| With `LARCH_DIR` exported, `larch status` said only that `/etc/larch/larch.toml` was missing. | It names `--dir` and `--config`. |
| Each old server's note said to enter its lost writes again, which is three times in all. | The note warns that the files overlap. |
| No page said how to restore replicas, what an epoch is, or why the term leaps to 14 digits. | The pages say. |
| `gtm-env` alone ignored `LARCH_AGENT`. `larch verify` called voters replicas. Many metrics' help began "Those". | Each is mended. |

The worst were in examples that no test runs, where one page hands over to another.

## Left as it was

`larch restore --dir` forms one site.
