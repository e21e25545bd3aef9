# What floods of writes and of pages broke

**Problem.** Every queue had a bound, but nobody had offered three times the peak. `bench/overload` does. The figures
are single runs of 8 s with each server on one core, on a machine whose load was 40 to 65.

## Large writes collapsed

Sets of 10,000 bytes, pipelined from 400 sessions. Once one request is refused, the 63 behind it cross the network, and
some the log, only to be refused in turn. Then the session sends all 64 again.

| Option | Carried/s of 14,000 | Of 30,000 | Refusals at 30,000 |
|---|---|---|---|
| A fixed window of 64 | 5,703 | 2,532 | 597,208 |
| Each refusal halves the window (9a4328b) | 10,371 | 8,963 | 12,192 |

The leader could also remember each session's refused number, and keep later requests out of the log. We didn't build
that: it would still decrypt them, and the narrower window left little to save.

## A get waited behind every page

4,000 sessions asked for pages of 256 KiB, 4,500 to 6,000 a second.

| Option | A bystander's longest get | Leader's memory |
|---|---|---|
| One queue of reads | 8,991 ms | 596 MB |
| Pages wait apart, and 32 run | 6,212 ms | 480 MB |
| And each agent's only as fast as it takes them (2147006) | 176 ms | 216 MB |

**A wrong guess.** We took the queue before the reading threads for the whole cause. Once that was out of the way, the
answers piled up on the agent's connection instead, where nothing can overtake. The second option was not committed.
