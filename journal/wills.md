# A note is in a file before the program has the answer

**Problem.** Notes of charts waited in the process until its next ping or its close. Testers lost them by `kill -9`, by returning from `main`, by a pipe into `head`, by halting while the agent was down, and by restarting an agent under its OMI programs.

| Option | Verdict |
|---|---|
| At exit, send the notes and await the `Pong` | A trip at each exit, and it misses kills, `exec` and outages. |
| Send each note to the agent before the answer | It is lost if the agent dies before it has written it, and cached reads would wake the agent. |
| A mapped ring that the agent owns, which sends all notes | The best in the end: no system call, and the agent names the session. But each connection needs a descriptor of its own from the agent, a full ring must block or widen, and the M library takes shared memory for an input. The old path must stay for 0.10.0's programs anyway. |
| **The process appends to a locked file, and the agent sends what an ended process has left** | Chosen. The usual path is unchanged, no trip is added, and the agent's next start finds the same files. |

- `flock` ends at a kill, an exit and an `exec` alike, and needs no process id, which a container hides. A forked child that lives on delays its parent's will, and loses nothing.
- The same lock tells the agent that a process of `--reopen` has died, which a closed socket doesn't.
- A will doesn't say which of its visits were logged. They come out with the same contents, so the reader drops them as repeats. Past 512 KiB in a second they differ, and a killed scan is also listed as `some of` the whole root.
- A user with a shell can delete his own process's will before killing it. He can also change the library, so programs are still trusted.

**Cost.** With `[audit]`, one `write` for each chart in each second, and a file made and deleted in each second in which a process touches any. The agent lists one folder five times a second, or less often so as to stay under 2% of a core.

## Thin links

Notes rode on renewals, and were sent again every 3 s. Eight searches at 1 Mbit/s expired a clinic. A lane of their own was not enough: the copies multiplied, and a `Pong` that took over 10 s was ignored, so the notes were never known to be logged.
