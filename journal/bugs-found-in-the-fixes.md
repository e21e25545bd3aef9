# Open bugs that the testers of the fixes found

No fix has been tried for these. The causes are the finders', mostly from reading the code. *New* marks one that a fix of 0.7.0 brought. Each such fix stays, since the bug that it ended lost writes, doubled them, or stopped them with no fault.

| Found by the tester of | Bug | Cause, and a way out |
|---|---|---|
| Membership | A third forcing reuses a term, and a returning server undoes a write | For 11.5 days `term_beyond_reach` takes the highest term plus a million, and not the clock. Let the clock always choose the remainder. |
| | *New:* no leader if the forced one is lost during a catch-up | A forcing ends as soon as there is a leader. Keep it, on disk, until a quorum is verified. |
| | A session whose write a forcing lost is deaf, and keeps its locks | Probably a gap in its request numbers. End such sessions. |
| Load | One lock call over 6,000 waiting shared holders stalls for 7 s | `may_close_cycle` goes over the same holders for every name. |

## Doubts about the limits

The checker of the arguments for K18 to K46 agreed with each, with two doubts. K31's covers only a follower: a leader that is put back before any election might reuse an index with no second failure.
K39's replay of 20 to 30 s has not been measured again.
