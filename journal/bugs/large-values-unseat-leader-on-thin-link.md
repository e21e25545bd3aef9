# Large values on a thin link between servers cause elections

**Still open.**

**Found by** a tester of the core.

**How it showed.** At 10 Mbit/s and 150 ms, writes of 1 MiB caused elections, and stalls of 4 to 6 s.

**Cause.** By reading only: `PieceWindow` starts with a burst of up to 256 KiB, whose tail is dropped. Beats share that connection, and wait for the retransmissions.

**A lead.** Give beats a connection of their own, or pace pieces at the measured rate.

**Test.** None yet.
