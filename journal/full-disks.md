# Disks that fill together

**Problem.** Three equal disks with equal data fill within seconds of each other. Every server then exited at every start, so nobody could kill data to make room.

**How to refuse.**

| Option | Verdict |
|---|---|
| Answer `retry` | A session's requests apply in order, so its unlock would wait behind the refused set, and the chart would stay locked. The caller would see only a timeout. |
| A replicated flag that the state machine obeys | Escrow tells a caller of a set before it applies, so the flag would have to wait for escrow to drain. Refused values would still fill the log. |
| **The leader logs the refusal in the request's place** | Chosen. It uses the number, a repeat gets the same answer, and nothing that was told can be refused. |

**Whose disk decides.** The leader's alone would let two smaller followers die together. Any server's would let one stray log file stop the clinic. So followers report
in each reply, and growth stops when a quorum of live voters can't be made of servers with room.

**No ballast.** A file that is deleted in need would also guard against other programs, but it would take up to 4 GiB on every laptop and test server. We ask for a file system of its own instead.

**What the test showed.** On a disk of 256 MiB the log is the largest user. Cutting it when the reserve is first reached makes room, so the first refusals come and go before they last.
