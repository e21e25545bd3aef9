# A log that nobody reads

**Problem.** Under a container's runtime, standard error is a pipe. When its reader stopped, an agent froze at its next line,
and that machine's sessions expired 10 s later. Servers that shared a collector froze together.

| Option | Verdict |
|---|---|
| Make the descriptor non-blocking | The flag is shared with every process that has the pipe, and does nothing for a file on a hung disk. |
| A queue and a thread, with no wait | A crash would lose the lines that explain it. |
| **The same, but the caller waits up to 10 ms for its line** | Chosen. After one wait in vain nobody waits until the thread has caught up, so a stall costs 10 ms once. An error may wait a second, since it is often a process's last word. |

The queue takes 1 MiB, and then lines are counted and dropped. Only servers, agents and archives use it. A library must start
no thread in a program that may fork. Little of spdlog was left in use, so it went.

In the script that showed the freeze, 209 edits were then saved in the 12 s after a hand-over.

**What it broke.** Growing the table of descriptors takes 20 to 75 ms once a process has a second thread. An agent did that between
deleting its old socket and making the new one, so programs that started just then failed. It now grows the table first, and renames the
new socket over the old.

**A full disk of backups** was the same kind of trap: `--keep` deleted only after a backup had succeeded. It now deletes down
to that number first, once the new backup's checkpoint has shown that the folder holds no lost writes. It never deletes more to
make room, since a failed backup would then leave fewer than were asked for.
