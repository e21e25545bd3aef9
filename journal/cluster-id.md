# Naming the cluster in `larch.gld`, and a quick login

**Problem.** An M program can open any global directory, and all its remote regions lead to its own agent. So a `KILL` through a test system's directory once killed production's global.
0.7.0 guessed whose a directory was from the device, inode and time of birth of its folder and of the socket's. Each of six fixes brought another case: block copies that swapped device numbers still passed,
while one agent under two names was refused, and so was every directory after a reboot had made `/run` anew.

**The question was wrong.** It doesn't matter where a directory was made, only for which cluster, and each cluster has had a random id since its first certificate. A restore makes a new one.

| Where the client learns the id | |
|---|---|
| In the lease table that comes with the preamble | No new message. But a client that can't map the table, or that comes through a proxy, works today and would not know it. I began with this. |
| In `Opened` | `gtm-env` would need a quorum, and two commits at each login. |
| **A first message from the agent, `Greeting`** | Chosen. It needs no server. |

The directory's file is `0:/larch-for/ID/larch.dat`, and the environment has the id too. A process checks its session's cluster against the environment as it starts, and each region's file against that.
So a saved environment whose socket has come to lead elsewhere fails at once, which 0.7.0 never noticed.

**The cost** is that `gtm-env` needs the agent. Keeping the folder's old id while the agent is away would bring back the block copy, so it waits, as the program would have. `--cluster` serves the building of an image.
Directories from 0.6.0 say `/larch.dat`, as a site's own does. Their guard went at first too, but then a `KILL` through a forgotten test folder reached production again. So a file that is called `larch.gld` and names no cluster is still refused.

## The login

Each login ran GDE twice, MUPIP and the probe: 1,028 ms. Their results depend only on the builds and the options, so they are kept in the folder under those as a key, and a later login takes 6.9 ms. Those are medians of 20 logins with a running agent, on a machine with a load of 31. The first still takes 1.1 s.
The key is each program's ELF build id. Sizes and times would be one more guess, and a cache for each user would repeat the work for each.
Whoever can spoil those files could already replace `larch.xc`, which names code to load.

That also helps a user whom GT.M's `restrict.txt` denies `ZHALT`, which GDE needs. To run the tools from a copy of GT.M with no such file would defeat the site's restriction, so a first login by that user fails, and names the cause.

Two more faults of the first login had one kind, that it trusted its surroundings. An ignored `SIGCHLD` outlasts `exec`, and discarded the tools' statuses. NFS has no `RENAME_NOREPLACE`, so `link` stands in.
