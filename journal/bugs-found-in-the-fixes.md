# Open bugs that the testers of the fixes found

No fix has been tried for these. The causes are the finders', mostly from reading the code. *New* marks one that a fix of 0.7.0 brought. Each such fix stays, since the bug that it ended lost writes, doubled them, or stopped them with no fault.

| Found by the tester of | Bug | Cause, and a way out |
|---|---|---|

## Doubts about the limits

The checker of the arguments for K18 to K46 agreed with each, with one doubt that is left.
K39's replay of 20 to 30 s has not been measured again.
