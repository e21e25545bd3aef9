# Real FileMan

FileMan 22.2 from WorldVistA/VistA-M, with Kernel's `%ZOSV` and `XLF*`, was initialised by `DINIT` on a local file, extracted and loaded. None of it is in this repository.
The test file has 200 records, five fields, a multiple and three indexes. Each answer, and the indexes at the end, were checked.

| Action | Call | Reads | Sets and kills, with those of `^TMP` | Locks |
|---|---|---:|---:|---:|
| Look up | `$$FIND1^DIC` | 33 | 0 | 0 |
| Read | `GETS^DIQ` | 110 | 0 | 0 |
| List 20 | `LIST^DIC` | 392 | 0 | 0 |
| Add, with a subrecord | `UPDATE^DIE` | 264 | 65 | 6 |
| Edit | `FILE^DIE` | 22 | 6 | 1 |
| Delete | `^DIK` | 108 | 20 | 1 |
| Re-index | `IXALL^DIK` | 6,079 | 616 | 2 |

## Times

They are in ms, as ranges of medians over three runs, with old and new in turn. The machine was shared, with a load of 40 to 70, and a trip took 2.9 to 5.5 ms at 2 ms apart and 1 to 3 ms on loopback.
[The guide](#figures-of-060) has the local file's rows, and the new ones at 2 ms.

| | Look up | List | Add | Edit | Delete | Re-index |
|---|---:|---:|---:|---:|---:|---:|
| 0.5.0, 2 ms apart | 1.4–1.7 | 13–23 | 85–107 | 13–17 | 40–49 | 2,200–2,700 |
| 0.5.0, loopback | 1.1–1.9 | 10–21 | 21–74 | 2.3–4.8 | 6.6–15 | 480–670 |
| The library, loopback | 0.13–0.16 | 1.3–1.4 | 12–16 | 1.6–2.6 | 3.8–4.9 | 300–370 |
| With passing reads, loopback | 0.08–0.14 | 0.9–1.4 | 4.8–7.8 | 1.1–1.7 | 1.2–2.0 | 17–29 |

- Look-ups and lists take 1.3 to 2.1 times a local file's in the same run, and are about ten times quicker than before. The aim was 3.
- With passing reads, a re-index is 56 to 80 times quicker than before. The aim was 30.
- **An add is 3.1 to 4.6 times quicker, and the aim was 5.** Three more pairs, under heavier load, gave 3.5, 4.0 and 6.0.

## The profile

To count waits on a noisy machine, I put the servers 20 ms apart and used GT.M's `VIEW "TRACE"`, which gives each line's elapsed time. With passing reads, only two lines of an add took over 2 ms.

| Line | Times in an add | Before locks and batches went into escrow | After |
|---|---:|---:|---:|
| `LOCK+3^DILF` | 4 | 169 ms | 103 ms |
| The output | 1 | 42 ms | 24 ms |

So an add is five round trips, and its reads cost none. The four are the locks of the new record and of the file's header, and then the same two in the multiple. FileMan has unlocked the record by then,
so none is covered. A lock's answer decides what the program does next, so it can't be deferred. The add could gain more only if an agent could grant an uncontended lock by itself.
I expected five waits against about 30 to give six times. At 2 ms each of the five took 4 to 5 ms, where a trip was about 3, and I have not found why.

## A second set of runs

These ran cc28a88 and 0.5.0 in turn, five times, 2 ms apart, on a machine with a load of 31 to 40. A trip took 2.8 to 4.7 ms. The file and its driver were written anew, to the same shape.
A figure is the median of 40 actions, or of 3 for a re-index, and each write action ends with a line of output.

| ms | Look up | List | Add | Delete | Re-index |
|---|---:|---:|---:|---:|---:|
| A local file | 0.05–0.09 | 0.48–0.78 | 0.53–0.73 | 0.07–0.11 | 3.8–5.8 |
| 0.5.0 | 1.1–2.1 | 13–19 | 88–130 | 41–53 | 2,400–3,000 |
| The library | 0.10–0.12 | 0.67–1.14 | 68–89 | 20–31 | 1,700–2,500 |
| With passing reads | 0.11–0.14 | 0.89–1.23 | 13–26 | 3.1–5.3 | 22–36 |

With passing reads an add was 9.1, 6.1, 4.2, 9.0 and 5.9 times quicker than in 0.5.0, so **four runs of five met the aim.** A re-index was 67 to 115 times quicker.
At best an add took 13 ms, which is its five round trips. So the longer waits above were probably the busy machine's.

## Many processes adding to one file

Four agents, 2 ms apart, for 10 s. Each cell has two single runs: one before locks went into escrow, and one after it, when the disk was much busier.

| Adds a second | 40 processes | 300 processes |
|---|---:|---:|
| 0.5.0 | 52 and 37 | 44 and 32 |
| The library | 68 and 34 | 53 and 25 |
| With passing reads | 73 and 24 | 65 and 20 |

This is not solved, and the second runs are too noisy to say whether escrow made it worse. FileMan locks the record that it hopes to add before it locks the header (`DICA3`). So processes probably queue on
one name, find that record taken, and move on to queue for the next. In 42 to 69% of the batches that reads had passed, another session's write overtook a range that had been read, and no lease lapsed. No index or header was ever wrong.

In the second set of runs, one run each, 40 and 300 processes made 53 and 48 adds a second on 0.5.0, 35 and 32 with the library, and 55 and 48 with passing reads. Two more runs with 40 gave 62 and 32 on 0.5.0,
and 70 and 68 with the library. So the rate still falls by about a tenth, and the releases can't be told apart.

## Figures of 0.6.0

FileMan works on a file of 200 records with three indexes and a multiple. One process repeats each action, 2 ms from the servers, and writes a line after each write action.
These are ranges of the medians of five runs, in ms, on a machine with a load of 31 to 40 from other work, where a trip took 2.8 to 4.7 ms.

| | Look up | List 20 | Add | Delete | Re-index |
|---|---:|---:|---:|---:|---:|
| A local file | 0.05–0.09 | 0.48–0.78 | 0.53–0.73 | 0.07–0.11 | 3.8–5.8 |
| Larch, with the library | 0.10–0.12 | 0.67–1.14 | 68–89 | 20–31 | 1,700–2,500 |

Adds to one FileMan file take turns under its locks. Forty processes together made 35 to 70 a second, and 300 made about a tenth fewer in the same run.
