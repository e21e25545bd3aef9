# A list starved behind holders that went hand over hand

**Found by** the tester of the fixes to locks. 0.8.0 has it too.

**How it showed.** Users took the next of eight globals before they freed the last, and freed all every 3 s. A list of the eight was not granted in 170 s.

**Cause.** A holder passes a wait for its own locks. [The wait learned](k20-ancestor-starves.md) the length of one lock, and gave up each try before a chain of them had ended.

**Fix.** While the locks in its way stay young, four of its tries last 1, 2, 4 and 8 s longer.

**Tests.** `BusyNames.AListOutwaitsHoldersThatGoHandOverHandThroughItsNames`.

**Cost.** Beside a session that never lets go, those four tries stopped others for nothing, [until they needed a chain to end first](list-stops-a-free-name.md).

**What stands.** Later tries are short again, since each stops others. So chains of over 8 s can still starve a list.
