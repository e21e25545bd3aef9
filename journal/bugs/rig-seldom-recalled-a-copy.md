# The rig seldom recalled a copy under a transaction

`restamp_recalled` was caught in 2 of 31 recordings, and longer walks didn't help. The likely cause: an agent stops fetching a global
whose copies are lost before they pay. A global of its own, read 300 times for each write, caught the bug in 20 of 20.

The search for a serial order grew most in cells where a crash had left steps with no answer. It now skips a position if it has seen
the same one with more of those steps left, which cut the worst saved cell from 33,000 positions to under 12,000.
The first version raised false alarms: a read with no answer was the only move, and was then skipped. A comparison with a search
that takes no short cuts, on 20,000 random histories, showed that, and now finds no difference.
